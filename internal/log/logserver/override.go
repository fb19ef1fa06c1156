package logserver

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
)

// Update calls update with exclusive access to the server.
func (r *Runner) Update(update func(*Server) error) error {
	r.serverMutex.Lock()
	defer r.serverMutex.Unlock()
	return update(r.server)
}

// AcceptLoss calls raftlog.Group.AcceptLoss on the replicas of cross-region groups, and on all others if
// includesRegional is set.
func (s *Server) AcceptLoss(silentNodes []txn.NodeID, includesRegional bool) {
	for _, r := range s.replicas {
		if r.isCrossRegion || includesRegional {
			r.log.AcceptLoss(silentNodes)
		}
	}
}

// PadLog is batchlog.Log.Pad for the log that sequences stream.
func (s *Server) PadLog(stream txn.Stream, lastSequence uint64, minSeal txn.Seal) error {
	r, err := s.findSequencer(stream)
	if err != nil {
		return err
	}
	return r.log.Pad(lastSequence, minSeal, stream == txn.GlobalStream)
}

// RestorePromise is batchlog.Log.RestorePromise for the mirror of stream.
func (s *Server) RestorePromise(stream txn.Stream, promise batchlog.MirrorPromise) error {
	r, err := s.findMirror(stream)
	if err != nil {
		return err
	}
	return r.log.RestorePromise(promise)
}

// CopyExtent is what a recovery must know of a replica or a spool.
type CopyExtent struct {
	ReplicaStatus
	Kind   CopyKind
	Voters []txn.NodeID
	// FirstContiguousSequence is batchlog.Log.GetFirstContiguousSequence.
	FirstContiguousSequence uint64
	// LastBatches is batchlog.Log.ListLastBatches.
	LastBatches []batchlog.BatchID
	// IsSynced is batchlog.Log.IsSynced.
	IsSynced bool
	// FirstPersonalSequence is batchlog.Log.FindFirstPersonalSequence.
	FirstPersonalSequence uint64
	// LastPurgedSequence is batchlog.Log.FindLastPurgedSequence.
	LastPurgedSequence uint64
	// Promise is batchlog.Log.FindPromise for a mirror.
	Promise batchlog.MirrorPromise
	// ScheduledEra is sequencer.Sequencer.GetScheduledEra.
	ScheduledEra txn.Era
	// ForkedSources lists the nodes with which StartRepair has failed.
	ForkedSources []txn.NodeID
}

// ListExtents describes every replica, and every spool that holds batches.
func (s *Server) ListExtents() (extents []CopyExtent, err error) {
	for i, status := range s.GetStatus().Replicas {
		r := s.replicas[i]
		extent := CopyExtent{
			ReplicaStatus: status, Voters: r.voters, IsSynced: r.log.IsSynced(), ForkedSources: r.forkedSources,
			FirstPersonalSequence: r.log.FindFirstPersonalSequence(), LastPurgedSequence: r.log.FindLastPurgedSequence(),
		}
		extent.FirstContiguousSequence = r.log.GetFirstContiguousSequence()
		if extent.LastBatches, err = r.log.ListLastBatches(); err != nil {
			return nil, err
		}
		if r.sequencer != nil {
			extent.ScheduledEra = r.sequencer.GetScheduledEra()
		} else {
			extent.Kind = MirrorCopy
			if extent.Promise, err = r.log.FindPromise(); err != nil {
				return nil, err
			}
		}
		extents = append(extents, extent)
	}
	for _, p := range s.spools {
		if tail := &p.file.tail; tail.Sequence > 0 {
			if err := p.file.syncBatches(); err != nil {
				return nil, err
			}
			status := ReplicaStatus{Stream: p.stream, FirstSequence: p.file.GetSourceState().FirstSequence, LastSequence: tail.Sequence}
			extents = append(extents, CopyExtent{ReplicaStatus: status, Kind: SpoolCopy, FirstContiguousSequence: status.FirstSequence, LastBatches: []batchlog.BatchID{tail.GetID()}})
		}
	}
	return extents, nil
}

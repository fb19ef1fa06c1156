package logserver

import (
	"maps"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
)

// AcceptLoss calls raftlog.Group.AcceptLoss on the replicas of cross-region groups, and on all others if
// includesRegional is set.
func (r *Runner) AcceptLoss(abandoned []txn.NodeID, includesRegional bool) {
	r.serverMutex.Lock()
	defer r.serverMutex.Unlock()
	for _, replica := range r.server.replicas {
		if replica.isCrossRegion || includesRegional {
			replica.log.AcceptLoss(abandoned)
		}
	}
}

// AcceptMirrorLoss is AcceptLoss for only the mirror of stream, if this node has a replica of it.
func (r *Runner) AcceptMirrorLoss(abandoned []txn.NodeID, stream txn.Stream) {
	r.serverMutex.Lock()
	defer r.serverMutex.Unlock()
	for _, replica := range r.server.replicas {
		if replica.stream == stream && !replica.isCrossRegion && stream.Home != r.server.region {
			replica.log.AcceptLoss(abandoned)
		}
	}
}

// StartRepair is Server.StartRepair.
func (r *Runner) StartRepair(stream txn.Stream, source txn.NodeID, sourceFirstSequence uint64) error {
	r.serverMutex.Lock()
	defer r.serverMutex.Unlock()
	return r.server.StartRepair(stream, source, sourceFirstSequence)
}

// PadLog is batchlog.Log.Pad for the log that sequences stream.
func (r *Runner) PadLog(stream txn.Stream, lastSequence uint64, minSeal txn.Seal) error {
	r.serverMutex.Lock()
	defer r.serverMutex.Unlock()
	replica, err := r.server.findSequencer(stream)
	if err != nil || !replica.mayPad() {
		return err
	}
	return replica.log.Pad(lastSequence, minSeal)
}

// ReadRecords is batchlog.Log.ReadRecords for the log that sequences stream.
func (r *Runner) ReadRecords(stream txn.Stream, since txn.Time, firstIndex uint64) (records []txn.Record, nextIndex uint64, _ error) {
	r.serverMutex.Lock()
	defer r.serverMutex.Unlock()
	replica, err := r.server.findSequencer(stream)
	if err != nil {
		return nil, 0, err
	}
	return replica.log.ReadRecords(stream, since, firstIndex)
}

// mayPad is false for the global log, in which an empty batch opens an era too.
func (r *replica) mayPad() bool {
	return r.sequencer != nil && r.stream != txn.GlobalStream && r.log.GetGroupStatus().Leader == 0
}

// ReplicaExtent is what an operator must know of a replica before accepting a loss.
type ReplicaExtent struct {
	ReplicaStatus
	Voters []txn.NodeID
	// AppendedSeal is batchlog.Log.GetHighestAppendedSeal, and LastBatches is batchlog.Log.ListLastBatches.
	AppendedSeal txn.Seal
	LastBatches  []batchlog.BatchID
	// IsSynced is batchlog.Log.IsSynced.
	IsSynced bool
	// FirstPersonalSequence is batchlog.Log.FindFirstPersonalSequence.
	FirstPersonalSequence uint64
	// LastPurgedSequence is batchlog.Log.FindLastPurgedSequence.
	LastPurgedSequence uint64
	// CanPad is set if PadLog has an effect.
	CanPad bool
	// Checkpoints has the last batch in the checkpoint of each executor of the region. It is nil for a cross-region group.
	Checkpoints map[txn.NodeID]uint64
	// ForkedSources lists the sources with which StartRepair has failed.
	ForkedSources []txn.NodeID
}

// ListExtents describes every replica.
func (r *Runner) ListExtents() (extents []ReplicaExtent, _ error) {
	r.serverMutex.Lock()
	defer r.serverMutex.Unlock()
	for i, status := range r.server.GetStatus().Replicas {
		replica := r.server.replicas[i]
		lastBatches, err := replica.log.ListLastBatches()
		if err != nil {
			return nil, err
		}
		extent := ReplicaExtent{
			ReplicaStatus: status, Voters: replica.voters, AppendedSeal: replica.log.GetHighestAppendedSeal(),
			LastBatches: lastBatches, IsSynced: replica.log.IsSynced(), ForkedSources: replica.forkedSources,
			FirstPersonalSequence: replica.log.FindFirstPersonalSequence(), LastPurgedSequence: replica.log.FindLastPurgedSequence(),
		}
		if replica.mayPad() {
			if _, extent.CanPad, err = replica.log.FindPaddableTail(); err != nil {
				return nil, err
			}
		}
		if replica.checkpoints != nil {
			extent.Checkpoints = maps.Clone(replica.checkpoints.sequences)
		}
		extents = append(extents, extent)
	}
	return extents, nil
}

package sequencer

import (
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
)

// A batch takes three steps. sealBatch fixes its header and its set of records, buildBatch validates and encodes them, and Tick
// appends the result. The second step may run on a worker, while the owner replicates and delivers the earlier batches.

// sealedBatch is the successor of leaderState.tail. buildBatch owns its other fields until it sets isBuilt.
type sealedBatch struct {
	isBuilt  atomic.Bool
	batch    txn.Batch
	accepted []*submission
	encoded  feed.EncodedBatch
	tail     batchlog.Tail
}

// SetWorker makes worker build the batches, and so use the Resolver and the Repairer. The owner must call Tick after each of its tasks.
func (s *Sequencer) SetWorker(worker feed.Worker) { s.worker = worker }

// Tick implements batchlog.Writer. It seals at most one batch.
func (s *Sequencer) Tick(now txn.Time) error {
	leader := s.leader
	if err := leader.appendIfBuilt(); err != nil {
		return err
	}
	if deadline := s.GetNextDeadline(); leader.sealed != nil || deadline == txn.NoDeadline || (leader.sealedAt <= now && now < deadline) {
		return nil
	}
	seal := s.computeSeal(now)
	accepted, byteCount := s.takeRecords(now, seal)
	if s.isGlobal() && len(accepted) == 0 && leader.sealedAt != 0 {
		return nil
	}
	sealed := s.sealBatch(now, seal, accepted)
	if leader.sealed = sealed; s.worker == nil {
		s.buildBatch(leader.resolver, sealed)
	} else if err := s.worker.ScheduleTask(byteCount, func() error { s.buildBatch(leader.resolver, sealed); return nil }); err != nil {
		return err
	}
	return leader.appendIfBuilt()
}

func (s *Sequencer) sealBatch(now txn.Time, seal txn.Seal, accepted []*submission) *sealedBatch {
	leader := s.leader
	sealed := &sealedBatch{accepted: accepted, batch: txn.Batch{
		Sequence: leader.tail.Sequence + 1, Seal: seal, PreviousHash: leader.tail.Hash, Leader: s.config.Self, StartsTerm: leader.sealedAt == 0,
		MirroredSequence: max(leader.tail.MirroredSequence, s.GetMirroredSequence()), MirroredTimes: s.listMirroredTimes(seal),
		Certificates: leader.certificates,
	}}
	for _, item := range accepted {
		if item.header.IsCrossBorder() && !s.isGlobal() {
			leader.fragments.add(item.header.Position.GetSeal())
		}
	}
	if leader.sealedAt = now; len(accepted) > 0 {
		s.NoteDemand()
	}
	leader.updateLoad(len(accepted))
	leader.fragments.observeSeal(seal)
	if s.isWorld() {
		// Its commit certifies a batch, so a sealed fragment awaits nothing more.
		leader.fragments.observeCertificate(seal)
	}
	return sealed
}

// buildBatch uses no mutable field of s. It may outlast the leadership of r.
func (s *Sequencer) buildBatch(r Resolver, sealed *sealedBatch) {
	batch, sections := &sealed.batch, make([][]byte, len(sealed.accepted))
	batch.Verdicts, batch.RepairedResults = s.resolveRecords(r, batch.Seal, sealed.accepted)
	batch.Entries = make([]txn.Entry, len(sealed.accepted))
	for i, item := range sealed.accepted {
		batch.Entries[i], sections[i] = txn.Entry{Index: uint32(i), Record: item.record}, item.personal
	}
	sealed.encoded = feed.EncodeBatch(batch, sections)
	sealed.tail = batchlog.NewTail(batch, sealed.encoded.Public)
	sealed.isBuilt.Store(true)
}

func (leader *leaderState) appendIfBuilt() error {
	sealed := leader.sealed
	if sealed == nil || !sealed.isBuilt.Load() {
		return nil
	}
	leader.tail, leader.sealed = sealed.tail, nil
	return leader.log.Append([]feed.EncodedBatch{sealed.encoded})
}

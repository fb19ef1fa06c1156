package sequencer

import (
	"slices"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
)

// A batch takes three steps. sealBatch fixes its header and its set of records, buildBatch validates and encodes them, and Tick
// appends the result. The second step may run on a worker, while the owner replicates and delivers the earlier batches.

// maxSealedCount lets the worker start the next batch without waiting for the owner.
const maxSealedCount = 2

// sealedBatch is a batch that is not appended yet. buildBatch owns its other fields until it sets isBuilt.
type sealedBatch struct {
	isBuilt atomic.Bool
	batch   txn.Batch
	// buildBatch moves some records from accepted to deferred.
	accepted, deferred []*submission
	encoded            feed.EncodedBatch
}

// SetWorker makes worker build the batches, and so use the Resolver and the Repairer. The owner must call Tick after each of its tasks.
func (s *Sequencer) SetWorker(worker feed.Worker) { s.worker = worker }

// Tick implements batchlog.Writer. It seals at most one batch.
func (s *Sequencer) Tick(now txn.Time) error {
	leader := s.leader
	if err := leader.appendBuiltBatches(); err != nil {
		return err
	}
	if deadline := s.getSealTime(); deadline == txn.NoDeadline || (leader.sealedAt <= now && now < deadline) {
		return nil
	}
	seal := s.computeSeal(now)
	accepted, byteCount := s.takeRecords(now, seal)
	if s.isGlobal() && len(accepted) == 0 && leader.sealedAt != 0 {
		return nil
	}
	sealed := s.sealBatch(now, seal, accepted)
	if leader.sealed = append(leader.sealed, sealed); s.worker == nil {
		s.buildBatch(leader, sealed)
	} else if err := s.worker.ScheduleTask(byteCount, func() error { s.buildBatch(leader, sealed); return nil }); err != nil {
		return err
	}
	return leader.appendBuiltBatches()
}

func (s *Sequencer) sealBatch(now txn.Time, seal txn.Seal, accepted []*submission) *sealedBatch {
	leader := s.leader
	sealed := &sealedBatch{accepted: accepted, batch: txn.Batch{
		Sequence: leader.tail.Sequence + 1, Seal: seal, Leader: s.config.Self, StartsTerm: leader.sealedAt == 0,
		MirroredSequence: max(leader.tail.MirroredSequence, s.GetMirroredSequence()), MirroredTimes: s.listMirroredTimes(seal),
		Certificates: leader.certificates, SchemaEra: s.findSchemaEra(seal.Era),
	}}
	leader.tail = sealed.batch
	for _, item := range accepted {
		if item.header.IsCrossBorder() && !s.isGlobal() {
			leader.fragments.add(item.header.Position.GetSeal())
		}
	}
	leader.updateLoad(len(accepted))
	if leader.sealedAt = now; len(accepted) > 0 {
		s.NoteDemand()
	}
	leader.fragments.observeSeal(seal)
	if s.isWorld() {
		// Its commit certifies a batch, so a sealed fragment awaits nothing more.
		leader.fragments.observeCertificate(seal)
	}
	return sealed
}

// buildBatch uses no mutable field of s, and of leader only resolver and builtHash. It may outlast that leadership.
func (s *Sequencer) buildBatch(leader *leaderState, sealed *sealedBatch) {
	if leader.resolver != nil {
		s.resolveRecords(leader.resolver, sealed)
	}
	batch, sections := &sealed.batch, make([][]byte, len(sealed.accepted))
	batch.PreviousHash, batch.Entries = leader.builtHash, make([]txn.Entry, len(sealed.accepted))
	for i, item := range sealed.accepted {
		batch.Entries[i], sections[i] = txn.Entry{Index: uint32(i), Record: item.record}, item.personal
	}
	sealed.encoded = feed.EncodeBatch(batch, sections)
	leader.builtHash = batchlog.NewTail(batch, sealed.encoded.Public).Hash
	sealed.isBuilt.Store(true)
}

func (leader *leaderState) hasBuiltBatch() bool {
	return len(leader.sealed) > 0 && leader.sealed[0].isBuilt.Load()
}

func (leader *leaderState) appendBuiltBatches() (err error) {
	for err == nil && leader.hasBuiltBatch() {
		err = leader.log.Append([]feed.EncodedBatch{leader.sealed[0].encoded})
		leader.requeueRecords(leader.sealed[0].deferred)
		leader.sealed = slices.Delete(leader.sealed, 0, 1)
	}
	return err
}

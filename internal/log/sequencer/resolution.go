package sequencer

import (
	"github.com/domicile-db/domicile/internal/base/prefetch"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/resolver"
)

// Resolver has the methods of resolver.Resolver.
type Resolver interface {
	AddFragment(*resolver.Fragment)
	StartBatch(seal txn.Seal)
	FindNewerRows(readSet []byte) (_ []resolver.NewerRow, areKnown bool)
	FindUnknownRow(readSet []byte) (_ txn.Key, staleBatchCount int)
	RecordCurrentRow(txn.Key, row.Row)
	RecordWrites(record []byte)
	FinishBatch() []txn.Verdict
}

// ResolverFactory returns the Resolver of one leadership. Its parameters are those of resolver.New.
type ResolverFactory func(tail, highestFragment txn.Seal) Resolver

// SetResolverFactory lets a test supply the Resolver of each later leadership.
func (s *Sequencer) SetResolverFactory(factory ResolverFactory) { s.resolverFactory = factory }

// createResolver returns nil unless the stream is the only partition of a region's home, and so has all its writes.
func (s *Sequencer) createResolver(tail txn.Seal) Resolver {
	switch {
	case s.isGlobal() || s.isWorld() || s.usesGrid():
		return nil
	case s.resolverFactory != nil:
		return s.resolverFactory(tail, s.highestFragment)
	}
	created := resolver.New(tail, s.highestFragment, resolver.DefaultHistoryBytes)
	created.GetGlobalChanges = s.config.GetGlobalChanges
	return created
}

// batchResolution orders the records of one batch.
type batchResolution struct {
	resolver Resolver
	// repairer may be nil.
	repairer Repairer
	ordered  []*submission
	plan     repairPlan
	deferralState
	// unrepaired follows all repairs, because a program makes the rows that it declares unknown.
	unrepaired      []*submission
	repairedResults []txn.RepairedResult
	decoder         txn.RecordDecoder
}

// decodeWrites returns the keys of the write set of item. They are valid until the next call.
func (b *batchResolution) decodeWrites(item *submission) txn.Footprint {
	var resolved txn.Record
	if b.decoder.Decode(item.resolution.Record, &resolved) != nil {
		return txn.Footprint{}
	}
	return resolved.Footprint
}

// findWriteMode returns txn.Read unless writes has key.
func findWriteMode(writes txn.Footprint, key txn.Key) txn.Mode {
	if index, isWritten := writes.FindKey(key); isWritten {
		return writes.Keys[index].Mode
	}
	return txn.Read
}

// appendRecord gives item the next index, and so its position if it has one home.
func (b *batchResolution) appendRecord(item *submission) {
	if b.ordered = append(b.ordered, item); !item.header.IsCrossBorder() {
		b.resolver.RecordWrites(item.record)
	}
}

// prefetchAhead loads later elements of items and their messages, which other cores have written.
func prefetchAhead(items []*submission) {
	const distance, maxBytes = 3, 512
	if len(items) > 2*distance {
		prefetch.GetObjectRange(items[2*distance]).Prefetch()
	}
	if len(items) > distance {
		resolution := &items[distance].resolution
		prefetch.GetArrayRange(resolution.ReadSet, maxBytes).Prefetch()
		prefetch.GetArrayRange(resolution.Record, maxBytes).Prefetch()
	}
}

// resolveRecords replaces each record of sealed by its write set, if nothing that it read has changed. It
// moves the records that it tries to repair to the end of the batch, or defers them.
func (s *Sequencer) resolveRecords(r Resolver, sealed *sealedBatch) {
	// A fragment may precede the single-home records of the batch that accepts it.
	for _, item := range sealed.accepted {
		if item.header.IsCrossBorder() {
			verdict := txn.Verdict{Position: item.header.Position, Buckets: item.header.Buckets, Writes: item.resolution.Record}
			r.AddFragment(&resolver.Fragment{Verdict: verdict, Record: item.record, ReadSet: item.resolution.ReadSet, IsConfirmed: item.isConfirmed})
		}
	}
	r.StartBatch(sealed.batch.Seal)
	b := batchResolution{resolver: r, repairer: s.config.Repairer, ordered: sealed.accepted[:0]}
	for i, item := range sealed.accepted {
		prefetchAhead(sealed.accepted[i:])
		if item.header.IsCrossBorder() || !txn.IsResolvedRecord(item.resolution.Record) || !b.tryResolve(item) {
			b.appendRecord(item)
		}
	}
	for _, writer := range b.blockedWriters {
		newerRows, areKnown := r.FindNewerRows(writer.item.resolution.ReadSet)
		if (!areKnown || !b.tryPlanRepair(writer.item, newerRows)) && !b.tryDefer(writer.item, writer.key, writer.staleBatchCount) {
			b.unrepaired = append(b.unrepaired, writer.item)
		}
	}
	b.runRepairs()
	for _, item := range b.unrepaired {
		b.appendRecord(item)
	}
	sealed.accepted, sealed.deferred = b.ordered, b.deferred
	sealed.batch.Verdicts, sealed.batch.RepairedResults = r.FinishBatch(), b.repairedResults
}

// tryResolve appends the write set of item, or keeps item for a repair. Otherwise item must be logged as a program.
func (b *batchResolution) tryResolve(item *submission) bool {
	newerRows, areKnown := b.resolver.FindNewerRows(item.resolution.ReadSet)
	if areKnown && len(b.neededKeys) > 0 {
		b.supplyNeededRows(item, newerRows)
	}
	switch {
	case areKnown && newerRows == nil:
		item.record = item.resolution.Record
		b.appendRecord(item)
		return true
	case b.repairer == nil || len(item.resolution.Inputs) == 0:
		return false
	case areKnown:
		return b.tryPlanRepair(item, newerRows)
	default:
		return b.tryBlockWriter(item)
	}
}

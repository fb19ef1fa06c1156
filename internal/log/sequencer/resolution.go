package sequencer

import (
	"github.com/domicile-db/domicile/internal/base/prefetch"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/resolver"
)

// Resolver has the methods of resolver.Resolver.
type Resolver interface {
	AddFragment(*resolver.Fragment)
	StartBatch(seal txn.Seal)
	FindNewerRows(readSet []byte) (_ []resolver.NewerRow, areKnown bool)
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
	return resolver.New(tail, s.highestFragment, resolver.DefaultHistoryBytes)
}

// batchResolution orders the records of one batch.
type batchResolution struct {
	resolver        Resolver
	ordered         []*submission
	repairedResults []txn.RepairedResult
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

// resolveRecords replaces each record of the batch with seal by its write set, if nothing that it read has changed. It
// moves the records that it tries to repair to the end of accepted.
func (s *Sequencer) resolveRecords(r Resolver, seal txn.Seal, accepted []*submission) ([]txn.Verdict, []txn.RepairedResult) {
	if r == nil {
		return nil, nil
	}
	// A fragment may precede the single-home records of the batch that accepts it.
	for _, item := range accepted {
		if item.header.IsCrossBorder() {
			verdict := txn.Verdict{Position: item.header.Position, Buckets: item.header.Buckets, Writes: item.resolution.Record}
			r.AddFragment(&resolver.Fragment{Verdict: verdict, Record: item.record, ReadSet: item.resolution.ReadSet, IsConfirmed: item.isConfirmed})
		}
	}
	r.StartBatch(seal)
	var plan repairPlan
	batch := batchResolution{resolver: r, ordered: accepted[:0]}
	for i, item := range accepted {
		prefetchAhead(accepted[i:])
		if !item.header.IsCrossBorder() && txn.IsResolvedRecord(item.resolution.Record) {
			switch newerRows, areKnown := r.FindNewerRows(item.resolution.ReadSet); {
			case areKnown && newerRows == nil:
				item.record = item.resolution.Record
			case areKnown && s.config.Repairer != nil && plan.tryAdd(item, newerRows):
				continue
			}
		}
		batch.appendRecord(item)
	}
	if plan.recordCount > 0 {
		s.config.Repairer.ResetBudget()
	}
	for _, items := range plan.rounds {
		batch.repairRound(s.config.Repairer, items)
	}
	return r.FinishBatch(), batch.repairedResults
}

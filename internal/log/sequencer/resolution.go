package sequencer

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/resolver"
)

// Resolver has the methods of resolver.Resolver.
type Resolver interface {
	AddFragment(position txn.Seal, record []byte)
	StartBatch(seal txn.Seal)
	ValidateReads(readSet []byte) bool
	RecordWrites(record []byte)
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

// resolveRecords replaces each record of the batch with seal by its write set, if nothing that it read has changed.
func (s *Sequencer) resolveRecords(seal txn.Seal, accepted []*submission) {
	r := s.leader.resolver
	if r == nil {
		return
	}
	// A fragment may precede the single-home records of the batch that accepts it.
	for _, item := range accepted {
		if item.header.IsCrossBorder() {
			r.AddFragment(item.header.Position.GetSeal(), item.record)
		}
	}
	r.StartBatch(seal)
	for _, item := range accepted {
		if item.header.IsCrossBorder() {
			continue
		}
		if txn.IsResolvedRecord(item.resolution.Record) && r.ValidateReads(item.resolution.ReadSet) {
			item.record = item.resolution.Record
		}
		r.RecordWrites(item.record)
	}
}

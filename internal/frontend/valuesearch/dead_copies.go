package valuesearch

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// HistoryReader is what FindDeadCopies needs from a session of the gateway.
type HistoryReader interface {
	// ListOwnersAt returns the nodes of this zone that own part of span in era.
	ListOwnersAt(span txn.Span, era txn.Era) []txn.NodeID
	// AwaitEra returns once this node has the state of era.
	AwaitEra(era txn.Era) error
	// RestartTimeout starts a new call.
	RestartTimeout()
	// SendRead is as in Reader.
	SendRead(node txn.NodeID, request *shard.ReadRequest) (shard.ReadResult, error)
	// AwaitFixedPage asks owner until it serves request at exactly its position.
	AwaitFixedPage(owner txn.NodeID, request *shard.ReadRequest) (shard.ReadResult, error)
}

// historyPageRowCount bounds the time for which a read of FindDeadCopies holds the shard's latch.
const historyPageRowCount = 256

// PendingRecordFinder is shard.Engine.FindPendingRecord for the gateway's node.
type PendingRecordFinder func(txn.Position) (_ shard.CopyInDoubt, isFound bool)

// FindDeadCopies returns the new values of a cross-border record that its replay cannot store, whether it commits or not.
// Those derive from a value that no row of its footprint can have at its position. A value derives only from others of its home.
// If its client has seen such a value, and so may have sent it back, the replay must fail, and all values are dead.
func FindDeadCopies(ctx context.Context, reader HistoryReader, home txn.Home, pending shard.CopyInDoubt, findPending PendingRecordFinder) (purge.ReferenceSet, error) {
	record, err := txn.DecodeRecord(pending.Record)
	if err != nil {
		return nil, err
	}
	required, err := purge.DecodeRequiredReferences(pending.Section)
	if err != nil {
		return nil, err
	}
	missing, err := sql.DecodeDerivations(&record, required)
	if err != nil {
		return nil, err
	}
	search := sourceSearch{reader: reader, home: home, missing: missing, findPending: findPending, isVisited: map[txn.Position]bool{}}
	if err := search.readFootprint(ctx, &record.Footprint, record.Position); err != nil {
		return nil, err
	}
	if missing.CanCommitWithoutSources() {
		return missing.CollectDependents(), nil
	}
	dead := purge.ReferenceSet{}
	for reference := range pending.Section.All() {
		dead[reference] = true
	}
	return dead, nil
}

// sourceSearch deletes from missing.Sources each reference that a transaction may read, whatever the outcomes of the pending ones below it.
type sourceSearch struct {
	reader      HistoryReader
	home        txn.Home
	missing     eval.Derivations
	findPending PendingRecordFinder
	// isVisited has the positions that visitBlocker has covered.
	isVisited map[txn.Position]bool
}

// readFootprint covers the rows of s.home that the transaction at position declares.
func (s *sourceSearch) readFootprint(ctx context.Context, footprint *txn.Footprint, position txn.Position) error {
	var spans []txn.Span
	for _, access := range footprint.Keys {
		spans = append(spans, txn.Span{Start: access.Key})
	}
	for _, access := range footprint.Spans {
		spans = append(spans, access.Span)
	}
	position = position.GetPredecessor()
	if err := s.reader.AwaitEra(position.Era); err != nil {
		return err
	}
	for _, span := range slices.DeleteFunc(spans, func(span txn.Span) bool { return span.Start.GetHome() != s.home }) {
		for _, owner := range s.reader.ListOwnersAt(span, position.Era) {
			if err := s.readSpan(ctx, owner, shard.ReadRequest{Span: span, Position: position, Limit: historyPageRowCount}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *sourceSearch) readSpan(ctx context.Context, owner txn.NodeID, request shard.ReadRequest) error {
	if !s.missing.MayObtainSource(request.Span) {
		return nil
	}
	for request.Span.Start != nil && len(s.missing.Sources) > 0 && ctx.Err() == nil {
		s.reader.RestartTimeout()
		request.Mode = shard.ReadWithoutWaiting
		page, err := s.reader.SendRead(owner, &request)
		if err == nil && page.Status == shard.ReadBlocked && !slices.Contains(request.SkippedPositions, page.Position) {
			if err := s.visitBlocker(ctx, page.Position); err != nil {
				return err
			}
			request.SkippedPositions = append(request.SkippedPositions, page.Position)
			continue
		}
		if request.Mode = shard.ReadWaiting; err == nil && page.Status != shard.ReadServed {
			page, err = s.reader.AwaitFixedPage(owner, &request)
		}
		if err != nil {
			return err
		}
		for _, found := range page.Rows {
			for reference := range found.Row.IterateReferences() {
				delete(s.missing.Sources, reference)
			}
		}
		request.Span.Start = page.Resume
	}
	return ctx.Err()
}

// visitBlocker covers the references that the pending transaction at position may store: its own, and those that it reads. Its
// footprint includes the blocked row, so that also covers the earlier writers of that row.
func (s *sourceSearch) visitBlocker(ctx context.Context, position txn.Position) error {
	if s.isVisited[position] {
		return nil
	}
	pending, isFound := s.findPending(position)
	if !isFound {
		return fmt.Errorf("this node lacks the record of the pending transaction at %v", position)
	}
	record, err := txn.DecodeRecord(pending.Record)
	if err != nil {
		return err
	}
	s.isVisited[position] = true
	maps.DeleteFunc(s.missing.Sources, func(reference txn.Reference, _ bool) bool {
		_, isInSection := pending.Section.Find(reference)
		return isInSection || eval.IsCreatedBy(reference, record.ReferenceOwner)
	})
	return s.readFootprint(ctx, &record.Footprint, position)
}

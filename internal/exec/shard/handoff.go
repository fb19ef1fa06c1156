package shard

import (
	"bytes"
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

// This file is the destination's side of a move of buckets. To the transactions and reads of the new era, the rows that
// it has yet to receive look like those of a pending span writer. All others proceed.

// RowSelection is the rows of some buckets in Spans, which are sorted, disjoint and in one home.
type RowSelection struct {
	Buckets *placement.BucketSet
	Spans   []txn.Span
}

// SelectBucketRows returns the selection of all rows of home in buckets.
func SelectBucketRows(home txn.Home, buckets placement.BucketSet) RowSelection {
	return RowSelection{Buckets: &buckets, Spans: []txn.Span{{Start: txn.NewKey(home, 0), End: txn.NewKey(home+1, 0)}}}
}

// Overlaps reports whether s may have a key of span. If span.End is nil, span is the single key span.Start.
func (s RowSelection) Overlaps(span txn.Span) bool {
	if bucket, isSingle := span.GetSingleBucket(); isSingle && !s.Buckets.Contains(bucket) {
		return false
	}
	index := sort.Search(len(s.Spans), func(index int) bool { return bytes.Compare(span.Start, s.Spans[index].End) < 0 })
	return index < len(s.Spans) && (s.Spans[index].Contains(span.Start) || span.End != nil && s.Spans[index].Overlaps(span))
}

// handoffState is one home's part in moves of buckets to this node. The latch guards it.
type handoffState struct {
	// awaited is the rows that this node owns from era on, and whose last versions before that era it lacks.
	awaited []RowSelection
	era     txn.Era
	// blocker stands for the writers of those rows. It is no pending transaction, and only holds its waiters.
	blocker transaction
	// inheritedDeletion is the newest deletion that an earlier owner of this node's rows may have executed.
	inheritedDeletion txn.Position
}

func (h *handoffState) isAwaited(span txn.Span, era txn.Era) bool {
	return h.awaited != nil && era >= h.era && slices.ContainsFunc(h.awaited, func(rows RowSelection) bool { return rows.Overlaps(span) })
}

// SetAwaitedRows makes the transactions and reads of home from era on wait if they need awaited rows, and resumes
// the others. The home's digest is final only below era, unless that is 0.
func (e *Engine) SetAwaitedRows(home txn.Home, era txn.Era, awaited []RowSelection) {
	engine := e.lockHome(home)
	defer engine.mutex.Unlock()
	engine.rows.latch.beginWrite()
	defer engine.rows.latch.endWrite()
	h := &engine.handoff
	for _, waiter := range h.blocker.waiters {
		engine.schedule(waiter)
	}
	if e.Defect == ExecuteWithoutHandoff {
		awaited = nil
	}
	h.awaited, h.era, h.blocker.waiters, e.links[home].needsTurn = awaited, era, nil, true
	e.links[home].handoffEra = era
}

// WriteForeignRows makes rows the newest versions of their keys in home. Those are foreign or awaited. No digest changes.
func (e *Engine) WriteForeignRows(home txn.Home, rows []storage.KeyVersion) {
	if len(rows) == 0 {
		return
	}
	engine := e.lockHome(home)
	defer engine.mutex.Unlock()
	defer engine.publishOutput(false)
	for i := range rows {
		engine.rows.write(rows[i].Key, engine.rows.log.ComputeHash(rows[i].Key), &rows[i].Version)
	}
}

// InheritDeletions is AddDeletions for those of an earlier owner in this region. It fails no snapshot.
func (e *Engine) InheritDeletions(home txn.Home, deletions []RelationDeletion) {
	engine := e.lockHome(home)
	defer engine.mutex.Unlock()
	engine.rows.latch.beginWrite()
	defer engine.rows.latch.endWrite()
	for _, deletion := range deletions {
		state := engine.rows.openRelation(txn.NewKey(home, deletion.Relation))
		state.deletion = txn.MaxPosition(state.deletion, deletion.Position)
		engine.handoff.inheritedDeletion = txn.MaxPosition(engine.handoff.inheritedDeletion, deletion.Position)
		engine.rows.noteWriteTime(deletion.Position.Time)
	}
}

// examineInheritedDeletion makes a result that depends on the absence of a row cover that row's deletion.
func (h *handoffState) examineInheritedDeletion(request *ReadRequest, result *ReadResult) {
	if request.Span.End != nil || len(result.Rows) == 0 {
		result.Position = txn.MaxPosition(result.Position, txn.MinPosition(h.inheritedDeletion, request.Position))
	}
}

// SumWritesBeforeEra returns the digest of home's writes in earlier eras, which HasFinishedEras. It is 0 if a copy from another region has replaced that.
func (e *Engine) SumWritesBeforeEra(home txn.Home, era txn.Era) uint64 {
	engine := e.lockHome(home)
	defer engine.mutex.Unlock()
	digest := engine.digest.Digest
	digest.FinalBelow = txn.Seal{Era: era}
	if sum, isKnown := digest.SumBelow(digest.FinalBelow); isKnown {
		return sum
	}
	return 0
}

// AdjustDigest adds amount to the digest of home at the start of era, which is that of SetAwaitedRows.
func (e *Engine) AdjustDigest(home txn.Home, era txn.Era, amount uint64) {
	if amount != 0 {
		engine := e.lockHome(home)
		defer engine.mutex.Unlock()
		engine.digest.openWindow(txn.Seal{Era: era}).Sum += amount
	}
}

// SetPurgeLimit bounds the erasures that later checkpoints are said to reflect, because foreign rows may have missed the others.
// A nil limit is no bound.
func (e *Engine) SetPurgeLimit(limit *txn.Seal) { e.purgeLimit = limit }

package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/storage"
)

// A transaction that has erased spans blindly commits without rewriting their rows. It leaves a sweep: a pending transaction
// at the same position, which has no program and is a span writer of those spans, so nothing sees them until it ends. All
// earlier writers have finished, because the transaction has gathered the spans.
//
// A sweep rewrites each row that still has a reference. That is idempotent, so a checkpoint may fall between any two of its
// slices, and a restored sweep starts over. Each row is written once, so the digests do not depend on the slices.

func (t *transaction) isSweep() bool {
	return len(t.record.Program) == 0 && len(t.record.Footprint.Spans) > 0 && t.record.Footprint.Spans[0].IsBlind
}

// startSweep precedes the end of committed, which has erased the spans of its footprint at spanIndexes blindly.
func (e *homeEngine) startSweep(committed *transaction, spanIndexes []int) {
	var footprint txn.Footprint
	for _, index := range slices.Compact(slices.Sorted(slices.Values(spanIndexes))) {
		if access := committed.record.Footprint.Spans[index]; e.ownsPartOf(committed, access.Span) {
			footprint.Spans = append(footprint.Spans, access)
		}
	}
	if footprint.Spans == nil {
		return
	}
	header := txn.Header{ID: txn.ID{Origin: committed.record.ID.Origin}, Homes: e.localHomes, Buckets: footprint.CollectBuckets()}
	t := &transaction{record: txn.Record{Header: header, Footprint: footprint}}
	t.position, t.encoded = committed.position, t.record.Encode()
	t.setPhase(phaseInstalled)
	t.chargedBytes = e.estimatePendingBytes(len(t.encoded), 0)
	e.pendingMemory.add(t, t.chargedBytes)
	e.track(t)
	e.installSpanWriter(t)
	e.scheduleIfCommitted(t)
}

// findSweep returns a sweep that may still write in span, or nil. If span.End is nil, span is the single key span.Start.
func (e *homeEngine) findSweep(span txn.Span) (oldest *transaction) {
	for list := range e.spanWriters.iterateLists(span) {
		for index := range list {
			if w := &list[index]; w.spans[0].IsBlind && w.writer.isSweep() && (oldest == nil || w.position.Less(oldest.position)) && w.mayWrite(span) {
				oldest = w.writer
			}
		}
	}
	return oldest
}

// advanceSweep starts the next slice of t. It waits for a checkpoint before other transactions would have to.
func (e *homeEngine) advanceSweep(t *transaction) {
	if t.nextSpan == len(t.record.Footprint.Spans) {
		e.finish(t)
		return
	}
	if e.measureNodeUnsaved().total.byteCount >= e.getUrgentUnsavedBytes() {
		e.postpone(t)
		return
	}
	if !e.acquireSlot(t, shortSlot) {
		return
	}
	var writes writeSet
	e.startJob(t, func(copied *transaction) (err error) {
		writes, err = e.buildSweepSlice(copied)
		return err
	}, func(copied *transaction) error {
		t.localInputs = copied.localInputs
		t.nextStep = func() error { return e.installSweepSlice(t, &writes) }
		e.awaitSlice(t, e.listMissingBases(t, &writes, writes.getLength()))
		return nil
	})
}

// buildSweepSlice returns the next writes of t, and moves its cursor past them. A Job calls it.
func (e *homeEngine) buildSweepSlice(t *transaction) (writes writeSet, err error) {
	rows, keyCount, byteCount := e.openStream(t), 0, 0
	rows.position = t.position // a restored sweep must see its own writes
	for span := range e.iterateUnreadSpans(t) {
		t.spanCursor = nil
		err = rows.scanVersions(span, false, e.home == e.region, func(found storage.KeyVersion) bool {
			if keyCount >= e.SliceKeyCount || byteCount >= maxSliceBytes {
				t.spanCursor, span.End = found.Key, found.Key
				return false
			}
			keyCount, byteCount = keyCount+1, byteCount+len(found.Row)+len(found.Personal)
			if found.Row.HasReference() {
				writes.spanWrites = append(writes.spanWrites, workspace.Write{Key: found.Key, Row: found.Row.ClearReferences()})
			}
			return true
		})
		if writes.erasedSpans = append(writes.erasedSpans, span); t.spanCursor != nil || err != nil {
			break
		}
	}
	return writes, err
}

func (e *homeEngine) installSweepSlice(t *transaction, writes *writeSet) error {
	if err := e.applyWrites(t, writes, writes.getLength()); err != nil {
		return err
	}
	e.removePartlyInstalled(t)
	// Collection advances only to the times of writes, and must pass t.position to free the superseded versions.
	e.rows.noteWriteTime(e.frontier.Time)
	e.advanceSweep(t)
	return nil
}

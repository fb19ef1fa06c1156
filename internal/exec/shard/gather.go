package shard

import (
	"iter"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// maxRetainedValueBytes bounds transaction.values.
const maxRetainedValueBytes = 4 << 20

// maxGatheredValueBytes bounds the personal values of the rows that a transaction reads by key in one turn. They enter
// the version log, which is cleaned only between turns, and no limit on reads counts them.
const maxGatheredValueBytes = 16 << 20

// seekKeyCount is the number of keys that take as long to read as the start of a scan.
const seekKeyCount = 8

// gatherKeys reads t's local keys, or returns the transaction that it must wait for. It stops early if t is
// too large, or is postponed or suspended.
func (e *homeEngine) gatherKeys(t *transaction) (*transaction, error) {
	position := t.position.GetPredecessor()
	isAdmitted := t.part == nil || !t.part.hasExchange || t.isValidated
	if e.hasManyKeys(t) {
		defer e.countSlicedGrowth(e.measureUnsaved())
	}
	for valueBytes := 0; t.nextKey < len(t.keys); t.nextKey++ {
		state, access := &t.keys[t.nextKey], &t.record.Footprint.Keys[t.nextKey]
		if state.owner != e.Self || t.isValidated && access.Mode == txn.Read {
			continue
		}
		if t.localSize.KeyBytes > e.LargeInputBytes {
			if t.isTooLarge() || !isAdmitted && !e.admitLargeInputs(t) {
				return nil, nil
			}
			isAdmitted = true
		}
		if t.nextKey >= t.keySliceEnd && e.hasManyKeys(t) {
			e.fetchKeySlice(t)
			return nil, nil
		}
		if valueBytes > maxGatheredValueBytes {
			e.awaitSlice(t, nil)
			return nil, nil
		}
		if blocker := e.findSpanWriter(txn.Span{Start: access.Key}, position); blocker != nil {
			return blocker, nil
		}
		newest, err := e.rows.loadInput(access.Key, state, t.getAssignments())
		if err != nil {
			return nil, err
		}
		c := state.chain
		if c == nil {
			c = e.rows.findChain(newest)
		}
		if !c.isPendingAt(position) {
			input := e.rows.readResolved(newest, position)
			t.inputs.Keys[t.nextKey] = workspace.KeyInput{Row: input.Row}
			t.retainValues(input.Personal)
			valueBytes += len(input.Personal)
			if !state.isMeasured {
				state.isMeasured = true
				t.localSize.AddKeyRow(access.Mode, len(input.Row))
			}
			continue
		}
		isBounded := false
		if access.Mode == txn.Add && !state.needsExact {
			t.inputs.Keys[t.nextKey], isBounded = c.readInterval(newest.GetVersion().Row, position, &t.intervalRows)
		}
		if !isBounded {
			return c.findBlocker(position), nil
		}
	}
	return nil, nil
}

// fetchKeySlice suspends t until it can read the next slice of its keys.
func (e *homeEngine) fetchKeySlice(t *transaction) {
	if !e.acquireSlot(t, e.classifyCost(t)) {
		return
	}
	t.keySliceEnd = min(t.nextKey+e.SliceKeyCount, len(t.keys))
	e.awaitSlice(t, e.listMissingKeys(t, t.nextKey, t.keySliceEnd))
}

// listMissingKeys returns the local keys of t from the index start to before end whose rows must come from storage.
func (e *homeEngine) listMissingKeys(t *transaction, start, end int) (missing []storage.KeyVersion) {
	for index := start; index < end; index++ {
		state, key := &t.keys[index], t.record.Footprint.Keys[index].Key
		if state.owner == e.Self && !state.hasLoggedInput && e.rows.log.Use(key, state.hash) == nil {
			missing = append(missing, storage.KeyVersion{Key: key})
		}
	}
	return missing
}

// iterateUnreadSpans yields the unread part of each span of t in which this node owns keys. A span counts as read
// when the loop continues.
func (e *homeEngine) iterateUnreadSpans(t *transaction) iter.Seq[txn.Span] {
	return func(yield func(txn.Span) bool) {
		for spans := t.record.Footprint.Spans; t.nextSpan < len(spans); t.nextSpan, t.spanCursor = t.nextSpan+1, nil {
			span := spans[t.nextSpan].Span
			if !e.ownsPartOf(t, span) {
				continue
			}
			if t.spanCursor != nil && !t.isGatheringTail() {
				span.Start = t.spanCursor
			}
			if !yield(span) {
				return
			}
		}
	}
}

// isGatheringTail reports whether the next unread span of t is read in reverse, and only as far as its last row.
func (t *transaction) isGatheringTail() bool { return t.record.Footprint.Spans[t.nextSpan].IsTail }

func (e *homeEngine) needsValues(t *transaction, span txn.Span) bool {
	return span.Start.GetHome() == e.region && !t.hasOmittedValues && !t.record.Footprint.Spans[t.nextSpan].IsBlind
}

// gatherSpans reads the local rows of t's spans, returns the transaction that it must wait for, or suspends t.
// It stops one row past the limits of the record, so every placement agrees on whether they are exceeded.
func (e *homeEngine) gatherSpans(t *transaction) (blocker *transaction, err error) {
	position := t.position.GetPredecessor()
	for spans := t.record.Footprint.Spans; t.checkedSpanCount < len(spans); t.checkedSpanCount++ {
		if span := spans[t.checkedSpanCount].Span; e.ownsPartOf(t, span) {
			if writer := e.findSpanWriter(span, position); writer != nil {
				return writer, nil
			}
		}
	}
	if t.spanCursor != nil {
		if writer := e.rows.chains[t.spanCursor.ViewString()].findBlocker(position); writer != nil {
			return writer, nil
		}
	}
	keyCount, filter := 0, e.buildRowFilter(position.Era)
	for span := range e.iterateUnreadSpans(t) {
		isLong := e.isStorageSlow.Load() || keyCount >= e.InlineScanKeyCount
		if !isLong {
			span, _ = e.rows.deleted.trimSpan(span, t.isGatheringTail(), position)
			err = e.rows.scan(span, t.isGatheringTail(), e.needsValues(t, span), func(newest *versionlog.Entry, input storage.KeyVersion) bool {
				if filter.isForeign(input.Key) {
					newest, input.Row = nil, nil
				}
				if newest != nil {
					blocker = e.rows.findChain(newest).findBlocker(position)
				}
				keyCount++
				isLong = keyCount > e.InlineScanKeyCount
				if blocker != nil || isLong {
					t.spanCursor = input.Key
					return false
				}
				if newest != nil {
					input.Version = e.rows.readResolved(newest, position)
				}
				return input.Row == nil || e.addSpanRow(t, &input)
			})
		}
		if blocker != nil || err != nil || t.isTooLarge() {
			return blocker, err
		}
		if isLong {
			e.startSpanJob(t)
			break
		}
		keyCount += seekKeyCount
	}
	return nil, nil
}

// startSpanJob suspends t while a Job reads its spans, as far as the first pending key.
func (e *homeEngine) startSpanJob(t *transaction) {
	if !e.acquireSlot(t, shortSlot) {
		return
	}
	e.startJob(t, func(copied *transaction) (err error) {
		for span := range e.iterateUnreadSpans(copied) {
			copied.spanCursor, err = e.openStream(copied).scanUntilPending(span, copied.isGatheringTail(), e.needsValues(copied, span), func(input storage.KeyVersion) bool {
				return e.addSpanRow(copied, &input)
			})
			if copied.spanCursor != nil || err != nil || copied.isTooLarge() {
				break
			}
		}
		return err
	}, func(copied *transaction) error {
		t.localInputs = copied.localInputs
		return e.gatherAndExecute(t)
	})
}

// addSpanRow reports whether t needs further rows of its current span.
func (e *homeEngine) addSpanRow(t *transaction, input *storage.KeyVersion) (proceed bool) {
	if t.record.Footprint.Spans[t.nextSpan].IsBlind {
		return true
	}
	if !t.isGatheringTail() {
		t.localSize.AddSpanRow(input.Key, len(input.Row))
	}
	t.retainValues(input.Personal)
	if e.isStreamed(t) {
		t.spanRows = nil
	} else {
		t.spanRows = append(t.spanRows, workspace.Write{Key: input.Key, Row: input.Row})
	}
	return !t.isGatheringTail() && !t.isTooLarge()
}

// isTooLarge reports whether the local inputs alone exceed the limits of the record. A write set has none.
func (t *transaction) isTooLarge() bool {
	return !t.isValidated && t.record.InputLimit.IsExceededBy(t.localSize)
}

func (t *transaction) retainValues(values personal.Values) {
	switch {
	case len(values) == 0:
	case t.valueBytes+len(values) > maxRetainedValueBytes:
		t.hasOmittedValues = true
	default:
		t.values, t.valueBytes = append(t.values, values), t.valueBytes+len(values)
	}
}

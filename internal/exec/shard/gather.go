package shard

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// maxRetainedValueBytes bounds transaction.values.
const maxRetainedValueBytes = 4 << 20

// gatherKeys reads t's local keys, or returns the transaction that it must wait for. It stops early if t is
// too large or is postponed.
func (e *Engine) gatherKeys(t *transaction) (*transaction, error) {
	position := t.position.GetPredecessor()
	isAdmitted := t.exchange == nil
	for ; t.nextKey < len(t.keys); t.nextKey++ {
		state, access := &t.keys[t.nextKey], &t.record.Footprint.Keys[t.nextKey]
		if state.owner != e.Self {
			continue
		}
		if t.localSize.KeyBytes > e.LargeInputBytes {
			if t.isTooLarge() || !isAdmitted && !e.admitLargeInputs(t) {
				return nil, nil
			}
			isAdmitted = true
		}
		if blocker := e.findSpanWriter(txn.Span{Start: access.Key}, position); blocker != nil {
			return blocker, nil
		}
		newest, err := e.rows.loadInput(access.Key, state)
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

// gatherSpans reads the local rows of t's spans, or returns the transaction that it must wait for.
// It stops one row past the limits of the record, so every placement agrees on whether they are exceeded.
func (e *Engine) gatherSpans(t *transaction) (blocker *transaction, err error) {
	position := t.position.GetPredecessor()
	for spans := t.record.Footprint.Spans; t.nextSpan < len(spans); t.nextSpan, t.spanCursor = t.nextSpan+1, nil {
		span := spans[t.nextSpan].Span
		if !e.ownsPartOf(span) {
			continue
		}
		if t.spanCursor != nil {
			span.Start = t.spanCursor
		}
		if blocker = e.findSpanWriter(span, position); blocker != nil {
			return blocker, nil
		}
		err = e.rows.scan(span, false, span.Start.GetHome() == e.region && !t.hasOmittedValues, func(newest *versionlog.Entry, input storage.KeyVersion) bool {
			if newest != nil {
				if blocker = e.rows.findChain(newest).findBlocker(position); blocker != nil {
					t.spanCursor = input.Key
					return false
				}
				input.Version = e.rows.readResolved(newest, position)
			}
			if input.Row != nil {
				e.addSpanRow(t, &input)
			}
			return !t.isTooLarge()
		})
		if blocker != nil || err != nil || t.isTooLarge() {
			return blocker, err
		}
	}
	return nil, nil
}

func (e *Engine) addSpanRow(t *transaction, input *storage.KeyVersion) {
	t.localSize.AddSpanRow(input.Key, len(input.Row))
	t.retainValues(input.Personal)
	if e.isStreamed(t) {
		t.spanRows = nil
	} else {
		t.spanRows = append(t.spanRows, workspace.Write{Key: input.Key, Row: input.Row})
	}
}

// isTooLarge reports whether the local inputs alone exceed the limits of the record.
func (t *transaction) isTooLarge() bool { return t.record.InputLimit.IsExceededBy(t.localSize) }

func (t *transaction) retainValues(values personal.Values) {
	switch {
	case len(values) == 0:
	case t.valueBytes+len(values) > maxRetainedValueBytes:
		t.hasOmittedValues = true
	default:
		t.values, t.valueBytes = append(t.values, values), t.valueBytes+len(values)
	}
}

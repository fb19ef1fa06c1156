package workspace

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxTailCount bounds the tails of a record, whose rows no input limit counts.
const maxTailCount = 64

// buildSpan returns the tail or the window of c that starts at the value in key.
func (c counter) buildSpan(key txn.Key) (_ txn.Span, isInteger bool) {
	start := txn.KeyPrefixLength
	for range c.elementIndex {
		start += txn.MeasureElement(key[start:])
	}
	value, isInteger := txn.DecodeIntElement(key[start:])
	prefix := key[:start:start]
	if last, fits := row.AddChecked(value, c.windowLength); fits && c.windowLength > 0 {
		prefix = prefix.AppendInt(last)
	}
	return txn.Span{Start: slices.Clip(key[:start+txn.MeasureElement(key[start:])]), End: prefix.GetPrefixEnd()}, isInteger
}

// listSpans returns the tails or else the windows of the keys of a.
func (m Movement) listSpans(a *Accesses, isTail bool) (spans []txn.SpanAccess) {
	for i, access := range a.keys.accesses {
		if c, isCounter := m.counters[a.getGroup(i)]; isCounter && (c.windowLength == 0) == isTail && access.Mode != txn.Add {
			if span, isInteger := c.buildSpan(access.Key); isInteger {
				spans = append(spans, txn.SpanAccess{Span: span, Mode: access.Mode, IsTail: isTail})
			}
		}
	}
	return spans
}

// AddWindows extends a by the next rows of the queues of m. A tail would not hold them, and every replay reads all rows of other spans.
func (m Movement) AddWindows(a *Accesses) {
	for _, window := range m.listSpans(a, false) {
		a.declareSpan(window.Span, window.Mode)
	}
}

// AddTails extends footprint, which a has built, so that it stays valid however far the counters of m advance.
func (m Movement) AddTails(footprint *txn.Footprint, a *Accesses) {
	tails := m.listSpans(a, true)
	slices.SortFunc(tails, func(a, b txn.SpanAccess) int { return bytes.Compare(a.Start, b.Start) })
	tailCount := 0
	for i := 0; i < len(tails) && tailCount < maxTailCount; i++ {
		if a.tryInsertTail(footprint, tails[i]) {
			tailCount++
		}
	}
}

// KeepScansWhole keeps AddTails from reducing a scan of a to its last row, which may be what has made a guess stale.
func (a *Accesses) KeepScansWhole() { a.lastRowScans = nil }

// tryInsertTail reports whether footprint has gained a tail. It omits one that would cover a bounded add, or only a part of
// a span whose rows are all inputs.
func (a *Accesses) tryInsertTail(footprint *txn.Footprint, tail txn.SpanAccess) bool {
	firstKeyIndex, _ := footprint.FindKey(tail.Start)
	endKeyIndex, _ := footprint.FindKey(tail.End)
	index, isInSpan := footprint.FindSpan(tail.Start)
	overlaps := func(index int) bool {
		return index < len(footprint.Spans) && footprint.Spans[index].Overlaps(tail.Span)
	}
	isLastRowScan := overlaps(index) && !footprint.Spans[index].IsTail && slices.ContainsFunc(a.lastRowScans, func(scanned txn.Span) bool {
		other := footprint.Spans[index]
		return other.Mode == txn.Read && bytes.Equal(scanned.Start, other.Start) && bytes.Equal(scanned.End, other.End)
	})
	switch {
	case isInSpan && !isLastRowScan && bytes.Compare(tail.End, footprint.Spans[index].End) <= 0:
		if other := &footprint.Spans[index]; other.IsTail || bytes.Equal(tail.End, other.End) {
			other.Mode = combineModes(other.Mode, tail.Mode)
		}
		return false
	case overlaps(index) && !isLastRowScan, overlaps(index + 1),
		slices.ContainsFunc(footprint.Keys[firstKeyIndex:endKeyIndex], func(access txn.KeyAccess) bool { return access.Mode == txn.Add }):
		return false
	case isLastRowScan:
		scanned := footprint.Spans[index]
		tail.Start = slices.MinFunc([]txn.Key{tail.Start, scanned.Start}, compareKeys)
		tail.End = slices.MaxFunc([]txn.Key{tail.End, scanned.End}, compareKeys)
		footprint.Spans[index] = tail
	default:
		footprint.Spans = slices.Insert(footprint.Spans, index, tail)
	}
	return true
}

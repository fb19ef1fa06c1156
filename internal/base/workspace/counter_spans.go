package workspace

import (
	"bytes"
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxTailCount bounds the tails of a record, whose rows no input limit counts.
const maxTailCount = 64

// maxCoveredRowCount bounds the stored rows in a span for inserts. More are not the work of concurrent transactions since the guess.
const maxCoveredRowCount = 32

func findElementOffset(key txn.Key, elementIndex int) int {
	offset := txn.KeyPrefixLength
	for range elementIndex {
		offset += txn.MeasureElement(key[offset:])
	}
	return offset
}

func hasElementAfter(key txn.Key, elementIndex int) bool {
	return findElementOffset(key, elementIndex+1) < len(key)
}

// buildSpan returns the tail or the window of c that starts at the value in key.
func (c counter) buildSpan(key txn.Key) (_ txn.Span, isInteger bool) {
	start := findElementOffset(key, c.elementIndex)
	value, isInteger := txn.DecodeIntElement(key[start:])
	prefix := key[:start:start]
	if last, fits := row.AddChecked(value, c.windowLength); fits && c.windowLength > 0 {
		prefix = prefix.AppendInt(last)
	}
	return txn.Span{Start: slices.Clip(key[:start+txn.MeasureElement(key[start:])]), End: prefix.GetPrefixEnd()}, isInteger
}

// OmitOccupiedSpans returns m without the counters of each relation in which a has a tail that holds the rows of others. m may have been
// learned from the highest entry of an index, and while a transaction is pending, that tail would block all those rows.
func (m Movement) OmitOccupiedSpans(a *Accesses, scan ScanFunc) Movement {
	isScanned := map[string]bool{}
	for group, access := range a.iterateGroupedKeys {
		c, isCounter := m.counters[group]
		if !isCounter || group.role != roleInsert || c.windowLength > 0 {
			continue
		}
		// A last element that is only ever inserted numbers the rows of its prefix, which is the common case and needs no scan.
		_, movesDeletions := m.counters[accessGroup{group.relation, roleDelete}]
		span, isInteger := c.buildSpan(access.Key)
		if !isInteger || !movesDeletions && !hasElementAfter(access.Key, c.elementIndex) || isScanned[string(span.Start)] {
			continue
		}
		if isScanned[string(span.Start)] = true; len(isScanned) > maxTailCount || !hasFewRowsAbove(span, maxCoveredRowCount, scan) {
			m = m.OmitRelations(func(relation txn.RelationID) bool { return relation == group.relation })
			m.scatteredCountdown = scatteredGuessCount // a lookahead finds single keys instead
		}
	}
	return m
}

// listSpans returns the tails or else the windows of the keys of a.
func (m Movement) listSpans(a *Accesses, isTail bool) (spans []txn.SpanAccess) {
	for group, access := range a.iterateGroupedKeys {
		if c, isCounter := m.counters[group]; isCounter && (c.windowLength == 0) == isTail && access.Mode != txn.Add {
			if span, isInteger := c.buildSpan(access.Key); isInteger {
				spans = append(spans, txn.SpanAccess{Span: span, Mode: access.Mode, IsTail: isTail})
			}
		}
	}
	return spans
}

// AddWindows extends a by the next rows of the queues of m. A tail would not hold them, and every replay reads all rows of other spans.
// A window gets none of its own, or each retry would double their number.
func (m Movement) AddWindows(a *Accesses) {
	origins := *a
	if a.isWindow != nil {
		origins.spans = slices.DeleteFunc(slices.Clone(a.spans), func(access txn.SpanAccess) bool { return a.isWindow[newWindowID(access)] })
	}
	for _, window := range m.listSpans(&origins, false) {
		if a.isWindow == nil {
			a.isWindow = map[windowID]bool{}
		}
		if id := newWindowID(window); !a.isWindow[id] {
			a.isWindow[id] = true
			a.declareSpan(window.Span, window.Mode)
		}
	}
}

type windowID struct {
	start, end string
	mode       txn.Mode
}

func newWindowID(access txn.SpanAccess) windowID {
	return windowID{string(access.Start), string(access.End), access.Mode}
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

// RemoveKeysInTails removes the keys of footprint that a written tail covers. They are then accessible only from its last row.
func RemoveKeysInTails(footprint *txn.Footprint) {
	footprint.Keys = slices.DeleteFunc(footprint.Keys, func(access txn.KeyAccess) bool {
		index, isInSpan := footprint.FindSpan(access.Key)
		return isInSpan && footprint.Spans[index].IsTail && footprint.Spans[index].Mode == txn.Write
	})
}

// KeepScansWhole keeps AddTails from reducing a scan of a to its last row, which may be what has made a guess stale.
func (a *Accesses) KeepScansWhole() { a.lastRowScans = nil }

// tryInsertTail merges tail with the spans that reach it, and reports whether footprint has gained a tail. The result is
// an ordinary span if one of those needs all its rows. It omits a tail that would cover a bounded add.
func (a *Accesses) tryInsertTail(footprint *txn.Footprint, tail txn.SpanAccess) bool {
	firstKeyIndex, _ := footprint.FindKey(tail.Start)
	endKeyIndex, _ := footprint.FindKey(tail.End)
	if slices.ContainsFunc(footprint.Keys[firstKeyIndex:endKeyIndex], func(access txn.KeyAccess) bool { return access.Mode == txn.Add }) {
		return false
	}
	spans, isNew := footprint.Spans, true
	firstIndex := sort.Search(len(spans), func(index int) bool { return bytes.Compare(spans[index].End, tail.Start) >= 0 })
	endIndex := firstIndex
	for ; endIndex < len(spans) && bytes.Compare(spans[endIndex].Start, tail.End) < 0; endIndex++ {
		other := spans[endIndex]
		tail.Start = slices.MinFunc([]txn.Key{tail.Start, other.Start}, compareKeys)
		tail.End = slices.MaxFunc([]txn.Key{tail.End, other.End}, compareKeys)
		tail.Mode, tail.IsTail, isNew = combineModes(tail.Mode, other.Mode), tail.IsTail && (other.IsTail || a.isLastRowScan(other)), isNew && !other.IsTail
	}
	footprint.Spans = slices.Replace(spans, firstIndex, endIndex, tail)
	return isNew && tail.IsTail
}

func (a *Accesses) isLastRowScan(access txn.SpanAccess) bool {
	return access.Mode == txn.Read && slices.ContainsFunc(a.lastRowScans, func(scanned txn.Span) bool {
		return bytes.Equal(scanned.Start, access.Start) && bytes.Equal(scanned.End, access.End)
	})
}

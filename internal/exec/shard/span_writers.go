package shard

import (
	"bytes"
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// spanWriter is an installed transaction that may still write anywhere in span.
type spanWriter struct {
	span   txn.Span
	writer *transaction
	// coversKeys is set if span is one of writer.coveringSpans, in which it writes only its declared keys.
	coversKeys bool
	// precedingCount is the number of elements that precede this one in its run: consecutive elements of one writer
	// whose spans are sorted and disjoint.
	precedingCount int
}

// mayWrite reports whether w may write in span. If span.End is nil, span is the single key span.Start.
func (w *spanWriter) mayWrite(span txn.Span) bool {
	if span.End == nil && !w.span.Contains(span.Start) || span.End != nil && !w.span.Overlaps(span) {
		return false
	}
	if !w.coversKeys {
		return true
	}
	footprint := &w.writer.record.Footprint
	index, isDeclared := footprint.FindKey(span.Start)
	if span.End == nil {
		return isDeclared && footprint.Keys[index].Mode != txn.Read
	}
	end, _ := footprint.FindKey(span.End)
	return index < end && slices.ContainsFunc(footprint.Keys[index:end], func(access txn.KeyAccess) bool { return access.Mode != txn.Read })
}

func (w *spanWriter) continuesRun(previous *spanWriter) bool {
	return w.writer == previous.writer && slices.IsSortedFunc([][]byte{previous.span.Start, previous.span.End, w.span.Start, w.span.End}, bytes.Compare)
}

// splitLastRun divides list, which is not empty, before its last run.
func splitLastRun(list []spanWriter) (rest, run []spanWriter, writer *transaction) {
	last := &list[len(list)-1]
	start := len(list) - 1 - last.precedingCount
	return list[:start], list[start:], last.writer
}

// mayRunWrite reports whether mayWrite is true for an element of run.
func mayRunWrite(run []spanWriter, span txn.Span) bool {
	// The last element is the only candidate if all others end before span.
	first := sort.Search(len(run)-1, func(index int) bool { return bytes.Compare(span.Start, run[index].span.End) < 0 })
	for index := first; index == first || index < len(run) && bytes.Compare(run[index].span.Start, span.End) < 0; index++ {
		if run[index].mayWrite(span) {
			return true
		}
	}
	return false
}

// spanWriters holds the span writers of one home by relation, in the order of their installation. It has no empty list.
type spanWriters map[relationKey][]spanWriter

func (s spanWriters) addWriter(added spanWriter) {
	relation := getRelationKey(added.span.Start)
	list := s[relation]
	if last := len(list) - 1; last >= 0 && added.continuesRun(&list[last]) {
		added.precedingCount = list[last].precedingCount + 1
	}
	s[relation] = append(list, added)
}

// coverKey extends spans, which has one for each relation, to key. The keys come in ascending order.
func coverKey(spans []txn.SpanAccess, key txn.Key) []txn.SpanAccess {
	if len(spans) == 0 || getRelationKey(spans[len(spans)-1].Start) != getRelationKey(key) {
		spans = append(spans, txn.SpanAccess{Span: txn.Span{Start: key}, Mode: txn.Write})
	}
	// This is key.GetSuccessor(), in the memory of the previous end.
	last := &spans[len(spans)-1]
	last.End = append(append(last.End[:0], key...), 0)
	return spans
}

// coverWrittenKeys sets the coveringSpans of t, which has too many keys for placeholders. A Job may call it.
func (e *nodeState) coverWrittenKeys(t *transaction) {
	for i, access := range t.record.Footprint.Keys {
		if access.Mode != txn.Read && t.keys[i].owner == e.Self {
			t.coveringSpans, t.hasCoveredAdd = coverKey(t.coveringSpans, access.Key), t.hasCoveredAdd || access.Mode == txn.Add
		}
	}
}

// listSpans returns the spans of t's footprint and its coveringSpans.
func (t *transaction) listSpans() []txn.SpanAccess {
	return append(slices.Clip(t.record.Footprint.Spans), t.coveringSpans...)
}

func (e *homeEngine) installSpanWriter(t *transaction) {
	for index, access := range t.listSpans() {
		if access.Mode != txn.Write || !e.ownsPartOf(access.Span) {
			continue
		}
		e.rows.latch.beginWrite()
		if e.spanWriters == nil {
			e.spanWriters = spanWriters{}
		}
		e.spanWriters.addWriter(spanWriter{span: access.Span, writer: t, coversKeys: index >= len(t.record.Footprint.Spans)})
		e.rows.latch.endWrite()
	}
}

func (e *homeEngine) removeSpanWriter(t *transaction) {
	var previous relationKey
	for _, access := range t.listSpans() {
		home, relation := access.Start.GetHome(), getRelationKey(access.Start)
		if access.Mode != txn.Write || !t.isInstalled || home != e.home || relation == previous {
			continue
		}
		previous = relation
		writers := e.spanWriters
		e.rows.latch.beginWrite()
		if remaining := slices.DeleteFunc(writers[relation], func(w spanWriter) bool { return w.writer == t }); len(remaining) > 0 {
			writers[relation] = remaining
		} else {
			delete(writers, relation)
		}
		e.rows.latch.endWrite()
	}
}

// findSpanWriter returns the newest pending transaction at or below position that may write
// anywhere in a span that overlaps span. If span.End is nil, span is the single key span.Start.
// It ignores the transactions at skipped.
func (e *homeEngine) findSpanWriter(span txn.Span, position txn.Position, skipped ...txn.Position) *transaction {
	writers := e.spanWriters
	if len(writers) == 0 {
		return nil
	}
	for list := writers[getRelationKey(span.Start)]; len(list) > 0; {
		rest, run, writer := splitLastRun(list)
		if !position.Less(writer.position) && mayRunWrite(run, span) && !slices.Contains(skipped, writer.position) {
			return writer
		}
		list = rest
	}
	return nil
}

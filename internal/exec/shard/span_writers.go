package shard

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// spanWriter is an installed transaction that may still write anywhere in spans, which are sorted and disjoint.
type spanWriter struct {
	position txn.Position
	writer   *transaction
	spans    []txn.SpanAccess
	// coversKeys is set if spans is part of writer.coveringSpans, in which it writes only its declared keys.
	coversKeys bool
}

// mayWrite reports whether w may write in span. If span.End is nil, span is the single key span.Start.
func (w *spanWriter) mayWrite(span txn.Span) bool {
	first := sort.Search(len(w.spans)-1, func(index int) bool { return bytes.Compare(span.Start, w.spans[index].End) < 0 })
	if span.End == nil && !w.spans[first].Contains(span.Start) || span.End != nil && !w.spans[first].Overlaps(span) {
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

// spanWriterList is in position order.
type spanWriterList []spanWriter

// countThrough returns the number of elements at or below position.
func (l spanWriterList) countThrough(position txn.Position) int {
	return sort.Search(len(l), func(index int) bool { return position.Less(l[index].position) })
}

// spanWriters holds the span writers of one home by relation, and then by getPartitionKey. It has no empty map or list.
// So a transaction's cost does not grow with the writers that are queued before it.
type spanWriters map[relationKey]map[string]spanWriterList

// getPartitionKey returns the partition prefix that all keys of span have, or "". If span.End is nil, span is the single key span.Start.
func getPartitionKey(span txn.Span) string {
	prefix := span.Start.PartitionPrefix()
	if len(prefix) == txn.KeyPrefixLength || span.End != nil && !bytes.HasPrefix(span.End, prefix) {
		return ""
	}
	return prefix.ViewString()
}

func (s spanWriters) addWriter(added spanWriter) {
	relation, partition := getRelationKey(added.spans[0].Start), getPartitionKey(added.spans[0].Span)
	if s[relation] == nil {
		s[relation] = map[string]spanWriterList{}
	}
	list := s[relation][partition]
	s[relation][partition] = slices.Insert(list, list.countThrough(added.position), added)
}

// removeWriter undoes one addWriter of the transaction of removed in its list.
func (s spanWriters) removeWriter(removed spanWriter) {
	relation, partition := getRelationKey(removed.spans[0].Start), getPartitionKey(removed.spans[0].Span)
	lists := s[relation]
	list := lists[partition]
	index := list.countThrough(removed.position) - 1
	for list[index].writer != removed.writer {
		index--
	}
	switch {
	case len(list) == 1 && len(lists) == 1:
		delete(s, relation)
	case len(list) == 1:
		delete(lists, partition)
	case index == 0:
		list[0], lists[partition] = spanWriter{}, list[1:]
	default:
		lists[partition] = slices.Delete(list, index, index+1)
	}
}

// iterateLists yields the lists whose spans may overlap span, in no particular order.
func (s spanWriters) iterateLists(span txn.Span) iter.Seq[spanWriterList] {
	return func(yield func(spanWriterList) bool) {
		lists := s[getRelationKey(span.Start)]
		if lists == nil {
			return
		}
		if partition := getPartitionKey(span); partition != "" {
			_ = yield(lists[partition]) && yield(lists[""])
			return
		}
		for _, list := range lists {
			if !yield(list) {
				return
			}
		}
	}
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

// visitSpanWriters calls visit, under the latch, for each run of t's local written spans that share a spanWriterList.
func (e *homeEngine) visitSpanWriters(t *transaction, visit func(spanWriters, spanWriter)) {
	for listIndex, spans := range [...][]txn.SpanAccess{t.record.Footprint.Spans, t.coveringSpans} {
		for length := 0; len(spans) > 0; spans = spans[length:] {
			first := &spans[0]
			if length = 1; first.Mode != txn.Write || !e.ownsPartOf(t, first.Span) {
				continue
			}
			for length < len(spans) && spans[length].Mode == txn.Write && getRelationKey(spans[length].Start) == getRelationKey(first.Start) &&
				getPartitionKey(spans[length].Span) == getPartitionKey(first.Span) {
				length++
			}
			e.rows.latch.beginWrite()
			if e.spanWriters == nil {
				e.spanWriters = spanWriters{}
			}
			visit(e.spanWriters, spanWriter{position: t.position, writer: t, spans: spans[:length], coversKeys: listIndex == 1})
			e.rows.latch.endWrite()
		}
	}
}

func (e *homeEngine) installSpanWriter(t *transaction) { e.visitSpanWriters(t, spanWriters.addWriter) }

func (e *homeEngine) removeSpanWriter(t *transaction) {
	if t.isInstalled() {
		e.visitSpanWriters(t, spanWriters.removeWriter)
	}
}

// findSpanWriter returns the newest pending transaction at or below position that may write
// anywhere in a span that overlaps span. If span.End is nil, span is the single key span.Start.
// It ignores the transactions at skipped. For awaited rows it returns handoffState.blocker.
func (e *homeEngine) findSpanWriter(span txn.Span, position txn.Position, skipped ...txn.Position) (newest *transaction) {
	if e.handoff.isAwaited(span, position.Era) {
		return &e.handoff.blocker
	}
	if len(e.spanWriters) == 0 {
		return nil
	}
	for list := range e.spanWriters.iterateLists(span) {
		for index := list.countThrough(position) - 1; index >= 0 && (newest == nil || newest.position.Less(list[index].position)); index-- {
			if w := &list[index]; w.mayWrite(span) && !slices.Contains(skipped, w.position) {
				newest = w.writer
			}
		}
	}
	return newest
}

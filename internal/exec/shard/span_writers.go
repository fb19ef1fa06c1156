package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// spanWriter is an installed transaction that may still write anywhere in span.
type spanWriter struct {
	span   txn.Span
	writer *transaction
}

// spanWriters holds the span writers of one home by relation, in the order of their installation. It has no empty list.
type spanWriters map[relationKey][]spanWriter

func (e *Engine) installSpanWriter(t *transaction, home txn.Home) {
	state := &e.homes[home]
	for _, access := range t.record.Footprint.Spans {
		if access.Mode != txn.Write || access.Start.GetHome() != home || !e.ownsPartOf(access.Span) {
			continue
		}
		if state.spanWriters == nil {
			state.spanWriters = spanWriters{}
		}
		relation := getRelationKey(access.Start)
		state.spanWriters[relation] = append(state.spanWriters[relation], spanWriter{access.Span, t})
	}
}

func (e *Engine) removeSpanWriter(t *transaction) {
	var previous relationKey
	for _, access := range t.record.Footprint.Spans {
		home, relation := access.Start.GetHome(), getRelationKey(access.Start)
		if access.Mode != txn.Write || !t.installed.Contains(home) || relation == previous {
			continue
		}
		previous = relation
		writers := e.homes[home].spanWriters
		if remaining := slices.DeleteFunc(writers[relation], func(w spanWriter) bool { return w.writer == t }); len(remaining) > 0 {
			writers[relation] = remaining
		} else {
			delete(writers, relation)
		}
	}
}

// findSpanWriter returns the newest pending transaction at or below position that may write
// anywhere in a span that overlaps span. If span.End is nil, span is the single key span.Start.
func (e *Engine) findSpanWriter(span txn.Span, position txn.Position) *transaction {
	writers := e.homes[span.Start.GetHome()].spanWriters
	if len(writers) == 0 {
		return nil
	}
	for _, w := range slices.Backward(writers[getRelationKey(span.Start)]) {
		if (span.End == nil && w.span.Contains(span.Start) || span.End != nil && w.span.Overlaps(span)) && !position.Less(w.writer.position) {
			return w.writer
		}
	}
	return nil
}

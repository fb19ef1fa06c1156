package table

import (
	"bytes"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Span is the keys of a Range in one home, for the Reader that built it.
type Span struct {
	// Keys is the whole relation for a personal index.
	Keys txn.Span
	// isPoint means that only Keys.Start can have a row.
	isPoint bool
	// personalElements is the Prefix of a lookup in a personal index.
	personalElements []value.Value
}

// ListHomes returns the distinct homes that names refer to. A table without a home column has its own.
func (t *Table) ListHomes(ctx *eval.Context, names []value.Value) (homes []txn.Home) {
	for _, name := range names {
		if home, exists := t.findHome(ctx, name); exists && !slices.Contains(homes, home) {
			homes = append(homes, home)
		}
	}
	return homes
}

// BuildSpan returns the Span of keys in home, and false if no row can be in it. It ignores keys.Home.
func (r *Reader) BuildSpan(home txn.Home, keys *Range) (Span, bool) {
	for position, element := range keys.Prefix {
		if element.IsNull() && keys.NullMask&(1<<position) == 0 {
			return Span{}, false
		}
	}
	prefix := txn.NewKey(home, r.getRelation())
	if r.index != nil && r.index.IsPersonal {
		return Span{Keys: txn.NewPrefixSpan(prefix), personalElements: slices.Clone(keys.Prefix)}, true
	}
	span := keys.buildSpan(slices.Clip(r.orders.appendElements(prefix, keys.Prefix)), r.orders)
	return Span{Keys: span, isPoint: r.isUnique && len(keys.Prefix) == len(r.keyColumns) && keys.NullMask == 0}, !span.IsEmpty()
}

// MergeSpans orders spans as Scan orders rows with flags, and unites those that overlap. It leaves those of a personal index
// alone, since only their rows show which are equal.
func (r *Reader) MergeSpans(ctx *eval.Context, spans []Span, flags kv.Flags) []Span {
	if len(spans) <= 1 || spans[0].personalElements != nil {
		return spans
	}
	slices.SortStableFunc(spans, func(a, b Span) int {
		if first, second := a.Keys.Start.GetHome(), b.Keys.Start.GetHome(); first != second {
			return strings.Compare(ctx.GetHomeName(first), ctx.GetHomeName(second))
		}
		return bytes.Compare(a.Keys.Start, b.Keys.Start)
	})
	merged := spans[:1]
	for _, span := range spans[1:] {
		last := &merged[len(merged)-1]
		if !last.Keys.Overlaps(span.Keys) {
			merged = append(merged, span)
			continue
		}
		if last.isPoint = last.isPoint && span.isPoint; bytes.Compare(span.Keys.End, last.Keys.End) > 0 {
			last.Keys.End = span.Keys.End
		}
	}
	if flags&kv.Reverse != 0 {
		slices.Reverse(merged)
	}
	return merged
}

// ScanSpan is Scan for one Span.
func (r *Reader) ScanSpan(ctx *eval.Context, span *Span, flags kv.Flags, values []value.Value, visit Visit) (err error) {
	var stored Stored
	switch {
	case span.personalElements != nil:
		stored, err = r.getInHome(ctx, span.Keys.Start.GetHome(), span.personalElements, flags, values)
	case span.isPoint:
		stored, err = r.getByKey(ctx, span.Keys.Start, flags, values)
	default:
		_, err = r.scanKeys(ctx, span.Keys, flags, values, visit)
	}
	if stored.Exists() && err == nil {
		_, err = visit(stored)
	}
	return err
}

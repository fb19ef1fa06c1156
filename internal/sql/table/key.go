package table

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxKeyLength bounds the keys that a write creates, since footprints carry keys to every region.
const maxKeyLength = 8191

// Range selects rows by the key columns (see Table.GetKeyColumns) of the primary key or an index.
// Its values compare as SQL does, so a NULL matches no row. Each must have the key encoding of its
// column: the same kind, or any integer kind for an integer, or Text, Varchar or Region for one of those.
type Range struct {
	// Home is the name of the rows' home if HasHome is set. Otherwise all homes are visited, in the
	// order of their names. A table without a home column ignores both.
	Home    value.Value
	HasHome bool
	// Prefix holds the values of the leading key columns.
	Prefix []value.Value
	// NullMask has bit i set if Prefix[i], a NULL, matches the rows that have NULL there. Only Reader.BuildSpan accepts it.
	NullMask uint32
	// Lower and Upper limit the key column after Prefix.
	Lower, Upper Bound
}

// Bound is one end of a Range. The zero Bound is no limit.
type Bound struct {
	Value       value.Value
	IsSet       bool
	IsInclusive bool
}

// buildSpan returns the keys of r, given those of its Prefix.
func (r *Range) buildSpan(prefix txn.Key, orders elementOrders) txn.Span {
	if !r.Lower.IsSet && !r.Upper.IsSet {
		return txn.NewPrefixSpan(prefix)
	}
	if r.Lower.IsSet && r.Lower.Value.IsNull() || r.Upper.IsSet && r.Upper.Value.IsNull() {
		return txn.Span{}
	}
	prefix = slices.Clip(prefix)
	// NULL satisfies no bound.
	span, order, first, last := txn.Span{Start: prefix, End: prefix.AppendNull()}, orders.get(len(r.Prefix)), &r.Lower, &r.Upper
	if order.IsNullsFirst {
		span.Start = prefix.AppendFirstNull().GetPrefixEnd()
	}
	if order.IsDescending {
		first, last = last, first
	}
	if first.IsSet {
		if span.Start = order.appendElement(prefix, first.Value); !first.IsInclusive {
			span.Start = span.Start.GetPrefixEnd()
		}
	}
	if last.IsSet {
		if span.End = order.appendElement(prefix, last.Value); last.IsInclusive {
			span.End = span.End.GetPrefixEnd()
		}
	}
	return span
}

// buildPrefix returns the key of relation with the given elements, or nil if one of them is NULL.
func buildPrefix(ctx *eval.Context, home txn.Home, relation txn.RelationID, orders elementOrders, elements []value.Value) txn.Key {
	if slices.ContainsFunc(elements, value.Value.IsNull) {
		return nil
	}
	return ctx.Arena.CopyBytes(orders.appendElements(txn.NewKey(home, relation), elements))
}

// BuildKey returns the key of the row with the given home name and values of GetKeyColumns(nil), or
// nil if no row can match them. A table without a home column ignores home.
func (t *Table) BuildKey(ctx *eval.Context, home value.Value, elements []value.Value) txn.Key {
	if owner, exists := t.findHome(ctx, home); exists {
		return buildPrefix(ctx, owner, t.Definition.ID, nil, elements)
	}
	return nil
}

// findRegion returns the home that a region name refers to.
func findRegion(ctx *eval.Context, name value.Value) (txn.Home, bool) {
	if name.IsNull() {
		return 0, false
	}
	return ctx.LookupHome(name.GetText())
}

// resolveRegion is findRegion for writes.
func resolveRegion(ctx *eval.Context, name value.Value) (txn.Home, error) {
	if home, exists := findRegion(ctx, name); exists {
		return home, nil
	}
	return 0, sqlerr.New(sqlerr.InvalidParameterValue, `region "%s" does not exist`, name)
}

func (t *Table) findHome(ctx *eval.Context, name value.Value) (txn.Home, bool) {
	if t.homeColumn < 0 {
		return t.Definition.Home, true
	}
	return findRegion(ctx, name)
}

// buildRowKey returns the key under which values are written. Its key columns are not NULL.
func (t *Table) buildRowKey(ctx *eval.Context, values []value.Value) (txn.Key, error) {
	home := t.Definition.Home
	if t.homeColumn >= 0 {
		var err error
		if home, err = resolveRegion(ctx, values[t.homeColumn]); err != nil {
			return nil, err
		}
	}
	key := buildColumnsKey(ctx, home, t.Definition.ID, values, t.keyColumns)
	return key, checkKeyLength(key, t.Definition.PrimaryKeyName)
}

func checkKeyLength(key txn.Key, indexName string) error {
	if len(key) > maxKeyLength {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, `index row size %d exceeds maximum %d for index "%s"`, len(key), maxKeyLength, indexName)
	}
	return nil
}

package table

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// FlatReader has the key and row codecs of a Reader that needs one stored row for each typed row. It holds copies of the few
// facts that those use, so that a read touches no definition.
type FlatReader struct {
	relation, subject txn.RelationID
	// home applies unless hasHomeColumn is set.
	home          txn.Home
	hasHomeColumn bool
	// homeOrdinal is nullField unless the home column is requested.
	homeOrdinal int
	fields      []flatField
	orders      elementOrders
	// paddedTable is nil unless old rows lack fields that have a default.
	paddedTable *Table
}

// flatField is an element of decoder.fieldColumns with its column's type.
type flatField struct {
	ordinal    int32
	columnType value.Type
}

// Flatten returns false if r reads an index that lacks a requested column.
func (r *Reader) Flatten() (FlatReader, bool) {
	d, definition := &r.rowDecoder, r.table.Definition
	if r.index != nil {
		if d = &r.entryDecoder; !r.isCovering || r.index.IsPersonal {
			return FlatReader{}, false
		}
	}
	flat := FlatReader{relation: r.getRelation(), subject: definition.Subject, home: definition.Home, hasHomeColumn: r.table.homeColumn >= 0, homeOrdinal: nullField, orders: r.orders}
	if d.needsHome {
		flat.homeOrdinal = r.table.homeColumn
	}
	for number, ordinal := range d.fieldColumns {
		field := flatField{ordinal: int32(ordinal)}
		if ordinal != nullField {
			field.columnType = definition.Columns[ordinal].Type
			if d.padsRows && number < len(r.table.missingFields) && !slices.Equal(r.table.missingFields[number], encodedNull) {
				flat.paddedTable = r.table
			}
		}
		flat.fields = append(flat.fields, field)
	}
	return flat, true
}

// BuildSpan returns the keys of the rows in keys, which has a home if the table has a home column, and false if there can be
// none. If keys has no bound, Span.Start is the key of its Prefix.
func (r *FlatReader) BuildSpan(ctx *eval.Context, keys *Range) (txn.Span, bool) {
	home, exists := r.home, true
	if r.hasHomeColumn {
		home, exists = findRegion(ctx, keys.Home)
	}
	if !exists || slices.ContainsFunc(keys.Prefix, value.Value.IsNull) {
		return txn.Span{}, false
	}
	prefix := r.orders.appendElements(txn.NewKey(home, r.relation), keys.Prefix)
	// The end of a prefix extends it, so both share one copy.
	end := txn.Key(ctx.Arena.CopyBytes(prefix.AppendPrefixEnd()))
	span := txn.Span{Start: end[:len(prefix):len(prefix)], End: end}
	if keys.Lower.IsSet || keys.Upper.IsSet {
		span = keys.buildSpan(span.Start, r.orders)
		return span, !span.IsEmpty()
	}
	return span, true
}

// Decode is Reader.Decode, except that it gives the plain value of a reference if that needs no copy. So values may only be
// sent to a client in ctx.Home.
func (r *FlatReader) Decode(ctx *eval.Context, key txn.Key, stored row.Row, values []value.Value) {
	if r.homeOrdinal != nullField {
		values[r.homeOrdinal] = value.NewText(ctx.GetHomeName(key.GetHome()))
	}
	if r.paddedTable != nil {
		stored = r.paddedTable.padRow(stored)
	}
	var decoded row.Field
	for _, field := range r.fields {
		if field.ordinal == nullField {
			stored = stored[stored.MeasureField():]
			continue
		}
		rest := stored.DecodeNext(&decoded)
		if decoded.Tag != row.TagReference {
			values[field.ordinal] = value.ConvertField(field.columnType, &decoded)
		} else if plain, isViewed := viewPersonal(ctx, key, decoded.Reference); isViewed {
			values[field.ordinal] = plain
		} else {
			values[field.ordinal] = ctx.Arena.NewStoredReference(stored[:len(stored)-len(rest)], key, r.subject)
		}
		stored = rest
	}
}

func viewPersonal(ctx *eval.Context, key txn.Key, reference txn.Reference) (value.Value, bool) {
	if key.GetHome() != ctx.Home {
		return value.Null, false
	}
	data, _ := ctx.Store.Resolve(reference)
	return value.ViewEncoded(data)
}

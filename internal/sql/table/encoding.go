package table

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Elements of Table.fieldColumns that are not ordinals.
const (
	// nullField is the home column, or a field that is no longer in use.
	nullField = -1
	// bucketField is the hidden field of a personal index.
	bucketField = -2
)

// typicalFieldLength is the tag and a number or length. It sizes buffers, which grow if it is too low.
const typicalFieldLength = 6

var encodedNull = row.Row(nil).AppendNull()

// decoder decodes some columns of a table row or an index entry.
type decoder struct {
	table *Table
	// fieldColumns maps a field to an ordinal, or to nullField to skip it. It ends at the last requested field.
	fieldColumns []int
	needsHome    bool
	// padsRows is set for the rows of a table that has missingFields.
	padsRows bool
}

// newDecoder returns a decoder of the requested ordinals from rows whose fields hold fieldColumns.
func (t *Table) newDecoder(fieldColumns, requested []int) decoder {
	d := decoder{table: t, needsHome: slices.Contains(requested, t.homeColumn)}
	d.padsRows = t.missingFields != nil && len(fieldColumns) > 0 && &fieldColumns[0] == &t.fieldColumns[0]
	for field, ordinal := range fieldColumns {
		if slices.Contains(requested, ordinal) {
			d.fieldColumns = append(d.fieldColumns, slices.Repeat([]int{nullField}, field-len(d.fieldColumns))...)
			d.fieldColumns = append(d.fieldColumns, ordinal)
		}
	}
	return d
}

// decode sets the requested elements of values from stored, which belongs to the row at key.
func (d *decoder) decode(ctx *eval.Context, key txn.Key, stored row.Row, values []value.Value) {
	definition := d.table.Definition
	if d.needsHome {
		values[d.table.homeColumn] = value.NewText(ctx.GetHomeName(key.GetHome()))
	}
	if d.padsRows {
		stored = d.table.padRow(stored)
	}
	var field row.Field
	for _, ordinal := range d.fieldColumns {
		switch {
		case ordinal == nullField:
			stored = stored[stored.MeasureField():]
		case len(stored) > 0 && row.Tag(stored[0]) == row.TagReference:
			length := stored.MeasureField()
			values[ordinal], stored = ctx.Arena.NewStoredReference(stored[:length], key, definition.Subject), stored[length:]
		default:
			stored = stored.DecodeNext(&field)
			values[ordinal] = value.ConvertField(definition.Columns[ordinal].Type, &field)
		}
	}
}

// decodeAll returns all columns of a table row.
func (t *Table) decodeAll(ctx *eval.Context, stored Stored) []value.Value {
	values := t.newRow()
	t.allColumns.decode(ctx, stored.Key, stored.Row, values)
	return values
}

// encodeRow returns the stored form of values, and the columns in which it differs from old. It
// copies the hidden fields and the columns outside assigned from old, which is nil for a new row.
func (t *Table) encodeRow(values []value.Value, old row.Row, assigned columnSet) (row.Row, columnSet) {
	if t.missingFields != nil {
		old = t.padRow(old)
	}
	capacity := len(old) + typicalFieldLength
	if old == nil {
		capacity = estimateLength(values, t.fieldColumns)
	}
	encoded := make(row.Row, 0, capacity)
	var changed columnSet
	for _, ordinal := range t.fieldColumns {
		var oldField row.Row
		oldField, old = splitField(old)
		switch start := len(encoded); {
		case ordinal == nullField:
			encoded = encoded.AppendNull()
		case ordinal == bucketField || !assigned.contains(ordinal):
			encoded = append(encoded, oldField...)
		default:
			if encoded = values[ordinal].AppendField(encoded); !bytes.Equal(encoded[start:], oldField) {
				changed |= newColumnSet(ordinal)
			}
		}
	}
	return slices.Clip(encoded), changed
}

// hasChangedColumn reports whether the rows old and next differ in one of ordinals. changed is the result of encodeRow,
// which alone can give a false positive.
func (t *Table) hasChangedColumn(ctx *eval.Context, old, next row.Row, changed columnSet, ordinals []int) bool {
	return slices.ContainsFunc(ordinals, func(ordinal int) bool {
		if !changed.contains(ordinal) {
			return false
		}
		field := t.Definition.Columns[ordinal].Field
		return ctx.IsBeforeVersion3 || !bytes.Equal(getEncodedField(t.padRow(old), field), getEncodedField(next, field))
	})
}

func getEncodedField(stored row.Row, number int) (field row.Row) {
	for range number + 1 {
		field, stored = splitField(stored)
	}
	return field
}

// encodeColumns returns a row whose fields are the given columns of values.
func encodeColumns(values []value.Value, ordinals []int) row.Row {
	if len(ordinals) == 0 {
		return encodedNull
	}
	encoded := make(row.Row, 0, estimateLength(values, ordinals))
	for _, ordinal := range ordinals {
		encoded = values[ordinal].AppendField(encoded)
	}
	return slices.Clip(encoded)
}

// estimateLength returns about the length of a row whose fields hold fieldColumns.
func estimateLength(values []value.Value, fieldColumns []int) int {
	length := typicalFieldLength * len(fieldColumns)
	for _, ordinal := range fieldColumns {
		if ordinal >= 0 {
			length += values[ordinal].GetSize() - value.Null.GetSize()
		}
	}
	return length
}

// measureColumns returns the size of the given columns of values.
func measureColumns(values []value.Value, columns columnSet) (size int) {
	for ordinal := range values {
		if columns.contains(ordinal) {
			size += len(values[ordinal].GetText())
		}
	}
	return size
}

// splitField returns the encoding of the first field of stored, and the rest.
func splitField(stored row.Row) (first, rest row.Row) {
	if len(stored) == 0 {
		return encodedNull, nil
	}
	length := stored.MeasureField()
	return stored[:length], stored[length:]
}

func getField(stored row.Row, number int) row.Field {
	var field row.Field
	for range number + 1 {
		stored = stored.DecodeNext(&field)
	}
	return field
}

// replaceField returns a copy of stored in which the field with the given number is v.
func replaceField(stored row.Row, number int, v value.Value) row.Row {
	result := make(row.Row, 0, len(stored)+4)
	for range number {
		var field row.Row
		field, stored = splitField(stored)
		result = append(result, field...)
	}
	_, stored = splitField(stored)
	return append(v.AppendField(result), stored...)
}

// buildColumnsKey returns the key of relation whose elements are the given columns of values.
func buildColumnsKey(ctx *eval.Context, home txn.Home, relation txn.RelationID, values []value.Value, ordinals []int) txn.Key {
	key := txn.NewKey(home, relation)
	for _, ordinal := range ordinals {
		key = values[ordinal].AppendKey(key)
	}
	return ctx.Arena.CopyBytes(key)
}

func selectColumns(values []value.Value, ordinals []int) []value.Value {
	selected := make([]value.Value, len(ordinals))
	for i, ordinal := range ordinals {
		selected[i] = values[ordinal]
	}
	return selected
}

func hasNull(values []value.Value, ordinals []int) bool {
	for _, ordinal := range ordinals {
		if values[ordinal].IsNull() {
			return true
		}
	}
	return false
}

// areColumnsEqual reports whether a and b are equal or both NULL in each of the given shared columns.
func areColumnsEqual(a, b []value.Value, ordinals []int) bool {
	for _, ordinal := range ordinals {
		if value.Compare(a[ordinal], b[ordinal]) != 0 {
			return false
		}
	}
	return true
}

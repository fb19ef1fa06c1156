package table

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// listMissingFields returns, for each field up to the last that has a catalog.Column.MissingField,
// what a row that ends before it holds there. It returns nil if that is always NULL.
func listMissingFields(definition *catalog.Table) (fields []row.Row) {
	for _, column := range definition.Columns {
		if column.MissingField != nil {
			for len(fields) <= column.Field {
				fields = append(fields, encodedNull)
			}
			fields[column.Field] = column.MissingField
		}
	}
	return fields
}

// padRow returns stored with the defaults of the columns that were added after it was written.
func (t *Table) padRow(stored row.Row) row.Row {
	fieldCount := 0
	for rest := stored; len(rest) > 0; fieldCount++ {
		_, rest = splitField(rest)
	}
	if stored == nil || fieldCount >= len(t.missingFields) {
		return stored
	}
	return slices.Concat(stored, slices.Concat(t.missingFields[fieldCount:]...))
}

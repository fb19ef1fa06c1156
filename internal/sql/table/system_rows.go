package table

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// These functions serve the system rows that an eval.RowObserver keeps.

// GetRow is kv.Store.Get, charged to the budget.
func GetRow(ctx *eval.Context, key txn.Key, flags kv.Flags) (row.Row, error) {
	return getRow(ctx, key, flags)
}

// CollectRows returns the first maxRowCount rows of span, so that the caller can write them.
func CollectRows(ctx *eval.Context, span txn.Span, flags kv.Flags, maxRowCount int) ([]Stored, error) {
	return collectRows(ctx, span, flags, maxRowCount)
}

// GetField returns the field of stored with the given number.
func GetField(stored row.Row, number int) row.Field { return getField(stored, number) }

// HasSameField reports whether next, a new row of definition, has the field with the given number that old has.
func HasSameField(definition *catalog.Table, old, next row.Row, number int) bool {
	return bytes.Equal(getEncodedField(newTable(definition).padRow(old), number), getEncodedField(next, number))
}

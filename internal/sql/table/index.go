package table

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// index maintains the entries of one secondary index.
type index struct {
	*catalog.Index
	table *Table
	// keyOrdinals is the result of ListKeyOrdinals, and keyColumns is that without the home column.
	keyOrdinals, keyColumns []int
	// expressions is parallel to Keys, and ends with Predicate. It is nil unless the index IsComputed.
	expressions []rowExpression
	// entryColumns is keyColumns and then the rest of the table's key columns.
	entryColumns []int
	// orders is parallel to entryColumns.
	orders elementOrders
	// storedColumns is the fields of an entry: entryColumns, and then the other IncludedColumns.
	storedColumns []int
	entrySet      columnSet
	// keyReader finds a row and requests no column.
	keyReader *Reader
}

func newIndex(t *Table, definition *catalog.Index) *index {
	x := &index{Index: definition, table: t, keyOrdinals: definition.ListKeyOrdinals(t.Definition)}
	for _, ordinal := range x.keyOrdinals {
		if ordinal != t.homeColumn {
			x.keyColumns = append(x.keyColumns, ordinal)
		}
	}
	x.entryColumns = slices.Clone(x.keyColumns)
	for _, ordinal := range t.keyColumns {
		if !slices.Contains(x.entryColumns, ordinal) {
			x.entryColumns = append(x.entryColumns, ordinal)
		}
	}
	x.storedColumns = slices.Clone(x.entryColumns)
	for _, ordinal := range definition.IncludedColumns {
		if ordinal != t.homeColumn && !slices.Contains(x.storedColumns, ordinal) {
			x.storedColumns = append(x.storedColumns, ordinal)
		}
	}
	x.orders, x.entrySet = x.listElementOrders(), newColumnSet(x.storedColumns...)
	if definition.IsComputed() {
		x.addExpressions()
	}
	return x
}

// entry is the index entry of one row. The zero entry belongs to no row, or to one that a sparse index omits.
type entry struct {
	key txn.Key
	row row.Row
	// isExclusive means that key lacks the primary key, so that another row may have the same one.
	isExclusive bool
	// values is the result of extendRow.
	values []value.Value
}

// buildEntry returns the entry of a shared index for values, which is nil for no row.
func (x *index) buildEntry(ctx *eval.Context, home txn.Home, values []value.Value) (entry, error) {
	if values == nil {
		return entry{}, nil
	}
	values, isSelected, err := x.extendRow(ctx, values)
	if err != nil || !isSelected && x.IsSparse {
		return entry{}, err
	}
	e := entry{row: encodeColumns(values, x.storedColumns), isExclusive: x.IsUnique && isSelected && !hasNull(values, x.keyColumns), values: values}
	columns := x.entryColumns
	if e.isExclusive {
		columns = x.keyColumns
	}
	key := txn.NewKey(home, x.ID)
	for position, ordinal := range columns {
		key = x.orders.get(position).appendElement(key, values[ordinal])
	}
	e.key = ctx.Arena.CopyBytes(key)
	return e, nil
}

// replaceEntry updates a shared index for a row that changes from oldValues to newValues. Either is
// nil for no row.
func (x *index) replaceEntry(ctx *eval.Context, home txn.Home, oldValues, newValues []value.Value) error {
	oldEntry, oldErr := x.buildEntry(ctx, home, oldValues)
	newEntry, newErr := x.buildEntry(ctx, home, newValues)
	if oldErr != nil || newErr != nil {
		return ConvertStagedError(ctx, x.table.Definition, x.IsBuilding, cmp.Or(oldErr, newErr))
	}
	if oldEntry.key != nil {
		if bytes.Equal(oldEntry.row, newEntry.row) && oldEntry.isExclusive == newEntry.isExclusive {
			return nil
		}
		if len(x.IncludedColumns) > 0 && !x.IsBuilding && bytes.Equal(oldEntry.key, newEntry.key) {
			return putRow(ctx, newEntry.key, newEntry.row)
		}
		if err := x.removeEntry(ctx, oldEntry); err != nil {
			return err
		}
	}
	if x.IsUnique && x.table.listsChanges(ctx) {
		if oldEntry.isExclusive {
			ctx.RowChanges.NoteKey(oldEntry.key)
		}
		if newEntry.isExclusive {
			ctx.RowChanges.CheckKey(newEntry.key)
		}
	}
	if newEntry.key == nil {
		return nil
	}
	return ConvertStagedError(ctx, x.table.Definition, x.IsBuilding, x.addEntry(ctx, newEntry))
}

// addEntry writes e unless it is already present.
func (x *index) addEntry(ctx *eval.Context, e entry) error {
	if err := checkKeyLength(e.key, x.Name); err != nil {
		return err
	}
	if e.isExclusive {
		existing, err := ctx.Store.Get(e.key, kv.ForWrite|kv.ExpectAbsent)
		if err != nil || bytes.Equal(existing, e.row) {
			return err
		}
		if existing != nil {
			return x.extendTable().newUniqueViolation(ctx, x.Name, x.keyOrdinals, e.values)
		}
	}
	return putRow(ctx, e.key, e.row)
}

func (x *index) removeEntry(ctx *eval.Context, e entry) error {
	if x.IsBuilding && e.isExclusive {
		// The backfill may not have reached this row, and a duplicate of it may own the entry.
		existing, err := ctx.Store.Get(e.key, kv.ForWrite)
		if err != nil || !bytes.Equal(existing, e.row) {
			return err
		}
	}
	return putRow(ctx, e.key, nil)
}

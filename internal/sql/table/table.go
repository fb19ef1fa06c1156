// Package table maps typed rows to a kv.Store: keys, stored rows, secondary indexes and constraints.
//
// A typed row is a []value.Value with one element for each column, by ordinal. Values already have
// their column's type and modifier, and a personal column holds NULL or a reference. After an error
// the Store may hold part of a write, so the caller must abort the transaction. This package
// charges the rows that it reads and writes to the Context's budget.
//
// The stored layout, all within the row's home:
//
//	table   key (primary key)                   all fields; the home column is NULL
//	index   key (indexed columns, primary key)  the indexed columns, then the rest of the primary key
//	unique  key (indexed columns)               the same; as for index if an indexed column is NULL
//
// An entry's row ends with the columns of INCLUDE. key_order.go describes DESC, and personalindex.go describes unique indexes on personal columns.
package table

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Table accesses the rows of one table. It is immutable and goroutine-safe, and is valid while
// Definition.Version is current.
type Table struct {
	Definition *catalog.Table

	homeColumn int
	keyColumns []int
	// fieldColumns maps a field number to an ordinal, nullField or bucketField.
	fieldColumns    []int
	missingFields   []row.Row
	notNullColumns  []int
	personalColumns []int
	// regionColumns is Definition.ListMisleadingRegionColumns.
	regionColumns []int
	// ownerColumns and ownerSet hold the columns of the owner link.
	ownerColumns     []int
	keySet, ownerSet columnSet
	// constrainedSet holds the columns of the primary key, of indexes and of foreign keys.
	constrainedSet columnSet
	indexes        []*index
	// parentKeys are this table's foreign keys, and childKeys are those that reference it.
	parentKeys, childKeys          []*foreignKey
	allColumns, constrainedColumns decoder
	// recordsHolders is the result of catalog.Catalog.RecordsHolders.
	recordsHolders bool
	// triggers holds the triggers of each of attachedEvents. It is nil if there is none.
	triggers       map[catalog.TriggerEvents][]Trigger
	attachedEvents catalog.TriggerEvents
}

// Stored is a row as the Store holds it. The zero Stored means no row.
type Stored struct {
	Key txn.Key
	// Row is nil if an index entry supplied all requested columns, which never happens with kv.ForWrite.
	Row row.Row
}

// Exists reports whether s is a row.
func (s Stored) Exists() bool { return s.Key != nil }

// columnSet is a bit set of ordinals. Ordinals from 63 share one bit, so a test can be a false positive.
type columnSet uint64

const allColumnsSet = ^columnSet(0)

func (s columnSet) contains(ordinal int) bool { return s&(1<<min(ordinal, 63)) != 0 }

func newColumnSet(ordinals ...int) columnSet {
	var set columnSet
	for _, ordinal := range ordinals {
		set |= 1 << min(ordinal, 63)
	}
	return set
}

// Open prepares access to definition, a table of c.
func Open(c *catalog.Catalog, definition *catalog.Table) *Table {
	return openWithChildren(c, definition, map[txn.RelationID]*Table{})
}

func openWithChildren(c *catalog.Catalog, definition *catalog.Table, opened map[txn.RelationID]*Table) *Table {
	if t := opened[definition.ID]; t != nil {
		return t
	}
	t := newTable(definition)
	opened[definition.ID], t.recordsHolders = t, c.RecordsHolders(definition)
	for i := range definition.ForeignKeys {
		key := &definition.ForeignKeys[i]
		t.parentKeys = append(t.parentKeys, newForeignKey(key, t, newTable(c.GetTable(key.Parent))))
	}
	for _, child := range c.ListChildren(definition.ID) {
		for i := range child.ForeignKeys {
			if key := &child.ForeignKeys[i]; key.Parent == definition.ID {
				t.childKeys = append(t.childKeys, newForeignKey(key, openWithChildren(c, child, opened), t))
			}
		}
	}
	return t
}

// newTable returns a Table without its foreign keys, which suffices for reads.
func newTable(definition *catalog.Table) *Table {
	t := &Table{
		Definition:    definition,
		homeColumn:    definition.GetHomeColumn(),
		keyColumns:    definition.GetKeyColumns(),
		keySet:        newColumnSet(definition.PrimaryKey...),
		regionColumns: definition.ListMisleadingRegionColumns(),
		missingFields: listMissingFields(definition),
		fieldColumns:  slices.Repeat([]int{nullField}, definition.FieldCount),
	}
	t.constrainedSet = t.keySet
	for ordinal, column := range definition.Columns {
		if ordinal != t.homeColumn {
			t.fieldColumns[column.Field] = ordinal
		}
		if column.IsNotNull || column.IsValidatingNotNull {
			t.notNullColumns = append(t.notNullColumns, ordinal)
		}
		if column.Type.IsPersonal {
			t.personalColumns = append(t.personalColumns, ordinal)
		}
	}
	t.allColumns = t.newDecoder(t.fieldColumns, t.ListAllColumns())
	for _, indexDefinition := range definition.Indexes {
		x := newIndex(t, indexDefinition)
		t.indexes = append(t.indexes, x)
		x.keyReader = t.NewReader(indexDefinition, nil)
		t.constrainedSet |= newColumnSet(indexDefinition.ListUsedColumns()...)
		if indexDefinition.IsPersonal {
			t.fieldColumns[indexDefinition.BucketField] = bucketField
		}
	}
	for _, key := range definition.ForeignKeys {
		t.constrainedSet |= newColumnSet(key.Columns...)
		if key.IsOwnerLink {
			t.ownerColumns, t.ownerSet = append(t.ownerColumns, key.Columns...), t.ownerSet|newColumnSet(key.Columns...)
		}
	}
	t.constrainedColumns = t.newDecoder(t.fieldColumns, t.listColumns(t.constrainedSet))
	return t
}

// GetKeyColumns returns the ordinals that Range.Prefix refers to in index, or in the primary key if
// index is nil. They never include the home column.
func (t *Table) GetKeyColumns(index *catalog.Index) []int {
	if index == nil {
		return t.keyColumns
	}
	return t.findIndex(index.ID).keyColumns
}

// IsAddable reports whether Store.Add may change the column directly: it is a shared integer in no
// key, index or foreign key, which every row stores. The caller evaluates the CHECK constraints.
func (t *Table) IsAddable(ordinal int) bool {
	columnType := t.Definition.Columns[ordinal].Type
	return columnType.Kind.IsInteger() && !columnType.IsPersonal && t.constrainedSet&newColumnSet(ordinal) == 0 &&
		t.Definition.Columns[ordinal].MissingField == nil
}

func (t *Table) findIndex(id txn.RelationID) *index {
	for _, candidate := range t.indexes {
		if candidate.ID == id {
			return candidate
		}
	}
	return nil
}

// newRow returns a typed row of NULLs.
func (t *Table) newRow() []value.Value { return make([]value.Value, len(t.Definition.Columns)) }

// getRow is Store.Get, charged to the budget.
func getRow(ctx *eval.Context, key txn.Key, flags kv.Flags) (row.Row, error) {
	if err := ctx.ChargeRow(); err != nil {
		return nil, err
	}
	return ctx.Store.Get(key, flags)
}

// putRow is Store.Put, charged to the budget.
func putRow(ctx *eval.Context, key txn.Key, encoded row.Row) error {
	if err := ctx.ChargeWrite(len(key) + len(encoded)); err != nil {
		return err
	}
	return ctx.Store.Put(key, encoded)
}

// collectRows returns the first maxRowCount rows of span, so that the caller can write them.
func collectRows(ctx *eval.Context, span txn.Span, flags kv.Flags, maxRowCount int) ([]Stored, error) {
	var rows []Stored
	err := ctx.Store.Scan(span, flags, func(key txn.Key, encoded row.Row) (bool, error) {
		rows = append(rows, Stored{key, encoded})
		return len(rows) < maxRowCount, ctx.ChargeRow()
	})
	return rows, err
}

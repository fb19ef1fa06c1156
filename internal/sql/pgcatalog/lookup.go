package pgcatalog

import (
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// lookupColumn is a column whose value in a row follows from the class that the row describes, or whose constraint it does.
type lookupColumn struct {
	name     string
	getValue func(*class) value.Value
}

func getClassOID(c *class) value.Value  { return value.NewInt(int64(c.oid)) }
func getClassName(c *class) value.Value { return value.NewText(c.name) }

// applyToOwner returns getValue for the table of an index. It gives NULL for any other class.
func applyToOwner(getValue func(*class) value.Value) func(*class) value.Value {
	return func(c *class) value.Value {
		if c.owner == nil {
			return value.Null
		}
		return getValue(c.owner)
	}
}

// lookupColumns has them by the name of their relation. The listRows of each visits only snapshot.classes or snapshot.constraints.
var lookupColumns = map[string][]lookupColumn{
	"pg_class":          {{"oid", getClassOID}, {"relname", getClassName}},
	"pg_attribute":      {{"attrelid", getClassOID}},
	"pg_attrdef":        {{"adrelid", getClassOID}},
	"pg_constraint":     {{"conrelid", getClassOID}},
	"pg_index":          {{"indexrelid", getClassOID}, {"indrelid", applyToOwner(getClassOID)}},
	"pg_tables":         {{"tablename", getClassName}},
	"pg_indexes":        {{"indexname", getClassName}, {"tablename", applyToOwner(getClassName)}},
	"tables":            {{"table_name", getClassName}},
	"columns":           {{"table_name", getClassName}},
	"table_constraints": {{"table_name", getClassName}},
	"key_column_usage":  {{"table_name", getClassName}},
}

// rowIndex has, for each key of a value of one lookupColumn, the function that returns the rows with that value.
type rowIndex map[string]func() [][]value.Value

type rowIndexKey struct {
	relation *Relation
	ordinal  int
}

// ListLookupOrdinals returns the columns of r that FindRows accepts.
func (r *Relation) ListLookupOrdinals() (ordinals []int) {
	for _, lookup := range lookupColumns[r.name] {
		ordinals = append(ordinals, slices.IndexFunc(r.Columns, func(column catalog.Column) bool { return column.Name == lookup.name }))
	}
	return ordinals
}

// FindRows is ListRows for the rows that have one of values, which are distinct, at ordinal. It builds no other row.
func (r *Relation) FindRows(c *eval.Context, ordinal int, values []value.Value) (rows [][]value.Value, err error) {
	s, err := loadSnapshot(c)
	if err != nil {
		return nil, err
	}
	key := rowIndexKey{r, ordinal}
	loadIndex, exists := s.rowIndexes.Load(key)
	if !exists {
		loadIndex, _ = s.rowIndexes.LoadOrStore(key, sync.OnceValue(func() rowIndex { return r.buildRowIndex(s, ordinal) }))
	}
	index := loadIndex.(func() rowIndex)()
	for _, v := range values {
		if loadRows := index[string(v.AppendKey(nil))]; loadRows != nil && !v.IsNull() {
			rows = append(rows, loadRows()...)
		}
	}
	return rows, nil
}

func (r *Relation) buildRowIndex(s *snapshot, ordinal int) rowIndex {
	index := rowIndex{}
	if s.dump != nil {
		// A dump adapts the rows as a whole, and reads all of them anyway.
		groups := map[string][][]value.Value{}
		for _, row := range s.rows[r]() {
			key := string(row[ordinal].AppendKey(nil))
			groups[key], index[key] = append(groups[key], row), func() [][]value.Value { return groups[key] }
		}
		return index
	}
	getValue := lookupColumns[r.name][slices.Index(r.ListLookupOrdinals(), ordinal)].getValue
	classes, constraints := map[string][]*class{}, map[string][]*constraint{}
	for _, k := range s.constraints {
		key := string(getValue(k.owner).AppendKey(nil))
		constraints[key] = append(constraints[key], k)
	}
	for _, described := range s.classes {
		key := string(getValue(described).AppendKey(nil))
		classes[key] = append(classes[key], described)
		index[key] = sync.OnceValue(func() [][]value.Value {
			narrowed := *s
			narrowed.classes, narrowed.constraints = classes[key], constraints[key]
			return r.buildRows(&narrowed)
		})
	}
	return index
}

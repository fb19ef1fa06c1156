package catalog

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// IndexKey is one element of the key of an index.
type IndexKey struct {
	// Expression is SQL over the table's shared columns, or "" for a column. Type is its type.
	Expression string     `json:",omitempty"`
	Type       value.Type `json:",omitzero"`
	// IsDescending and IsNullsFirst apply if the index IsOrdered. OperatorClass affects nothing, since text compares bytewise.
	IsDescending, IsNullsFirst bool   `json:",omitempty"`
	OperatorClass              string `json:",omitempty"`
}

// PatternOperatorClasses lists the values of IndexKey.OperatorClass.
var PatternOperatorClasses = []string{"text_pattern_ops", "varchar_pattern_ops", "bpchar_pattern_ops"}

// HasExpressions reports whether the key of x is more than its Columns.
func (x *Index) HasExpressions() bool { return len(x.Keys) > len(x.Columns) }

// IsComputed reports whether maintaining x evaluates an expression.
func (x *Index) IsComputed() bool { return x.Predicate != "" || x.HasExpressions() }

// ListKeyOrdinals returns an ordinal for each element of the key of x, an index of t. That of an expression is
// len(t.Columns) plus its position.
func (x *Index) ListKeyOrdinals(t *Table) []int {
	ordinals := slices.Clone(x.Columns)
	for position, key := range x.Keys {
		if key.Expression != "" {
			ordinals = slices.Insert(ordinals, position, len(t.Columns)+position)
		}
	}
	return ordinals
}

// ListUsedColumns returns the ordinals that the entries of x depend on, besides the primary key.
func (x *Index) ListUsedColumns() []int {
	return slices.Concat(x.Columns, x.ReadColumns, x.IncludedColumns)
}

// HasUniqueEntries reports whether no two entries of x have equal values, other than NULL, in all key columns.
func (x *Index) HasUniqueEntries() bool { return x.IsUnique && (x.Predicate == "" || x.IsSparse) }

// HasAllRowsWithValues reports whether x has an entry for each row that has no NULL at ordinals.
func (x *Index) HasAllRowsWithValues(ordinals []int) bool {
	return !x.IsSparse || x.ExcludesOnlyNulls && !slices.ContainsFunc(x.ReadColumns, func(read int) bool { return !slices.Contains(ordinals, read) })
}

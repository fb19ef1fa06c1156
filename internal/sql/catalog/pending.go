package catalog

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// HasPendingWork reports whether t holds only once its existing rows have been validated, indexed,
// filled or copied. Outside the transaction that made it so, only a staged change has such a table.
func (t *Table) HasPendingWork() bool {
	return t.CopiedFrom != 0 ||
		slices.ContainsFunc(t.Columns, func(column Column) bool { return column.IsValidatingNotNull || column.FillExpression != "" }) ||
		slices.ContainsFunc(t.Indexes, func(index *Index) bool { return index.IsBuilding }) ||
		slices.ContainsFunc(t.Checks, func(check Check) bool { return check.IsValidating }) ||
		slices.ContainsFunc(t.ForeignKeys, func(key ForeignKey) bool { return key.IsValidating })
}

// Publish returns t as it is once its pending work is done.
func (t *Table) Publish() *Table {
	t = t.Clone()
	t.CopiedFrom = 0
	for i := range t.Columns {
		column := &t.Columns[i]
		column.IsNotNull, column.IsValidatingNotNull, column.FillExpression = column.IsNotNull || column.IsValidatingNotNull, false, ""
		column.FillEnvironment, column.ConvertedFrom = nil, nil
	}
	for i, index := range t.Indexes {
		published := *index
		published.IsBuilding, t.Indexes[i] = false, &published
	}
	for i := range t.Checks {
		t.Checks[i].IsValidating, t.Checks[i].ValidationEnvironment = false, nil
	}
	for i := range t.ForeignKeys {
		t.ForeignKeys[i].IsValidating = false
	}
	return t
}

// FindConversionSource returns t with the columns that its existing rows have before their pending changes of type, or nil
// if there is none.
func (t *Table) FindConversionSource() (source *Table) {
	for ordinal, column := range t.Columns {
		if column.ConvertedFrom != nil {
			source = cmp.Or(source, t.Clone())
			source.Columns[ordinal] = *column.ConvertedFrom
		}
	}
	return source
}

// ResolveColumn is FindColumn, with PostgreSQL's 42703 for a missing column.
func (t *Table) ResolveColumn(name string) (int, error) {
	if ordinal := t.FindColumn(name); ordinal >= 0 {
		return ordinal, nil
	}
	return 0, sqlerr.New(sqlerr.UndefinedColumn, `column "%s" of relation "%s" does not exist`, name, t.Name)
}

// MayHaveRowsIn reports whether home may hold rows of t, or rows that are to be copied to t.
func (t *Table) MayHaveRowsIn(home txn.Home) bool {
	if t.Kind == HomedByColumn && t.CopiedFrom == 0 {
		return home != txn.Global
	}
	return t.Home == home
}

// ListPendingTables returns the tables that have pending work, in creation order.
func (c *Catalog) ListPendingTables() []*Table {
	return slices.DeleteFunc(slices.Clone(c.sortedTables), func(t *Table) bool { return !t.HasPendingWork() })
}

// buildEnforcingTable returns current, a table of base, with the pending constraints and indexes of
// next, so that writers observe them while the existing rows are validated. It returns nil if they
// cannot be expressed on the definitions of base.
func buildEnforcingTable(base, staged *Catalog, current, next *Table) *Table {
	if current.Name != next.Name || !hasSameColumns(current, next) {
		return nil
	}
	// Writers would compile the pending expressions against base.
	hasExpression := slices.ContainsFunc(next.Checks, func(check Check) bool { return check.IsValidating }) ||
		slices.ContainsFunc(next.Indexes, func(index *Index) bool { return index.IsBuilding && index.IsComputed() })
	if hasExpression && base.ClusterVersion >= 5 && !hasSameTypes(base, staged) {
		return nil
	}
	t := current.Clone()
	t.FieldCount = next.FieldCount
	for i, column := range next.Columns {
		t.Columns[i].IsValidatingNotNull = t.Columns[i].IsValidatingNotNull || column.IsValidatingNotNull
	}
	for _, index := range next.Indexes {
		if index.IsBuilding {
			t.Indexes = append(t.Indexes, index)
		}
	}
	for _, check := range next.Checks {
		if check.IsValidating {
			t.Checks = append(t.Checks, check)
		}
	}
	for _, key := range next.ForeignKeys {
		if !key.IsValidating {
			continue
		}
		parent := base.tables[key.Parent]
		if parent == nil || !hasSameColumns(parent, staged.tables[key.Parent]) || key.ParentIndex != 0 && parent.FindIndex(key.ParentIndex) == nil {
			return nil
		}
		// An erasure must not follow a key that may yet be discarded.
		key.IsSubjectLink, key.IsOwnerLink, key.IsNotSubject = false, false, true
		t.ForeignKeys = append(t.ForeignKeys, key)
	}
	return t
}

func hasSameColumns(a, b *Table) bool {
	return slices.EqualFunc(a.Columns, b.Columns, func(x, y Column) bool { return x.Name == y.Name && x.Type == y.Type && x.Field == y.Field })
}

// hasSameTypes reports whether the names of types, labels and functions of extensions mean the same in a and b.
func hasSameTypes(a, b *Catalog) bool {
	listObjects := func(c *Catalog) []*Object {
		return slices.Concat(c.ListObjects(EnumObject), c.ListObjects(ExtensionObject))
	}
	return slices.EqualFunc(listObjects(a), listObjects(b), func(x, y *Object) bool {
		return x.OID == y.OID && x.Schema == y.Schema && x.Name == y.Name && slices.Equal(x.Labels, y.Labels)
	})
}

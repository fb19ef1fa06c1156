package ddl

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// hasDeclaration reports whether the name of a foreign key has catalog.SubjectSuffix or catalog.NotSubjectSuffix.
func (e *execution) hasDeclaration(name string) bool {
	return strings.HasSuffix(name, catalog.SubjectSuffix) && !e.ctx.IsVersion1
}

// classifyKey sets the members of key, a foreign key of b.table, that say whether it names the data subject.
func (b *tableBuilder) classifyKey(key *catalog.ForeignKey) (err error) {
	parent := b.table
	if key.Parent != parent.ID {
		parent = b.Catalog.GetTable(key.Parent)
	}
	key.IsSubjectLink, key.IsOwnerLink, key.IsNotSubject = false, false, false
	switch {
	case !b.hasDeclaration(key.Name):
		key.IsSubjectLink, err = b.isSubjectLink(parent, key)
	case strings.HasSuffix(key.Name, catalog.NotSubjectSuffix):
		key.IsNotSubject = true
	default:
		err = b.linkDeclaredKey(parent, key)
	}
	return err
}

// linkDeclaredKey makes key a subject link or an owner link.
func (b *tableBuilder) linkDeclaredKey(parent *catalog.Table, key *catalog.ForeignKey) error {
	t, parentColumns := b.table, getSubjectColumns(parent)
	columns := make([]int, len(parentColumns))
	for i, ordinal := range parentColumns {
		columns[i] = key.FindReferencingColumn(ordinal)
	}
	refusal := sqlerr.New(sqlerr.InvalidTableDefinition, `foreign key "%s" cannot name the data subject of table "%s"`, key.Name, t.Name)
	switch {
	case b.closesCycle(parent):
		return refusal.WithDetail(`The rows of "%s" already belong to those of "%s".`, parent.Name, t.Name)
	case len(columns) == 0 || slices.Contains(columns, -1):
		return refusal.WithDetail(`It does not reference the partition column of "%s".`, parent.Name)
	case t.Kind != parent.Kind || t.Kind == catalog.HomedInRegion && t.Home != parent.Home || t.Kind == catalog.HomedByColumn && columns[0] != t.GetHomeColumn():
		return refusal.WithDetail(`A row may have another home than the row of "%s" that it references.`, parent.Name)
	case slices.Equal(columns, getSubjectColumns(t)):
		key.IsSubjectLink = true
	case len(t.GetKeyColumns()) != 1 || !t.HasPrimaryKey():
		return refusal.WithDetail("The primary key must start with its columns, or have one column besides the home.")
	default:
		key.IsOwnerLink = true
	}
	return nil
}

// closesCycle reports whether parent is b.table, or a table that belongs to it.
func (b *tableBuilder) closesCycle(parent *catalog.Table) bool {
	return catalog.ContainsTable(b.Catalog.ListErasedTables(b.table), parent.ID)
}

// applyDeclaration makes the key that is declared to name b.table's subject, if any, the only one that does.
func (b *tableBuilder) applyDeclaration() error {
	t := b.table
	isDeclared := func(key catalog.ForeignKey) bool { return key.NamesSubject() && b.hasDeclaration(key.Name) }
	index := slices.IndexFunc(t.ForeignKeys, isDeclared)
	if index < 0 {
		return nil
	}
	declared := t.ForeignKeys[index]
	partitionColumn := b.Catalog.GetTable(declared.Parent).GetKeyColumns()[0]
	subjectColumn := declared.FindReferencingColumn(partitionColumn)
	for i, key := range t.ForeignKeys {
		switch {
		case key.Parent == declared.Parent && key.FindReferencingColumn(partitionColumn) == subjectColumn:
			// Both name the same row, as they do while one replaces the other.
		case isDeclared(key):
			return sqlerr.New(sqlerr.InvalidTableDefinition, `foreign keys "%s" and "%s" both declare the data subject of table "%s"`, declared.Name, key.Name, t.Name)
		default:
			t.ForeignKeys[i].IsSubjectLink = false
		}
	}
	if !declared.IsOwnerLink || t.FindIndexByLeadingColumn(subjectColumn) != nil {
		return nil
	}
	// Without an index an erasure would scan the table, and fail once that exceeds a transaction's limits.
	name, err := b.chooseIndexName("", nil, "data_subject_idx")
	if err != nil {
		return err
	}
	homeColumns := t.PrimaryKey[:len(t.PrimaryKey)-1]
	return b.addIndex(t, &catalog.Index{Name: name, Columns: append(slices.Clone(homeColumns), subjectColumn), IsBuilding: true})
}

// redeclareKey applies the declaration, if any, of a constraint that has been renamed from oldName to newName.
func (b *tableBuilder) redeclareKey(oldName, newName string) error {
	keys := b.table.ForeignKeys
	index := slices.IndexFunc(keys, func(key catalog.ForeignKey) bool { return key.Name == newName })
	if index < 0 || !b.hasDeclaration(oldName) && !b.hasDeclaration(newName) {
		return nil
	}
	b.redeclaresSubject = b.hasDeclaration(newName)
	for i, key := range keys {
		// Such a key would count as a second declaration of the subject.
		if key.IgnoresName() && key.IsSubjectLink && b.redeclaresSubject && !b.ctx.IsBeforeVersion3 {
			keys[i].IsSubjectLink, keys[i].IsNotSubject = false, true
		}
	}
	for _, step := range []func() error{func() error { return b.classifyKey(&keys[index]) }, b.assignSubject, b.saveDrop, b.checkSubjects} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

package catalog

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// The end of a foreign key's name declares whether it names the table's data subject.
const (
	SubjectSuffix    = "_data_subject"
	NotSubjectSuffix = "_not" + SubjectSuffix
)

// UndeclaredKey is a foreign key that may name the data subject of personal columns, but that no erasure
// follows. The columns are those of Table, or of a table that an erasure of Table reaches.
type UndeclaredKey struct {
	Table *Table
	Name  string
}

// isUndeclared reports whether neither the definition of t nor the user says if key names its subject.
func (c *Catalog) isUndeclared(t *Table, key ForeignKey) bool {
	return !key.IsNotSubject && !key.NamesSubject() && !c.hasDefiniteSubject(t)
}

// hasDefiniteSubject reports whether t's links include a declared one, or lead to a table with personal
// columns. A key prefix that references any other table, such as one of cities, may only partition the rows.
func (c *Catalog) hasDefiniteSubject(t *Table) bool {
	return slices.ContainsFunc(t.ForeignKeys, func(key ForeignKey) bool {
		parent := c.tables[key.Parent]
		return key.NamesSubject() && (strings.HasSuffix(key.Name, SubjectSuffix) || parent.HasPersonalColumn() || c.hasDefiniteSubject(parent))
	})
}

// ErasesPersonalColumn reports whether an erasure of a row of t reaches a personal column.
func (c *Catalog) ErasesPersonalColumn(t *Table) bool {
	return slices.ContainsFunc(c.ListErasedTables(t), (*Table).HasPersonalColumn)
}

// ListUndeclaredKeys returns the keys through which an erasure of a row of subject may miss values.
func (c *Catalog) ListUndeclaredKeys(subject *Table) (keys []UndeclaredKey) {
	candidates := c.listDescendants(subject, func(child *Table, key ForeignKey) bool { return key.NamesSubject() || c.isUndeclared(child, key) })
	isReached := map[txn.RelationID]bool{}
	for _, t := range c.ListErasedTables(subject) {
		isReached[t.ID] = true
	}
	for _, t := range candidates {
		if isReached[t.ID] {
			continue
		}
		erased := c.ListErasedTables(t)
		if ContainsTable(erased, subject.ID) || !slices.ContainsFunc(erased, (*Table).HasPersonalColumn) {
			continue
		}
		for _, key := range t.ForeignKeys {
			// A table that belongs to t cannot hold t's subjects.
			if c.isUndeclared(t, key) && ContainsTable(candidates, key.Parent) && !ContainsTable(erased, key.Parent) {
				keys = append(keys, UndeclaredKey{t, key.Name})
			}
		}
	}
	return keys
}

// NewError returns the error that asks the user to declare k.
func (k UndeclaredKey) NewError(code sqlerr.Code) error {
	return sqlerr.New(code, `the data subject of table "%s" is ambiguous`, k.Table.Name).
		WithDetail(`Foreign key "%s" may name it, and domicile.erase does not follow an undeclared key.`, k.Name).
		WithHint(`End the key's name with "%s" if it names the subject, or else with "%s". ALTER TABLE ... RENAME CONSTRAINT declares an existing key.`,
			SubjectSuffix, NotSubjectSuffix)
}

// IgnoresName reports whether the name of k has a declaration that is not in effect, because program version 1 gave it.
func (k ForeignKey) IgnoresName() bool {
	return !k.IsNotSubject && (strings.HasSuffix(k.Name, NotSubjectSuffix) || strings.HasSuffix(k.Name, SubjectSuffix) && !k.NamesSubject())
}

// CheckDeclarationsApplied returns 55000 if the name of a key would change what an erasure of a row of subject reaches.
func (c *Catalog) CheckDeclarationsApplied(subject *Table) error {
	isFollowed := func(_ *Table, key ForeignKey) bool {
		return key.NamesSubject() || key.IgnoresName() && !strings.HasSuffix(key.Name, NotSubjectSuffix)
	}
	for _, parent := range c.listDescendants(subject, isFollowed) {
		for _, t := range c.children[parent.ID] {
			for _, key := range t.ForeignKeys {
				if key.Parent == parent.ID && key.IgnoresName() && (isFollowed(t, key) || slices.Contains(c.ListUndeclaredKeys(subject), UndeclaredKey{t, key.Name})) &&
					slices.ContainsFunc(c.listDescendants(t, isFollowed), (*Table).HasPersonalColumn) {
					return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `the data subject of table "%s" is ambiguous`, t.Name).
						WithDetail(`Foreign key "%s" got its name in a release in which that was no declaration.`, key.Name).
						WithHint("Rename the key to the same name with ALTER TABLE ... RENAME CONSTRAINT.")
				}
			}
		}
	}
	return nil
}

// ListBackupLinks returns the links from child that an erasure follows in a backup with the catalog c. It omits those that
// a name denies, since no DDL can apply that declaration there.
func (c *Catalog) ListBackupLinks(child *Table) []Link {
	declared := child.Clone()
	declared.ForeignKeys = slices.DeleteFunc(declared.ForeignKeys, func(key ForeignKey) bool { return strings.HasSuffix(key.Name, NotSubjectSuffix) })
	return c.appendLinks(nil, declared)
}

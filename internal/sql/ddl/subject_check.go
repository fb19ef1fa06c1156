package ddl

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// checkErasability refuses a statement that changed the catalog from before, if an erasure may now miss values.
func (e *execution) checkErasability(before *catalog.Catalog) error {
	if e.ctx.IsVersion1 {
		return checkVersion1SubjectsKept(before, e.Catalog)
	}
	if !e.redeclaresSubject {
		if err := checkSubjectsKept(before, e.Catalog); err != nil {
			return err
		}
	}
	return cmp.Or(checkKeysDeclared(before, e.Catalog), checkOwnerIndexesKept(e.Catalog))
}

// checkSubjectsKept requires that erasing a row of any remaining table reaches the personal columns that it did before.
func checkSubjectsKept(before, after *catalog.Catalog) error {
	for _, previous := range before.ListTables() {
		if len(before.ListChildren(previous.ID)) == 0 {
			continue
		}
		subject := after.GetTable(previous.ID)
		if subject == nil {
			continue
		}
		erased := after.ListErasedTables(subject)
		for _, reached := range before.ListErasedTables(previous) {
			if t := after.GetTable(reached.ID); t != nil && t.HasPersonalColumn() && !slices.Contains(erased, t) {
				return newLostSubjectError(t, subject).
					WithHint(`Add the replacing foreign key first, drop the personal columns, or rename the key so that it ends with "%s".`, catalog.NotSubjectSuffix)
			}
		}
	}
	return nil
}

// checkVersion1SubjectsKept is checkSubjectsKept of program version 1, which exempts a table that can be a subject itself.
func checkVersion1SubjectsKept(before, after *catalog.Catalog) error {
	for _, t := range after.ListTables() {
		previous := before.GetTable(t.ID)
		if previous == nil || previous.Subject == t.Subject || !t.HasPersonalColumn() || len(t.GetKeyColumns()) == 1 {
			continue
		}
		if subject := after.GetTable(previous.Subject); subject != nil && !slices.Contains(after.ListOwnedTables(subject), t) {
			return newLostSubjectError(t, subject).WithHint("Add the replacing foreign key first, or drop the personal columns.")
		}
	}
	return nil
}

func newLostSubjectError(t, subject *catalog.Table) *sqlerr.Error {
	return sqlerr.New(sqlerr.DependentObjectsStillExist, `the personal columns of table "%s" would lose their data subject "%s"`, t.Name, subject.Name).
		WithDetail(`domicile.erase on "%s" would no longer reach them.`, subject.Name)
}

// checkKeysDeclared refuses a new ambiguous key. Those that version 1 accepted stay, and block only erasures.
func checkKeysDeclared(before, after *catalog.Catalog) error {
	previous, current := listAmbiguousKeys(before), listAmbiguousKeys(after)
	// A rename changes the names of a key, but not the count.
	if len(current) <= len(previous) {
		return nil
	}
	index := slices.IndexFunc(current, func(key catalog.UndeclaredKey) bool {
		return !slices.ContainsFunc(previous, func(other catalog.UndeclaredKey) bool {
			return other.Table.Name == key.Table.Name && other.Name == key.Name
		})
	})
	return current[index].NewError(sqlerr.InvalidTableDefinition)
}

// listAmbiguousKeys returns the undeclared keys that lead to a table whose rows have personal values. A key
// to any other table, such as one of cities, needs a declaration only if the user erases a row of that table.
func listAmbiguousKeys(c *catalog.Catalog) (keys []catalog.UndeclaredKey) {
	for _, subject := range c.ListTables() {
		if len(c.ListChildren(subject.ID)) == 0 || !c.ErasesPersonalColumn(subject) {
			continue
		}
		for _, key := range c.ListUndeclaredKeys(subject) {
			if !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// checkOwnerIndexesKept requires the index through which an erasure follows each owner link.
func checkOwnerIndexesKept(c *catalog.Catalog) error {
	for _, t := range c.ListTables() {
		if owner, ownerColumn := c.FindOwner(t); owner != nil && t.FindIndexByLeadingColumn(ownerColumn) == nil {
			return sqlerr.New(sqlerr.DependentObjectsStillExist, `domicile.erase on "%s" needs an index on column "%s" of table "%s"`,
				owner.Name, t.Columns[ownerColumn].Name, t.Name).WithHint("Create the replacing index first.")
		}
	}
	return nil
}

// checkRegionColumns refuses personal columns beside a region column that looks like the home and is not.
func (b *tableBuilder) checkRegionColumns() error {
	t := b.table
	ordinals := t.ListMisleadingRegionColumns()
	if len(ordinals) == 0 || b.ctx.IsVersion1 {
		return nil
	}
	name := t.Columns[ordinals[0]].Name
	return sqlerr.New(sqlerr.InvalidTableDefinition, `table "%s" has personal columns, and its region column "%s" is not in the primary key`, t.Name, name).
		WithDetail(`Region "%s" would store the personal values of all rows.`, b.ctx.GetHomeName(t.Home)).
		WithHint(`Start the primary key with "%s", or give that column the type text.`, name)
}

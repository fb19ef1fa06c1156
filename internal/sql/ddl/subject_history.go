package ddl

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// recordHistory ends a statement that has changed the catalog from before.
func (e *execution) recordHistory(before *catalog.Catalog) error {
	if e.ctx.IsBeforeVersion3 {
		return nil
	} else if e.ctx.IsBeforeVersion4 {
		return e.recordVersion3History(before)
	}
	e.change.ReleaseIndexes(nil, e.ctx.Now)
	e.change.RecordHistory(e.Committed, before, e.ctx.Now, e.redeclaresSubject)
	e.change.RecordHolderSources(before, e.ctx.Now)
	return e.saveChange()
}

func (e *execution) recordVersion3History(before *catalog.Catalog) error {
	if err := e.checkBackedUpOwnersKept(before); err != nil {
		return err
	}
	if e.Catalog.ListRetainedIndexes() != nil {
		backups, err := catalog.ListBackups(e.ctx.Store)
		if err != nil {
			return err
		}
		e.change.ReleaseIndexes(backups, e.ctx.Now)
	}
	e.change.RecordHistory(e.Committed, before, e.ctx.Now, e.redeclaresSubject)
	return e.saveChange()
}

// checkBackedUpOwnersKept refuses a statement that discards the rows or the owner link of a table, if only those say whom
// the values in a backup belong to. If the backup has other owners for all rows, it retains the index of the link.
// So does a withdrawal, since the link may be declared again.
func (e *execution) checkBackedUpOwnersKept(before *catalog.Catalog) error {
	for _, previous := range before.ListTables() {
		owner, ownerColumn := before.FindOwner(previous)
		if owner == nil {
			continue
		}
		if current := e.Catalog.GetTable(previous.ID); current != nil && slices.ContainsFunc(current.ForeignKeys, catalog.ForeignKey.NamesSubject) {
			continue
		}
		backups, err := catalog.ListBackups(e.ctx.Store)
		if err != nil {
			return err
		}
		column := &previous.Columns[ownerColumn]
		var earlierBackupIDs []string
		for _, backup := range backups {
			lacksOwners := before.LacksOwnerColumn(backup, previous) || before.PrecedesOwnerLink(backup, previous) && !backup.IsFilled(previous, column)
			if lacksOwners && !e.redeclaresSubject {
				return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `personal values in backup "%s" would lose their data subject "%s"`, backup.Name, owner.Name).
					WithDetail(`The backup may lack the values of column "%s" of table "%s", which names their subjects.`, column.Name, previous.Name).
					WithHint("Take a new backup, and delete that one.")
			} else if before.PrecedesOwnerLink(backup, previous) {
				earlierBackupIDs = append(earlierBackupIDs, backup.ID)
			}
		}
		if earlierBackupIDs != nil {
			e.change.RetainOwnerIndex(before, previous, earlierBackupIDs, e.ctx.Now)
		}
	}
	return nil
}

// recordTruncations precedes the truncation of tables. It records those whose data subjects a backup may keep.
func (e *execution) recordTruncations(tables []*catalog.Table) error {
	if e.ctx.ProgramVersion != builtin.ProgramVersion3 {
		return nil
	}
	backups, err := catalog.ListBackups(e.ctx.Store)
	for _, t := range tables {
		if backups != nil && t.Subject == t.ID && e.Catalog.ErasesPersonalColumn(t) {
			e.change.RecordTruncation(t, e.ctx.Now)
		}
	}
	return err
}

package legacy

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// disputedRows holds the owned rows of a subject whose keys may name another subject's values in backups.
type disputedRows struct {
	// rewritten holds the rows that a write has replaced while their owner link was not declared.
	rewritten []MovedRow
	// reused holds the rows with a lost or deleted key, in the backups whose owners an erasure would override.
	reused  []reusedRow
	backups []catalog.BackupSummary
}

// reusedRow is a row whose key the backup with backupID has given to a row that was deleted, or lost in a restore.
type reusedRow struct {
	Partition
	backupID string
}

// resolveDisputedRows completes e by the rows of home whose owners differ from those in backups. holder is the caller's answer.
// retentions is a result of ListRetainedRows.
func (e *ErasureReach) resolveDisputedRows(c *eval.Context, backups []catalog.BackupSummary, home txn.Home, holder keyHolder, retentions map[Partition]Retention) error {
	disputed, err := findDisputedRows(c, backups, home, e.OwnedRows)
	if err == nil && holder != bothHolders {
		err = disputed.addDeletedRows(c, backups, home, e.OwnedRows, retentions)
	}
	if err != nil {
		return err
	}
	if holder == "" && disputed.backups != nil {
		if !c.IsDeferredCall {
			return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `rows that belong to subject_id of table "%s" may belong to another data subject in a backup`, e.name).
				WithDetail("The backups %q have rows with the same keys, which were deleted, truncated, lost in a restore, or rewritten while their subject key was withdrawn.", catalog.ListBackupNames(disputed.backups)).
				WithHint("Call domicile.erase_reused_key with the same arguments and '%s' if their values are this subject's, or else '%s'. Or delete the backups.", bothHolders, currentHolder)
		}
		e.addUndecidedBackups(disputed.backups)
	}
	e.reusedRows = disputed.reused
	if e.MovedRows, err = SelectMovedRows(c, home, e.OwnedRows); holder == bothHolders {
		e.MovedRows = append(e.MovedRows, disputed.rewritten...)
	}
	return err
}

// findDisputedRows searches owned, the rows of home that belong to a subject through owner links.
func findDisputedRows(c *eval.Context, backups []catalog.BackupSummary, home txn.Home, owned []Partition) (disputed disputedRows, err error) {
	if disputed.rewritten, err = SelectRewrittenRows(c, home, owned); err != nil {
		return disputed, err
	}
	for _, backup := range backups {
		if disputed.rewritten != nil && slices.ContainsFunc(c.Catalog.ListCachedTables(backup), func(t catalog.BackupTable) bool {
			return t.OwnerColumn != "" && slices.ContainsFunc(disputed.rewritten, func(r MovedRow) bool { return r.Table == t.TableIdentity && t.DeclaredAt <= r.DeclaredAt })
		}) {
			disputed.backups = append(disputed.backups, backup)
		}
	}
	if c.Catalog.HasKeyLosses() {
		err = disputed.addReusedRows(c, backups, home, owned)
	}
	return disputed, err
}

func (d *disputedRows) addReusedRows(c *eval.Context, backups []catalog.BackupSummary, home txn.Home, owned []Partition) error {
	overridden := map[*catalog.Table][]catalog.BackupSummary{nil: nil}
	for _, p := range owned {
		t := c.Catalog.FindTableByIdentity(p.Table)
		if _, isCached := overridden[t]; !isCached {
			overridden[t] = slices.DeleteFunc(slices.Clone(backups), func(b catalog.BackupSummary) bool { return !c.Catalog.PrecedesOwnerLink(b, t) })
		}
		if len(overridden[t]) == 0 {
			continue
		}
		keys, err := FindLostKeys(c, t.GetSummary(), append(txn.NewKey(home, t.ID), p.Value...))
		if err != nil {
			return err
		}
		for _, key := range keys {
			for _, backup := range catalog.SelectBackups(overridden[t], key.BackupTimes) {
				d.reused, d.backups = append(d.reused, reusedRow{p, backup.ID}), append(d.backups, backup)
			}
		}
	}
	return nil
}

// addDeletedRows adds those of owned whose key a backup may have for a deleted or truncated row whose owner it does not name.
// It also adds, without a question, the backups that follow the last state in which a row was the subject's.
func (d *disputedRows) addDeletedRows(c *eval.Context, backups []catalog.BackupSummary, home txn.Home, owned []Partition, retentions map[Partition]Retention) error {
	ownerless := map[catalog.TableIdentity][]catalog.BackupSummary{}
	for _, p := range owned {
		if _, isCached := ownerless[p.Table]; !isCached {
			ownerless[p.Table] = selectOwnerlessBackups(c.Catalog, backups, p.Table)
		}
		if len(ownerless[p.Table]) == 0 {
			continue
		}
		releases, err := ListReleasesBeforeOwner(c, home, p, retentions[p].First)
		if err != nil {
			return err
		}
		for _, backup := range selectEarlierBackups(c.Catalog, ownerless[p.Table], releases...) {
			d.reused, d.backups = append(d.reused, reusedRow{p, backup.ID}), append(d.backups, backup)
		}
		laterBackups, err := SelectBackupsAfterOwner(c, ownerless[p.Table], home, p, retentions[p])
		if err != nil {
			return err
		}
		for _, backup := range laterBackups {
			d.reused = append(d.reused, reusedRow{p, backup.ID})
		}
	}
	return nil
}

// selectOwnerlessBackups returns those of backups that may name no owner of a row of the table with identity, which may be dropped.
func selectOwnerlessBackups(c *catalog.Catalog, backups []catalog.BackupSummary, identity catalog.TableIdentity) []catalog.BackupSummary {
	if last, _ := c.FindLastSummary(catalog.TableSummary{TableIdentity: identity}); last.KeyKind == value.UUID {
		return nil
	}
	if t := c.FindTableByIdentity(identity); t != nil {
		if owner, ownerColumn := c.FindOwner(t); owner != nil {
			return slices.DeleteFunc(slices.Clone(backups), func(b catalog.BackupSummary) bool {
				return (t.Columns[ownerColumn].IsNotNull && b.IsInherited || b.IsFilled(t, &t.Columns[ownerColumn])) && !c.PrecedesOwnerLink(b, t)
			})
		}
	}
	if c.ListEndedOwnerLinks(identity) == nil {
		return nil
	}
	return backups
}

// ListOwnedRows returns those of OwnedRows that count in the backup with backupID and the catalog c.
func (e ErasureReach) ListOwnedRows(backupID string, c *catalog.Catalog) []Partition {
	isSpared := map[Partition]bool{}
	for _, reused := range e.reusedRows {
		if reused.backupID == backupID && e.holder != bothHolders {
			isSpared[reused.Partition] = true
		}
	}
	// A table that has lost all its links before the backup has subjects of its own there.
	isLinked := map[catalog.TableIdentity]bool{}
	for _, link := range e.links {
		isLinked[link.Child] = isLinked[link.Child] || !slices.ContainsFunc(c.ListEndedOwnerLinks(link.Child), func(event catalog.HistoryEvent) bool {
			return event.Time == link.removedAt && c.FindTableByIdentity(link.Child) != nil
		})
	}
	return slices.DeleteFunc(slices.Clone(e.OwnedRows), func(p Partition) bool {
		hasLink, isKnown := isLinked[p.Table]
		return isSpared[p] || isKnown && !hasLink
	})
}

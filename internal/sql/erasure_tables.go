package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Two tables that have had one name may hold the same subjects, as after a swap, or unrelated ones. If a backup has such a
// table and the cluster cannot tell which, the caller of the erasure must.

// resolveReach returns the reach of an erasure of id in named, the tables that name stands for, without its rows.
func resolveReach(c *eval.Context, name string, named []catalog.TableSummary, home txn.Home, id value.Value, holder keyHolder) (ErasureReach, error) {
	subject := c.Catalog.FindTableByIdentity(named[0].TableIdentity)
	named = slices.Clip(slices.Concat(named, c.Catalog.ListDroppedTables(name)))
	candidates, renamed := c.Catalog.AppendPredecessors(named, nil), c.Catalog.ListRenamedTables(name)
	displaced := c.Catalog.ListDisplacedTables(named[0])
	var backups []catalog.BackupSummary
	if len(candidates) > len(named) || renamed != nil || displaced != nil {
		var err error
		if backups, err = catalog.ListBackups(c.Store); err != nil {
			return ErasureReach{}, err
		}
	}
	// The last name of a dropped table may have been a temporary one.
	tables := c.Catalog.AppendPredecessors(named, func(t catalog.TableSummary) bool {
		return c.Catalog.WasRenamed(t) && findBackupWithTable(c.Catalog, backups, t.TableIdentity, t.Name) == ""
	})
	ambiguous := slices.DeleteFunc(slices.Clone(candidates), func(t catalog.TableSummary) bool { return slices.Contains(tables, t) })
	for _, t := range displaced {
		isCandidate := slices.ContainsFunc(candidates, func(other catalog.TableSummary) bool { return other.TableIdentity == t.TableIdentity })
		// ErasureReach.ListRoots selects the table that has name in a backup.
		if !isCandidate && t.Name != name && findBackupWithTable(c.Catalog, backups, t.TableIdentity, t.Name) != "" {
			ambiguous = append(ambiguous, t)
		}
	}
	var spared []catalog.TableIdentity
	for _, identity := range renamed {
		t := c.Catalog.FindTableByIdentity(identity)
		if subject != nil && catalog.ContainsTable(c.Catalog.ListOwnedTables(t), subject.ID) {
			// The key prefix of subject references t, so both have the same data subjects.
			continue
		}
		spared = append(spared, identity)
		key, exists := convertErasedID(id, t.GetSummary())
		if !exists || findBackupWithTable(c.Catalog, backups, identity, name) == "" {
			continue
		}
		// A subject that keeps its values in the cluster keeps them in the backups.
		if hasValues, err := table.HasPersonalValues(c, t, home, key); err != nil {
			return ErasureReach{}, err
		} else if !hasValues {
			ambiguous = append(ambiguous, t.GetSummary())
		}
	}
	for _, t := range ambiguous {
		if holder == bothHolders {
			tables = append(tables, t)
		} else if backup := findBackupWithTable(c.Catalog, backups, t.TableIdentity, ""); backup != "" && holder == "" && (t.Kind != catalog.HomedInRegion || t.Home == home) {
			return ErasureReach{}, newSharedNameError(name, t.Name, backup)
		}
	}
	reach := newErasureReach(c.Catalog, name, tables, id)
	reach.holder, reach.renamedTables = holder, spared
	return reach, nil
}

// findBackupWithTable returns the name of a backup that has the table with identity, or "". Unless tableName is "", the
// table must have that name there.
func findBackupWithTable(c *catalog.Catalog, backups []catalog.BackupSummary, identity catalog.TableIdentity, tableName string) string {
	for _, backup := range backups {
		for _, t := range c.ListCachedTables(backup) {
			if t.TableIdentity == identity && (tableName == "" || t.Name == tableName) {
				return backup.Name
			}
		}
	}
	return ""
}

func newSharedNameError(name, otherName, backupName string) error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `subject_id of table "%s" may also name a data subject of table "%s" in backup "%s"`, name, otherName, backupName).
		WithDetail("The two tables have had the same name.").
		WithHint("Call domicile.erase_reused_key with the same arguments and '%s' if they have the same subjects, or else '%s'. Or delete the backup.", bothHolders, currentHolder)
}

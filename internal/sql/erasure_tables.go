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
// table and the cluster cannot tell which, the caller of the erasure must. A deferred call has no caller to ask, so it erases
// everything else, and gets no purged_at while those backups are undecided.

// resolveReach returns the reach of an erasure of id in named, the tables that name stands for, without its rows.
func resolveReach(c *eval.Context, name string, named []catalog.TableSummary, home txn.Home, id value.Value, holder keyHolder) (ErasureReach, error) {
	subject := c.Catalog.FindTableByIdentity(named[0].TableIdentity)
	tables := c.Catalog.AppendPredecessors(slices.Concat(named, c.Catalog.ListDroppedTables(name)), func(catalog.TableSummary) bool { return true })
	nameHolders := c.Catalog.ListEarlierNameHolders(name, tables)
	candidates := slices.Clone(nameHolders)
	var spared []catalog.TableIdentity
	for _, identity := range c.Catalog.ListRenamedTables(name) {
		t := c.Catalog.FindTableByIdentity(identity)
		// If the key prefix of subject references t, both have the same data subjects.
		if subject == nil || !catalog.ContainsTable(c.Catalog.ListOwnedTables(t), subject.ID) {
			if spared = append(spared, identity); !slices.Contains(candidates, t.GetSummary()) {
				candidates = append(candidates, t.GetSummary())
			}
		}
	}
	var backups []catalog.BackupSummary
	if len(candidates) > 0 {
		var err error
		if backups, err = catalog.ListBackups(c.Store); err != nil {
			return ErasureReach{}, err
		}
	}
	var undecidedTables, undecidedBackups []string
	for _, t := range candidates {
		live := c.Catalog.FindTableByIdentity(t.TableIdentity)
		backupNames := listBackupsWithTable(c.Catalog, backups, t, named[0], func(backedUpName string) bool {
			if backedUpName == name {
				// ErasureReach.ListRoots selects any other table of this name.
				return slices.Contains(spared, t.TableIdentity)
			}
			// Every future backup has a live table under its present name, so that ambiguity would never end.
			return slices.Contains(nameHolders, t) && (live == nil || backedUpName != t.Name)
		})
		key, exists := convertErasedID(id, t)
		if !exists || backupNames == nil || t.Kind == catalog.HomedInRegion && t.Home != home {
			continue
		}
		if live != nil {
			// A subject that keeps its values in the cluster keeps them in the backups.
			if hasValues, err := table.HasPersonalValues(c, live, home, key); err != nil {
				return ErasureReach{}, err
			} else if hasValues {
				continue
			}
		}
		switch holder {
		case bothHolders:
			tables = append(tables, t)
		case "":
			undecidedTables, undecidedBackups = append(undecidedTables, t.Name), append(undecidedBackups, backupNames...)
		}
	}
	slices.Sort(undecidedBackups)
	if undecidedBackups = slices.Compact(undecidedBackups); undecidedBackups != nil && !c.IsDeferredCall {
		return ErasureReach{}, newSharedNameError(name, undecidedTables, undecidedBackups)
	}
	reach := newErasureReach(c.Catalog, name, tables, id)
	reach.holder, reach.renamedTables, reach.undecidedBackups = holder, spared, undecidedBackups
	return reach, nil
}

// listBackupsWithTable returns the names of the backups that may have t under a name that isSelected accepts.
//
// A summary from before program version 3 has no identities until a node rewrites it. Any of its tables may be t if
// it lacks the name of t, and t is older than subject, which may then have replaced it.
func listBackupsWithTable(c *catalog.Catalog, backups []catalog.BackupSummary, t, subject catalog.TableSummary, isSelected func(string) bool) (names []string) {
	for _, backup := range backups {
		tables := c.ListCachedTables(backup)
		matchesAnyTable := backup.StartedAt == 0 && t.OriginalID < subject.OriginalID &&
			!slices.ContainsFunc(tables, func(found catalog.BackupTable) bool { return found.Name == t.Name })
		if slices.ContainsFunc(tables, func(found catalog.BackupTable) bool {
			return (matchesAnyTable || found.TableIdentity == t.TableIdentity || backup.StartedAt == 0 && found.Name == t.Name) && isSelected(found.Name)
		}) {
			names = append(names, backup.Name)
		}
	}
	return names
}

func newSharedNameError(name string, otherNames, backupNames []string) error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `subject_id of table "%s" may also name a data subject of the tables %q in the backups %q`, name, otherNames, backupNames).
		WithDetail("The tables have had the same name.").
		WithHint("Call domicile.erase_reused_key with the same arguments and '%s' if all have the same subjects, or else '%s'. Or delete the backups.", bothHolders, currentHolder)
}

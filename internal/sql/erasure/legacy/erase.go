package legacy

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// EraseSubject implements domicile.erase.
func EraseSubject(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return value.Null, eraseKeyHolder(c, arguments, "", nil)
}

func eraseKeyHolder(c *eval.Context, arguments []value.Value, holder keyHolder, listedBackupIDs []string) error {
	schema, name, err := erasure.SplitTableName(arguments[0])
	if err != nil {
		return err
	}
	homeName, id := arguments[1], arguments[2]
	if c.IsBeforeVersion3 {
		return eraseBeforeVersion3(c, schema, name, homeName, id)
	}
	pending := newErasure(catalog.FormatName(schema, name), "")
	named, home, key, err := erasure.ResolveNamedTable(c, schema, name, homeName, id)
	if err != nil {
		return err
	}
	reach, err := eraseLiveRows(c, pending.SubjectTable, named, home, key, holder)
	if err != nil {
		return err
	}
	pending.AcknowledgedAt, pending.SubjectID = c.Now, id.FormatText(time.UTC)
	reach.listedBackupIDs = listedBackupIDs
	if holder != "" || c.IsDeferredCall {
		if err := reach.mergeEarlierCall(c, pending.BuildKey(home, erasure.PendingRelation), holder != ""); err != nil {
			return err
		}
	}
	pending.reach = reach.encode()
	return pending.putPendingRow(c, homeName, id)
}

// eraseLiveRows erases the subject of id in named, which the caller has given as name. It returns what backups must lose.
func eraseLiveRows(c *eval.Context, name string, named catalog.TableSummary, home txn.Home, id value.Value, holder keyHolder) (ErasureReach, error) {
	backups, err := catalog.ListBackups(c.Store)
	if err != nil {
		return ErasureReach{}, err
	}
	tables := classifyTables(c.Catalog, backups, name, named, home, id)
	erased := tables.certain
	if holder == bothHolders {
		erased = append(erased, tables.ambiguous...)
	}
	reach := newErasureReach(c.Catalog, name, erased, id)
	for _, t := range tables.ambiguous {
		reach.sparedTables = append(reach.sparedTables, t.TableIdentity)
	}
	tables.classifyChildren(c.Catalog, backups)
	if reach.addLinks(tables.certainLinks); holder == bothHolders {
		reach.addLinks(tables.ambiguousLinks)
	}
	reach.holder = holder
	lostKeys, isKeyReused, err := reach.resolveLostKeys(c, tables, home)
	if err != nil {
		return reach, err
	}
	if reach.keyLosses != nil {
		reach.comparedTimes = c.Catalog.ListComparedTimes(backups)
	}
	reuse, err := findKeyReuse(c, backups, tables.certain, home, id)
	if err != nil {
		return reach, err
	}
	formerHolderRows, err := reuse.listFormerHolderRows(c, home, reach.roots)
	if reach.releases, reach.isLastHolderUnknown = reuse.releases, reuse.isLastHolderUnknown; err != nil {
		return reach, err
	}
	lostBackups := catalog.SelectBackups(backups, reach.formerBackupTimes)
	isUnresolved := reuse.isLastHolderUnknown && (holder == formerHolder || holder != bothHolders && !c.IsDeferredCall)
	if holder == formerHolder && !isUnresolved {
		isUnresolved, err = reuse.hasSeveralFormerHolders(c, lostBackups, tables.ambiguous != nil)
		for i := 0; i < len(lostKeys) && !isUnresolved && err == nil; i++ {
			isUnresolved, err = lostKeys[i].HasSeveralHolders(c, backups)
		}
		if err != nil {
			return reach, err
		}
	}
	switch {
	case (holder == listedHolder || holder == formerHolder) && reach.formerBackupTimes == nil && reach.releases == nil:
		return reach, newMissingHolderError(c.Catalog, tables)
	case holder == listedHolder:
		reach.OwnedRows = formerHolderRows
		return reach, nil
	case isUnresolved:
		return reach, newUnknownHolderError(name, append(lostBackups, reuse.backups...))
	case holder == formerHolder:
		reach.OwnedRows = formerHolderRows
		return reach, reuse.markErased(c, backups, named, home, id, holder)
	}
	var formerBackups []catalog.BackupSummary
	if holder == "" && (isKeyReused || reuse.releases != nil) || holder == currentHolder && reuse.isLastHolderUnknown {
		reach.holder, formerBackups = currentHolder, append(lostBackups, reuse.backups...)
	}
	if formerBackups != nil || holder == "" && tables.ambiguousBackups != nil || holder == bothHolders && (tables.hasUnknownTable || tables.hasUnmatchedChild) {
		if !c.IsDeferredCall {
			return reach, newAmbiguityError(c.Catalog, name, tables, formerBackups)
		}
		reach.addUndecidedBackups(append(formerBackups, tables.ambiguousBackups...))
	}
	for _, t := range erased {
		rows, err := eraseTable(c, t, home, id)
		if err != nil {
			return reach, err
		}
		reach.OwnedRows = append(reach.OwnedRows, rows...)
	}
	retainedRows, retentions, err := ListRetainedRows(c, home, slices.Concat(reach.roots, reach.OwnedRows), 0)
	if reach.OwnedRows = append(reach.OwnedRows, retainedRows...); err != nil {
		return reach, err
	}
	if reach.holder == currentHolder {
		reach.OwnedRows = mergeLists(formerHolderRows, reach.OwnedRows)[len(formerHolderRows):]
	} else if holder == bothHolders {
		err = reach.eraseRenamedChildren(c, tables.ambiguousLinks, home)
	}
	if err == nil {
		err = reach.resolveDisputedRows(c, backups, home, holder, retentions)
	}
	if err != nil {
		return reach, err
	}
	return reach, reuse.markErased(c, backups, named, home, id, reach.holder)
}

// eraseTable is table.Erase if the cluster has t. Otherwise it returns the rows that had left the subject in t.
func eraseTable(c *eval.Context, t catalog.TableSummary, home txn.Home, id value.Value) ([]Partition, error) {
	key, isKey := erasure.ConvertKey(id, t)
	if live := c.Catalog.FindTableByIdentity(t.TableIdentity); live != nil {
		return eraseAndListOwnedRows(c, live, value.NewText(c.GetHomeName(home)), key)
	} else if _, isDropped := c.Catalog.FindDroppedTable(t.TableIdentity); !isDropped || !isKey {
		return nil, nil
	}
	return ListFormerRows(c, home, Partition{Table: t.TableIdentity, Value: string(key.AppendKey(nil))}, 0)
}

// putPendingRow lists an erasure that has succeeded. Home world holds no personal value and has no gateway.
func (e Erasure) putPendingRow(c *eval.Context, homeName, id value.Value) error {
	home, exists := c.LookupHome(homeName.GetText())
	if !exists {
		return sqlerr.New(sqlerr.InvalidParameterValue, `subject_home "%s" is not a region`, homeName)
	} else if home == c.GetWorld() {
		return nil
	}
	e.AcknowledgedAt, e.SubjectID = c.Now, id.FormatText(time.UTC)
	return e.putRow(c, home, erasure.PendingRelation)
}

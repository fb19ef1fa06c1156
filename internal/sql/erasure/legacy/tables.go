package legacy

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Two tables have the same data subjects if a statement has said so: one was dropped under the name of the other (but see isRenamedSuccessor), one
// referenced the other by its key prefix until that was dropped, or the caller of the erasure passes bothHolders. Any other
// shared name is evidence of neither answer, so it makes the erasure ambiguous.

// erasedTables classifies the tables that may hold the subject of an erasure.
type erasedTables struct {
	// certain starts with the named table.
	certain []catalog.TableSummary
	// ambiguous holds the tables that the named one may have replaced since one of ambiguousBackups. Each has its last name.
	ambiguous        []catalog.TableSummary
	ambiguousBackups []catalog.BackupSummary
	// The links lead from a replaced table to its successor, which belongs to the subject. ambiguousChildren holds those of the second list.
	certainLinks, ambiguousLinks []catalog.DroppedLink
	ambiguousChildren            []catalog.TableSummary
	// hasUnknownTable means that one of ambiguousBackups has a table that its summary does not identify yet.
	hasUnknownTable bool
	// hasUnmatchedChild means that ambiguousLinks lacks one of ambiguousChildren, whose rows the successor's key does not select.
	hasUnmatchedChild bool
}

// classifyTables returns the tables of an erasure of id in named, which the caller has given as name.
func classifyTables(c *catalog.Catalog, backups []catalog.BackupSummary, name string, named catalog.TableSummary, home txn.Home, id value.Value) erasedTables {
	type candidate struct {
		catalog.TableSummary
		backup catalog.BackupSummary
	}
	var candidates []candidate
	tables, predecessors := erasedTables{certain: []catalog.TableSummary{named}}, c.FindPossiblePredecessors(named)
	for _, backup := range backups {
		if backup.StartedAt == 0 && slices.ContainsFunc(c.ListCachedTables(backup), func(t catalog.BackupTable) bool { return !c.IsNameKnown(t.Name) }) {
			tables.hasUnknownTable, tables.ambiguousBackups = true, append(tables.ambiguousBackups, backup)
		}
		for _, backedUp := range listReplaceableTables(c, backup, name, named, predecessors) {
			last, isLive := c.FindLastSummary(backedUp)
			switch _, isKey := erasure.ConvertKey(id, last); {
			case !isKey || last.Kind == catalog.HomedInRegion && last.Home != home:
			case isLive && backedUp.Name == last.Name:
				// The cluster keeps this table beside the named one, and so does a restore.
			case isDroppedUnderName(c, backup, backedUp, name, named) && !isRenamedSuccessor(c, backup, backedUp, named):
				tables.certain = catalog.AppendNewSummary(tables.certain, last)
			default:
				candidates = append(candidates, candidate{last, backup})
			}
		}
	}
	tables.certain = c.AppendPredecessors(tables.certain)
	for _, t := range candidates {
		if !catalog.ContainsSummary(tables.certain, t.TableIdentity) {
			tables.ambiguous, tables.ambiguousBackups = catalog.AppendNewSummary(tables.ambiguous, t.TableSummary), append(tables.ambiguousBackups, t.backup)
		}
	}
	return tables
}

// isDroppedUnderName reports whether t, a table of backup, had name there and at its drop. If c lacks that drop, it assumes
// so unless backup shows that t came after named.
func isDroppedUnderName(c *catalog.Catalog, backup catalog.BackupSummary, t catalog.TableSummary, name string, named catalog.TableSummary) bool {
	if t.Name != name || c.FindTableByIdentity(t.TableIdentity) != nil {
		return false
	} else if dropped, exists := c.FindDroppedTable(t.TableIdentity); exists {
		return dropped.Name == name
	}
	predecessors := c.FindPossiblePredecessors(named)
	return !slices.ContainsFunc(c.ListCachedTables(backup), func(other catalog.BackupTable) bool {
		return predecessors[other.TableIdentity] || other.TableIdentity == t.TableIdentity && hasPredecessor(other, predecessors)
	})
}

// isRenamedSuccessor reports whether named was created after backup, and a rename has given it the name of t, a dropped table of backup.
// Unlike those of a table that is created under that name, its keys do not count as reused.
func isRenamedSuccessor(c *catalog.Catalog, backup catalog.BackupSummary, t, named catalog.TableSummary) bool {
	_, isDropped := c.FindDroppedTable(t.TableIdentity)
	return isDropped && t.TableIdentity != named.TableIdentity && c.ListEventTimes(catalog.TableRenamed, named.TableIdentity) != nil &&
		!slices.ContainsFunc(c.ListCachedTables(backup), func(other catalog.BackupTable) bool { return other.TableIdentity == named.TableIdentity })
}

func hasPredecessor(t catalog.BackupTable, predecessors map[catalog.TableIdentity]bool) bool {
	return slices.ContainsFunc(t.Predecessors, func(identity catalog.TableIdentity) bool { return predecessors[identity] })
}

// listReplaceableTables returns the tables of backup that named may have replaced, or that may have replaced it in an
// earlier cluster, with their names in backup.
func listReplaceableTables(c *catalog.Catalog, backup catalog.BackupSummary, name string, named catalog.TableSummary, predecessors map[catalog.TableIdentity]bool) (tables []catalog.TableSummary) {
	backedUp := c.ListCachedTables(backup)
	if backup.StartedAt == 0 {
		return listUnidentifiedTables(c, backedUp, name, named, predecessors)
	}
	for _, t := range backedUp {
		if predecessors[t.TableIdentity] || t.Name == name || backup.IsInherited && hasPredecessor(t, predecessors) ||
			c.MayBeReplacedBeforeHistory(backedUp, t, predecessors) {
			tables = append(tables, t.TableSummary)
		}
	}
	// A table that is newer than the backup may have owned rows of it.
	isBackedUp := func(identity catalog.TableIdentity) bool {
		return slices.ContainsFunc(backedUp, func(t catalog.BackupTable) bool { return t.TableIdentity == identity })
	}
	for _, t := range c.ListDroppedTablesIn(predecessors) {
		if !isBackedUp(t.TableIdentity) && slices.ContainsFunc(listLinksTo(c, []Partition{{Table: t.TableIdentity}}), func(link reachedLink) bool {
			return link.removedAt >= backup.StartedAt && isBackedUp(link.Child)
		}) {
			tables = append(tables, t)
		}
	}
	return tables
}

// listUnidentifiedTables is listReplaceableTables for a summary without identities, which a node has yet to rewrite. The
// backup may have under name each predecessor, and each older table whose present name it lacks.
func listUnidentifiedTables(c *catalog.Catalog, backedUp []catalog.BackupTable, name string, named catalog.TableSummary, predecessors map[catalog.TableIdentity]bool) (tables []catalog.TableSummary) {
	for _, live := range c.ListTables() {
		t := live.GetSummary()
		if (predecessors[t.TableIdentity] || backedUp != nil && t.OriginalID < named.OriginalID) &&
			!slices.ContainsFunc(backedUp, func(other catalog.BackupTable) bool { return other.Name == t.Name }) {
			tables = append(tables, t)
		}
	}
	tables = append(tables, c.ListDroppedTablesIn(predecessors)...)
	for i := range tables {
		tables[i].Name = name
	}
	return tables
}

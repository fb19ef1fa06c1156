package legacy

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// classifyChildren adds the tables that the descendants of the listed ones may have replaced. It omits those that have
// or had a link of their own.
func (tables *erasedTables) classifyChildren(c *catalog.Catalog, backups []catalog.BackupSummary) {
	roots := slices.Concat(tables.certain, tables.ambiguous)
	var partitions []Partition
	for _, t := range roots {
		partitions = append(partitions, Partition{Table: t.TableIdentity})
	}
	links := listLinksTo(c, partitions)
	for _, backup := range backups {
		var unlinked []catalog.TableSummary
		for _, t := range c.ListCachedTables(backup) {
			if !t.HasSubjects || catalog.ContainsSummary(roots, t.TableIdentity) || slices.ContainsFunc(links, func(link reachedLink) bool { return link.Child == t.TableIdentity }) {
				continue
			}
			if last, isLive := c.FindLastSummary(t.TableSummary); !isLive || last.Name != t.Name {
				unlinked = append(unlinked, t.TableSummary)
			}
		}
		for i := 0; i < len(links) && unlinked != nil; i++ {
			child, _ := c.FindLastSummary(catalog.TableSummary{TableIdentity: links[i].Child})
			for _, backedUp := range listReplaceableTables(c, backup, child.Name, child, c.FindPossiblePredecessors(child)) {
				last, _ := c.FindLastSummary(backedUp)
				link := catalog.DroppedLink{Child: last.TableIdentity, Parent: child.TableIdentity, OwnerField: -1}
				switch {
				case !catalog.ContainsSummary(unlinked, last.TableIdentity):
				case last.KeyColumn == child.KeyColumn && isDroppedUnderName(c, backup, backedUp, child.Name, child):
					tables.certainLinks = mergeLists(tables.certainLinks, []catalog.DroppedLink{link})
				default:
					var isMatched bool
					if link.OwnerField, isMatched = findSuccessorKeyField(c, backup, last, child); isMatched {
						tables.ambiguousLinks = mergeLists(tables.ambiguousLinks, []catalog.DroppedLink{link})
					} else {
						tables.hasUnmatchedChild = true
					}
					tables.ambiguousChildren, tables.ambiguousBackups = catalog.AppendNewSummary(tables.ambiguousChildren, last), append(tables.ambiguousBackups, backup)
				}
			}
		}
	}
}

// findSuccessorKeyField returns the field of replaced, a table of backup, that has the partition value of successor, or -1 for its
// own partition column. It returns false if there is none, or if the cluster would have to search replaced by another column.
func findSuccessorKeyField(c *catalog.Catalog, backup catalog.BackupSummary, replaced, successor catalog.TableSummary) (int, bool) {
	if replaced.KeyColumn == successor.KeyColumn {
		return -1, true
	}
	for _, t := range c.ListCachedTables(backup) {
		if field, exists := t.SharedFields[successor.KeyColumn]; exists && t.TableIdentity == replaced.TableIdentity {
			return field, c.FindTableByIdentity(replaced.TableIdentity) == nil
		}
	}
	// The key was renamed if neither table has the other's key column.
	live, liveReplaced := c.FindTableByIdentity(successor.TableIdentity), c.FindTableByIdentity(replaced.TableIdentity)
	return -1, live != nil && live.FindColumn(replaced.KeyColumn) < 0 && (liveReplaced == nil || liveReplaced.FindColumn(successor.KeyColumn) < 0)
}

// eraseRenamedChildren erases in each live child of links the partitions of home that e has erased in its successor.
func (e *ErasureReach) eraseRenamedChildren(c *eval.Context, links []catalog.DroppedLink, home txn.Home) error {
	for _, link := range links {
		renamed, successor := c.Catalog.FindTableByIdentity(link.Child), c.Catalog.FindTableByIdentity(link.Parent)
		if renamed == nil || successor == nil {
			continue
		}
		for _, p := range slices.Concat(e.roots, e.OwnedRows) {
			if t := c.Catalog.FindTableByIdentity(p.Table); t == nil || !catalog.ContainsTable(c.Catalog.ListOwnedTables(t), successor.ID) {
				continue
			}
			rows, err := erasePartition(c, renamed, home, p.Value)
			if err != nil {
				return err
			}
			e.OwnedRows = append(e.OwnedRows, rows...)
		}
	}
	return nil
}

package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/table"
)

// classifyChildren adds the tables that the descendants of the listed ones may have replaced. It omits those that have
// or had a link of their own.
func (tables *erasedTables) classifyChildren(c *catalog.Catalog, backups []catalog.BackupSummary) {
	roots := slices.Concat(tables.certain, tables.ambiguous)
	var partitions []table.Partition
	for _, t := range roots {
		partitions = append(partitions, table.Partition{Table: t.TableIdentity})
	}
	links := listLinksTo(c, partitions)
	for _, backup := range backups {
		var unlinked []catalog.TableSummary
		for _, t := range c.ListCachedTables(backup) {
			if !t.HasSubjects || containsTable(roots, t.TableIdentity) || slices.ContainsFunc(links, func(link reachedLink) bool { return link.Child == t.TableIdentity }) {
				continue
			}
			if last, isLive := findLastSummary(c, t.TableSummary); !isLive || last.Name != t.Name {
				unlinked = append(unlinked, t.TableSummary)
			}
		}
		for i := 0; i < len(links) && unlinked != nil; i++ {
			child, _ := findLastSummary(c, catalog.TableSummary{TableIdentity: links[i].Child})
			for _, backedUp := range listReplaceableTables(c, backup, child.Name, child, c.FindPossiblePredecessors(child)) {
				last, _ := findLastSummary(c, backedUp)
				link := catalog.DroppedLink{Child: last.TableIdentity, Parent: child.TableIdentity, OwnerField: -1}
				switch {
				case !containsTable(unlinked, last.TableIdentity):
				case last.KeyColumn == child.KeyColumn && isDroppedUnderName(c, backup, backedUp, child.Name, child):
					tables.certainLinks = mergeLists(tables.certainLinks, []catalog.DroppedLink{link})
				default:
					tables.ambiguousLinks = mergeLists(tables.ambiguousLinks, []catalog.DroppedLink{link})
					tables.ambiguousChildren, tables.ambiguousBackups = appendNewTable(tables.ambiguousChildren, last), append(tables.ambiguousBackups, backup)
				}
			}
		}
	}
}

package backup

import (
	"bytes"
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// linkGraph holds the links that lead from the rows of one backup to their subjects.
type linkGraph struct {
	catalog *catalog.Catalog
	// ownLinks holds the links of catalog, and addedLinks those of later catalogs. Both are keyed by catalog.Link.Child.
	ownLinks, addedLinks map[txn.RelationID][]catalog.Link
	// absentIDs gives an unused ID to each table that getRelation has seen and the backup lacks.
	absentIDs map[catalog.TableIdentity]txn.RelationID
	// recordsHolders caches catalog.Catalog.RecordsHolders.
	recordsHolders map[txn.RelationID]bool
}

func newLinkGraph(c *catalog.Catalog) linkGraph {
	g := linkGraph{c, map[txn.RelationID][]catalog.Link{}, map[txn.RelationID][]catalog.Link{}, map[catalog.TableIdentity]txn.RelationID{}, map[txn.RelationID]bool{}}
	for _, t := range c.ListTables() {
		g.ownLinks[t.ID], g.recordsHolders[t.ID] = c.ListBackupLinks(t), c.RecordsHolders(t)
	}
	return g
}

func (g linkGraph) getRelation(identity catalog.TableIdentity) txn.RelationID {
	if t := g.catalog.FindTableByIdentity(identity); t != nil {
		return t.ID
	}
	if g.absentIDs[identity] == 0 {
		g.absentIDs[identity] = math.MaxUint32 - txn.RelationID(len(g.absentIDs))
	}
	return g.absentIDs[identity]
}

func (g linkGraph) listLinks(child txn.RelationID) []catalog.Link {
	return append(slices.Clip(g.ownLinks[child]), g.addedLinks[child]...)
}

func isOwnerLink(link catalog.Link) bool { return link.OwnerField >= 0 }

// followLinks is catalog.Catalog.ListSubjectKeys with the links of g.
func (g linkGraph) followLinks(key txn.Key, getRow func(txn.Key) (row.Row, error)) ([]txn.Key, error) {
	return g.catalog.FollowLinks(key, getRow, g.listLinks)
}

// followSubjectLinks returns the results of followLinks that have the partition value of key by definition.
func (g linkGraph) followSubjectLinks(key txn.Key) []txn.Key {
	// Only owner links read rows, and so can fail.
	keys, _ := g.catalog.FollowLinks(key, nil, func(child txn.RelationID) []catalog.Link {
		return slices.DeleteFunc(slices.Clone(g.listLinks(child)), isOwnerLink)
	})
	return keys
}

// prependRow returns a function that answers for the key of found without calling getRow.
func prependRow(found *archive.Row, getRow func(txn.Key) (row.Row, error)) func(txn.Key) (row.Row, error) {
	return func(key txn.Key) (row.Row, error) {
		if bytes.Equal(key, found.Key) {
			return found.Row, nil
		}
		return getRow(key)
	}
}

// hasPersonalValues reports whether found, a row of a backup of region, refers to values that a restore needs. A table may
// have references in the fields of dropped columns.
func (g linkGraph) hasPersonalValues(region txn.Home, found *archive.Row) bool {
	if found.Key.GetHome() != region || !found.Row.HasReference() {
		return false
	}
	t := g.catalog.GetTable(found.Key.GetRelation())
	return t == nil || t.HasPersonalColumn()
}

package catalog

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// TableIdentity identifies a table in every catalog of a cluster and of its backups.
type TableIdentity struct {
	OriginalID txn.RelationID
	CreatedAt  txn.Time
}

// GetIdentity returns the identity of t, which renames, rewrites and TRUNCATE preserve.
func (t *Table) GetIdentity() TableIdentity {
	return TableIdentity{cmp.Or(t.OriginalID, t.ID), t.CreatedAt}
}

// DroppedLink is a Link between table identities, so it outlives its tables. A backup may have the rows of Child and be
// older than the link's declaration, so erasures keep following it there.
type DroppedLink struct {
	Child, Parent TableIdentity
	OwnerField    int
}

// RecordDroppedLinks adds the links to and below each of dropped to the DroppedLinks of its remaining parents.
// ch must have no other edit. From program version 3 on, RecordHistory replaces it.
func (ch *Change) RecordDroppedLinks(dropped []*Table) {
	c := ch.base
	for _, t := range dropped {
		descendants := c.ListErasedTables(t)
		var inherited []DroppedLink
		for _, descendant := range descendants {
			inherited = append(inherited, descendant.DroppedLinks...)
		}
		for _, link := range c.ListLinks(descendants) {
			inherited = append(inherited, c.convertLink(link))
		}
		for _, link := range c.appendLinks(nil, t) {
			if ContainsTable(dropped, link.Parent) {
				continue
			}
			parent := cmp.Or(ch.tables[link.Parent], c.tables[link.Parent]).Clone()
			for _, added := range append(inherited, c.convertLink(link)) {
				if !slices.Contains(parent.DroppedLinks, added) {
					parent.DroppedLinks = append(parent.DroppedLinks, added)
				}
			}
			ch.PutTable(parent)
		}
	}
}

func (c *Catalog) convertLink(link Link) DroppedLink {
	return DroppedLink{c.tables[link.Child].GetIdentity(), c.tables[link.Parent].GetIdentity(), link.OwnerField}
}

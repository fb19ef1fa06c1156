package catalog

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// FollowedLink is a link that erasures follow in backups.
type FollowedLink struct {
	DroppedLink
	// OwnerColumn is the last name of the column at OwnerField, or "".
	OwnerColumn string
	// removal is the event LinkRemoved of the link, or nil.
	removal *HistoryEvent
}

// ListFollowedLinks returns the links of c, and those that it has lost other than by a declaration.
func (c *Catalog) ListFollowedLinks() (links []FollowedLink) {
	for _, t := range c.sortedTables {
		for _, link := range slices.Concat(c.listParentLinks(t.GetIdentity()), t.DroppedLinks) {
			links = append(links, FollowedLink{link, c.FindOwnerColumnName(link), nil})
		}
	}
	for i := range c.history {
		if event := &c.history[i]; event.Kind == LinkRemoved {
			links = append(links, FollowedLink{event.Link, event.OwnerColumn, event})
		}
	}
	return links
}

// MissingLink is a FollowedLink that a backup lacks.
type MissingLink struct {
	FollowedLink
	// BackupField is OwnerField in the backup's rows. HasColumn is false if those lack the column.
	BackupField int
	HasColumn   bool
	// IsResumed means that the backup has the link, but that values may have changed their owner before it was declared again.
	// The backup's column says nothing about that, so HasColumn is false.
	IsResumed  bool
	declaredAt txn.Time
}

// Declaration is a link with the time of its last event LinkAdded, or 0.
type Declaration struct {
	DroppedLink
	DeclaredAt txn.Time
}

// GetDeclaration returns a value that changes when l is declared again.
func (l MissingLink) GetDeclaration() Declaration { return Declaration{l.DroppedLink, l.declaredAt} }

func (c *Catalog) findLinkDeclarationTime(link DroppedLink) txn.Time {
	for _, event := range slices.Backward(c.history) {
		if event.Kind == LinkAdded && event.Link == link {
			return event.Time
		}
	}
	return 0
}

// ListMissingLinks returns the results of ListFollowedLinks that the catalog backup lacks, although an erasure of their child
// reaches a personal column there, possibly through other such links.
// isAncestor means that c descends from backup, so that both have the same field numbers.
//
// A link to a table that Parent may have replaced counts as the same: an erasure asks about that table's holders.
func (c *Catalog) ListMissingLinks(backup *Catalog, isAncestor bool) (missing []MissingLink) {
	followed, reachesValues := c.ListFollowedLinks(), map[TableIdentity]bool{}
	links := slices.Concat(followed, backup.ListFollowedLinks())
	var markAncestors func(TableIdentity)
	markAncestors = func(identity TableIdentity) {
		if reachesValues[identity] {
			return
		}
		reachesValues[identity] = true
		for _, link := range links {
			if link.Child == identity {
				markAncestors(link.Parent)
			}
		}
	}
	for _, t := range backup.sortedTables {
		if t.HasPersonalColumn() {
			markAncestors(t.GetIdentity())
		}
	}
	for _, link := range followed {
		if !reachesValues[link.Child] || link.removal != nil && slices.ContainsFunc(backup.history, func(event HistoryEvent) bool {
			return event.Kind == LinkRemoved && event.Link == link.DroppedLink && event.Time == link.removal.Time
		}) {
			continue
		}
		found, child := MissingLink{link, -1, link.OwnerField < 0, false, c.findLinkDeclarationTime(link.DroppedLink)}, backup.identities[link.Child]
		if child == nil {
			missing = append(missing, found)
			continue
		}
		for _, column := range child.Columns {
			isSameColumn := column.Name == link.OwnerColumn
			if isAncestor || link.OwnerColumn == "" {
				isSameColumn = column.Field == link.OwnerField
			}
			if link.OwnerField >= 0 && isSameColumn && !column.Type.IsPersonal {
				found.BackupField, found.HasColumn = column.Field, true
			}
		}
		parent, _ := c.FindLastSummary(TableSummary{TableIdentity: link.Parent})
		parents := c.FindPossiblePredecessors(parent)
		if !slices.ContainsFunc(backup.ListBackupLinks(child), func(own Link) bool {
			// Without the column's name, a link that the backup has on the same field shows that the column was renamed.
			return parents[backup.tables[own.Parent].GetIdentity()] && (found.HasColumn && own.OwnerField == found.BackupField || !found.HasColumn && own.OwnerField == link.OwnerField)
		}) {
			missing = append(missing, found)
		} else if link.OwnerField >= 0 && found.declaredAt > backup.findLinkDeclarationTime(link.DroppedLink) {
			found.HasColumn, found.IsResumed = false, true
			missing = append(missing, found)
		}
	}
	return missing
}

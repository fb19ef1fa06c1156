package catalog

import "slices"

// FindDroppedTable returns the table with identity as it was dropped. It returns false if the history has no such drop.
func (c *Catalog) FindDroppedTable(identity TableIdentity) (TableSummary, bool) {
	for _, event := range c.history {
		if event.Kind == TableDropped && event.Table.TableIdentity == identity {
			return event.Table, true
		}
	}
	return TableSummary{}, false
}

// ListDroppedTables returns the dropped tables whose last name or unique name is name, newest drop first.
func (c *Catalog) ListDroppedTables(name string) (tables []TableSummary) {
	for _, event := range slices.Backward(c.history) {
		if event.Kind == TableDropped && event.Table.HasName(name) {
			tables = append(tables, event.Table)
		}
	}
	return tables
}

// AppendPredecessors appends the dropped tables that the key prefix of one of tables has referenced until their drop, transitively.
// That foreign key has declared that both have the same data subjects.
func (c *Catalog) AppendPredecessors(tables []TableSummary) []TableSummary {
	for i := 0; i < len(tables); i++ {
		for _, event := range c.history {
			if event.Kind != LinkRemoved || !event.IsParentDropped || event.Link.Child != tables[i].TableIdentity || event.Link.OwnerField >= 0 {
				continue
			}
			if parent, isDropped := c.FindDroppedTable(event.Link.Parent); isDropped && !slices.Contains(tables, parent) {
				tables = append(tables, parent)
			}
		}
	}
	return tables
}

// FindPossiblePredecessors returns t and the tables that t may have replaced, transitively: those that had one of its
// names before it, and the dropped ones from which it may have copied values through its key prefix.
func (c *Catalog) FindPossiblePredecessors(t TableSummary) map[TableIdentity]bool {
	isFound, isInherited := map[TableIdentity]bool{t.TableIdentity: true}, map[string]bool{t.Name: true}
	for _, event := range slices.Backward(c.history) {
		switch identity, link := event.Table.TableIdentity, event.Link; {
		case event.Kind == LinkRemoved || event.Kind == LinkWithdrawn:
			if (event.IsParentDropped || event.HasValues) && isFound[link.Child] && link.OwnerField < 0 && c.identities[link.Parent] == nil {
				isFound[link.Parent] = true
			}
		case event.Kind != TableRenamed && event.Kind != TableDropped:
		case isInherited[event.Table.Name]:
			isFound[identity] = true
		case isFound[identity]:
			isInherited[event.Table.Name] = true
		}
	}
	return isFound
}

// IsNameRecorded reports whether t, a table of a backup, has its name in c, or has lost it by an event of the history.
func (c *Catalog) IsNameRecorded(t TableSummary) bool {
	live := c.identities[t.TableIdentity]
	return live != nil && live.GetSummary().Name == t.Name || slices.ContainsFunc(c.history, func(event HistoryEvent) bool {
		return (event.Kind == TableRenamed || event.Kind == TableDropped) && event.Table.TableIdentity == t.TableIdentity && event.Table.Name == t.Name
	})
}

// IsNameKnown reports whether a table has name, a result of FormatName, in c or in its history.
func (c *Catalog) IsNameKnown(name string) bool {
	return slices.ContainsFunc(c.sortedTables, func(t *Table) bool { return FormatName(t.Schema, t.Name) == name }) ||
		slices.ContainsFunc(c.history, func(event HistoryEvent) bool { return event.Table.Name == name })
}

// ListDroppedTablesIn returns the dropped tables among identities, oldest drop first.
func (c *Catalog) ListDroppedTablesIn(identities map[TableIdentity]bool) (tables []TableSummary) {
	for _, event := range c.GetHistory() {
		if event.Kind == TableDropped && identities[event.Table.TableIdentity] {
			tables = append(tables, event.Table)
		}
	}
	return tables
}

// MayBeReplacedBeforeHistory reports whether DDL that the history lacks may have replaced t, one of backedUp, by one of successors.
func (c *Catalog) MayBeReplacedBeforeHistory(backedUp []BackupTable, t BackupTable, successors map[TableIdentity]bool) bool {
	for successor := range successors {
		if !t.HasSubjects || t.OriginalID >= successor.OriginalID || !c.PredatesHistory(successor) || c.IsNameRecorded(t.TableSummary) {
			continue
		}
		if c.FindTableByIdentity(t.TableIdentity) == nil || !slices.ContainsFunc(backedUp, func(other BackupTable) bool {
			return other.TableIdentity == successor && c.IsNameRecorded(other.TableSummary)
		}) {
			return true
		}
	}
	return false
}

// FindLastSummary returns backedUp itself if c has neither that table nor its drop.
func (c *Catalog) FindLastSummary(backedUp TableSummary) (_ TableSummary, isLive bool) {
	if live := c.FindTableByIdentity(backedUp.TableIdentity); live != nil {
		return live.GetSummary(), true
	} else if dropped, exists := c.FindDroppedTable(backedUp.TableIdentity); exists {
		return dropped, false
	}
	return backedUp, false
}

// ContainsSummary reports whether one of tables has identity.
func ContainsSummary(tables []TableSummary, identity TableIdentity) bool {
	return slices.ContainsFunc(tables, func(t TableSummary) bool { return t.TableIdentity == identity })
}

// AppendNewSummary appends t unless tables has its identity.
func AppendNewSummary(tables []TableSummary, t TableSummary) []TableSummary {
	if ContainsSummary(tables, t.TableIdentity) {
		return tables
	}
	return append(tables, t)
}

// ListFormerNames returns the names that the table with identity has lost by renames.
func (c *Catalog) ListFormerNames(identity TableIdentity) (names []string) {
	for i := range c.history {
		if event := &c.history[i]; event.Kind == TableRenamed && event.Table.TableIdentity == identity {
			names = append(names, event.Table.Name)
		}
	}
	return names
}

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

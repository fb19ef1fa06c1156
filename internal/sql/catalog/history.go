package catalog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// An erasure applies to backups, which hold tables and links that the catalog no longer has. So the catalog keeps a
// history of the changes to both. Programs before version 3 add nothing to it.

// TableSummary is what an erasure needs of a table that may be in no live catalog.
type TableSummary struct {
	TableIdentity
	// Name is the result of FormatName.
	Name string
	// KeyKind is the kind of the partition column, or value.Unknown if the table cannot hold data subjects.
	KeyKind value.Kind `json:",omitempty"`
	// KeyLabels is the JSON of the EnumLabel list of that kind, if it is an enum. Only SummarizeTable sets it.
	KeyLabels string `json:",omitempty"`
	// KeyColumn is the name of the partition column.
	KeyColumn string `json:",omitempty"`
	// Kind and Home are those of the Table.
	Kind TableKind `json:",omitempty"`
	Home txn.Home  `json:",omitempty"`
}

// FormatName returns name, qualified unless schema is "" or PublicSchema.
func FormatName(schema, name string) string {
	if schema == "" || schema == PublicSchema {
		return name
	}
	return schema + "." + name
}

// FormatUniqueName returns a name by which an erasure selects t, a dropped table, although others have had its Name.
func (t TableSummary) FormatUniqueName() string {
	return fmt.Sprintf("%s#%d-%d", t.Name, t.OriginalID, t.CreatedAt)
}

// HasName reports whether name is the Name or the unique name of t.
func (t TableSummary) HasName(name string) bool {
	return name == t.Name || strings.Contains(name, "#") && name == t.FormatUniqueName()
}

// GetSummary returns the summary of t.
func (t *Table) GetSummary() TableSummary {
	summary := TableSummary{TableIdentity: t.GetIdentity(), Name: FormatName(t.Schema, t.Name), Kind: t.Kind, Home: t.Home}
	if t.Kind != Global && len(t.GetKeyColumns()) > 0 {
		column := &t.Columns[t.GetKeyColumns()[0]]
		summary.KeyKind, summary.KeyColumn = column.Type.Kind, column.Name
	}
	return summary
}

// SummarizeTable is t.GetSummary for a summary that may outlive t, a table of c, and its enum types.
func (c *Catalog) SummarizeTable(t *Table) TableSummary {
	summary := t.GetSummary()
	if summary.KeyKind == value.Enum && c.ClusterVersion >= 5 {
		summary.KeyLabels = string(encodeDefinition(c.FindEnum(t.Columns[t.GetKeyColumns()[0]].Type).Labels))
	}
	return summary
}

// ListKeyLabels returns the values of the key of t, a live, dropped or backed-up table. It returns nil unless that is an enum
// whose labels are known, which needs cluster version 5.
func (c *Catalog) ListKeyLabels(t TableSummary) (labels []EnumLabel) {
	if t.KeyKind != value.Enum {
		return nil
	} else if live := c.identities[t.TableIdentity]; live != nil {
		t = c.SummarizeTable(live)
	} else if dropped, _ := c.FindDroppedTable(t.TableIdentity); dropped.KeyLabels != "" {
		t = dropped
	}
	_ = json.Unmarshal([]byte(t.KeyLabels), &labels) // only "" fails
	return labels
}

// EventKind says what a HistoryEvent records.
type EventKind string

const (
	// FirstTableCreated means that the history has every rename of Table, and of the tables with higher original IDs.
	FirstTableCreated EventKind = "first_table"
	// TableRenamed means that Table has lost its Name.
	TableRenamed EventKind = "renamed"
	// TableDropped means that Table was dropped. It has its last committed name.
	TableDropped EventKind = "dropped"
	// TableTruncated means that Table lost all its rows.
	TableTruncated EventKind = "truncated"
	// GenerationTruncated means that the table of HolderSource lost all its rows for the first time in that generation.
	GenerationTruncated EventKind = "generation_truncated"
	// LinkAdded means that an existing table got Link.
	LinkAdded EventKind = "link_added"
	// LinkRemoved means that Link was dropped, with a table or alone.
	LinkRemoved EventKind = "link_removed"
	// LinkWithdrawn means that a declaration has ended Link, so that erasures no longer add it to backups.
	LinkWithdrawn EventKind = "link_withdrawn"
	// IndexRetained means that Index has the owners of Link, whose rows are gone.
	IndexRetained EventKind = "index_retained"
	// IndexReleased means that no backup needs Index any more.
	IndexReleased EventKind = "index_released"
	// KeysLost means that the backups at BackupTimes followed the restored one, and may have subjects in Table that it lacks.
	KeysLost EventKind = "keys_lost"
	// HoldersCompared means that a restore has listed every key whose holder in the backups at BackupTimes is not the restored one.
	HoldersCompared EventKind = "holders_compared"
	// BackupRestored means that the cluster was restored from the backup at BackupTimes[0], whose tables had FieldCounts.
	BackupRestored EventKind = "restored"
)

// HistoryEvent is one change of a table or a link. Time is the start of its transaction.
type HistoryEvent struct {
	Kind        EventKind
	Time        txn.Time
	Table       TableSummary `json:",omitzero"`
	Link        DroppedLink  `json:",omitzero"`
	BackupTimes []txn.Time   `json:",omitempty"`
	// OwnerColumn is the name of the column at Link.OwnerField.
	OwnerColumn string `json:",omitempty"`
	// IsParentDropped means that the drop of Link.Parent ended Link. HasValues means that Link.Child then reached a personal column.
	// For TableRenamed and TableDropped, it is BackupTable.HasSubjects from cluster version 5.
	IsParentDropped bool           `json:",omitempty"`
	HasValues       bool           `json:",omitempty"`
	Index           *RetainedIndex `json:",omitempty"`
	// HolderSource is that of Table until its drop. It is zero before program version 4.
	HolderSource HolderSource `json:",omitzero"`
	// IsDescendant means that a take-over has compared the backup at BackupTimes[0] with the restored one, which its history includes.
	IsDescendant bool `json:",omitempty"`
	// FieldCounts is keyed by original ID.
	FieldCounts map[txn.RelationID]int `json:",omitempty"`
}

func newHistoryKey(index int) txn.Key { return newKey(historyElement).AppendInt(int64(index)) }

// GetHistory returns the events of c, oldest first. The caller must not modify the list.
func (c *Catalog) GetHistory() []HistoryEvent { return c.history }

// EncodeRestoreEvent returns the row that a restore of c adds for its event number, counted from 0.
func (c *Catalog) EncodeRestoreEvent(number int, event HistoryEvent) (txn.Key, row.Row) {
	return newHistoryKey(len(c.history) + number), encodeRow(c.Version, encodeDefinition(event))
}

// ListKeyLosses returns the events KeysLost of the backed-up tables that an erasure in t reaches.
func (c *Catalog) ListKeyLosses(t TableSummary) (events []HistoryEvent) {
	for _, event := range c.keyLosses {
		if lost := event.Table; lost.TableIdentity == t.TableIdentity || lost.Name == t.Name && c.identities[lost.TableIdentity] == nil {
			events = append(events, event)
		}
	}
	return events
}

// HasKeyLosses reports whether the history has an event KeysLost.
func (c *Catalog) HasKeyLosses() bool { return c.keyLosses != nil }

// FindTableByIdentity returns nil if c has no such table.
func (c *Catalog) FindTableByIdentity(identity TableIdentity) *Table { return c.identities[identity] }

// ListChildLinks returns the links to parent.
func (c *Catalog) ListChildLinks(parent *Table) (links []DroppedLink) {
	for _, child := range c.children[parent.ID] {
		links = append(links, c.listParentLinks(child.GetIdentity())...)
	}
	return slices.DeleteFunc(links, func(link DroppedLink) bool { return link.Parent != parent.GetIdentity() })
}

// listParentLinks returns the links from the table with identity, if c has it.
func (c *Catalog) listParentLinks(identity TableIdentity) (links []DroppedLink) {
	if child := c.identities[identity]; child != nil {
		for _, link := range c.appendLinks(nil, child) {
			links = append(links, c.convertLink(link))
		}
	}
	return links
}

// FindOwnerColumnName returns "" unless c has the column at link.OwnerField.
func (c *Catalog) FindOwnerColumnName(link DroppedLink) string {
	if child := c.identities[link.Child]; child != nil {
		for _, column := range child.Columns {
			if column.Field == link.OwnerField && link.OwnerField >= 0 {
				return column.Name
			}
		}
	}
	return ""
}

// FindDeclarationTime returns the time of the last event LinkAdded of child, or 0.
func (c *Catalog) FindDeclarationTime(child TableIdentity) txn.Time {
	for _, event := range slices.Backward(c.history) {
		if event.Kind == LinkAdded && event.Link.Child == child {
			return event.Time
		}
	}
	return 0
}

// ListEventTimes returns the times of the events of kind whose Table has identity.
func (c *Catalog) ListEventTimes(kind EventKind, identity TableIdentity) (times []txn.Time) {
	for i := range c.history {
		if event := &c.history[i]; event.Kind == kind && event.Table.TableIdentity == identity {
			times = append(times, event.Time)
		}
	}
	return times
}

// RecordTruncation adds the event TableTruncated.
func (ch *Change) RecordTruncation(t *Table, now txn.Time) {
	ch.events = append(ch.events, HistoryEvent{Kind: TableTruncated, Time: now, Table: t.GetSummary()})
}

// RecordHistory adds the events of the statement that has changed before into the base of ch. committed is the catalog at
// the start of its transaction. isDeclaration means that the statement declares which key names a subject.
func (ch *Change) RecordHistory(committed, before *Catalog, now txn.Time, isDeclaration bool) {
	after := ch.base
	addLinkEvents := func(kind EventKind, identity TableIdentity, with, without *Catalog) {
		for _, link := range with.listParentLinks(identity) {
			if !slices.Contains(without.listParentLinks(identity), link) {
				ch.events = append(ch.events, HistoryEvent{
					Kind: kind, Time: now, Link: link, OwnerColumn: with.FindOwnerColumnName(link),
					IsParentDropped: after.identities[link.Parent] == nil, HasValues: with.ErasesPersonalColumn(with.identities[identity]),
				})
			}
		}
	}
	for _, previous := range before.sortedTables {
		summary, current := before.SummarizeTable(previous), after.identities[previous.GetIdentity()]
		hasSubjects := current != previous && before.ClusterVersion >= 5 && before.hasSubjects(previous)
		switch {
		case current == previous || summary.KeyKind == value.Unknown:
			continue
		case current == nil:
			summary.Name = cmp.Or(committed.identities[summary.TableIdentity], previous).GetSummary().Name
			ch.events = append(ch.events, HistoryEvent{Kind: TableDropped, Time: now, Table: summary, HasValues: hasSubjects})
			for _, link := range previous.DroppedLinks {
				ch.events = append(ch.events, HistoryEvent{Kind: LinkRemoved, Time: now, Link: link})
			}
		case current.Name != previous.Name:
			ch.events = append(ch.events, HistoryEvent{Kind: TableRenamed, Time: now, Table: summary, HasValues: hasSubjects})
		}
		if isDeclaration {
			addLinkEvents(LinkWithdrawn, summary.TableIdentity, before, after)
		} else {
			addLinkEvents(LinkRemoved, summary.TableIdentity, before, after)
		}
		if committed.identities[summary.TableIdentity] != nil {
			addLinkEvents(LinkAdded, summary.TableIdentity, after, before)
		}
	}
	if len(after.sortedTables) > len(before.sortedTables) && after.findFirstRecordedID() == 0 {
		ch.events = append(ch.events, HistoryEvent{Kind: FirstTableCreated, Time: now, Table: after.sortedTables[len(after.sortedTables)-1].GetSummary()})
	}
}

// findFirstRecordedID returns the original ID of the event FirstTableCreated, or 0.
func (c *Catalog) findFirstRecordedID() txn.RelationID {
	if index := slices.IndexFunc(c.history, func(event HistoryEvent) bool { return event.Kind == FirstTableCreated }); index >= 0 {
		return c.history[index].Table.OriginalID
	}
	return 0
}

// PredatesHistory reports whether the history may lack events of a table, because a program before version 3 has created it.
func (c *Catalog) PredatesHistory(identity TableIdentity) bool {
	firstRecordedID := c.findFirstRecordedID()
	return firstRecordedID == 0 || identity.OriginalID < firstRecordedID
}

// ListRenamedTables returns the tables of c that may have name in a backup, and have another one now.
func (c *Catalog) ListRenamedTables(name string) (identities []TableIdentity) {
	hadName := map[TableIdentity]bool{}
	for _, event := range c.history {
		if event.Kind == TableRenamed && event.Table.Name == name {
			hadName[event.Table.TableIdentity] = true
		}
	}
	for _, t := range c.sortedTables {
		summary := t.GetSummary()
		if summary.Name != name && summary.KeyKind != value.Unknown && (c.PredatesHistory(summary.TableIdentity) || hadName[summary.TableIdentity]) {
			identities = append(identities, summary.TableIdentity)
		}
	}
	return identities
}

// FindTableByFormerName returns the table of c that had name at the given time, as far as the history shows, or nil.
func (c *Catalog) FindTableByFormerName(name string, time txn.Time) *Table {
	for _, event := range c.history {
		if (event.Kind == TableRenamed || event.Kind == TableDropped) && event.Table.Name == name && event.Time > time {
			return c.identities[event.Table.TableIdentity]
		}
	}
	return c.FindTable("", name)
}

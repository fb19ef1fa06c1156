package catalog

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// RetainedIndex is the index of an owner link that has ended, or whose table was truncated. It outlives its table, because the owner column may
// have had other values in the backups that precede the link's declaration.
type RetainedIndex struct {
	ID txn.RelationID
	// KeyField is the field of an entry that has the row's partition value, of KeyType.
	KeyField  int
	KeyType   value.Type
	BackupIDs []string
}

// ListRetainedIndexes returns the events IndexRetained that no event IndexReleased has followed.
func (c *Catalog) ListRetainedIndexes() []HistoryEvent { return c.retainedIndexes }

func findRetainedIndexes(history []HistoryEvent) (retained []HistoryEvent) {
	for i := range history {
		switch event := &history[i]; event.Kind {
		case IndexRetained, IndexReleased:
			retained = slices.DeleteFunc(retained, func(other HistoryEvent) bool { return other.Index.ID == event.Index.ID && other.Link == event.Link })
			if event.Kind == IndexRetained {
				retained = append(retained, *event)
			}
		}
	}
	return retained
}

func (c *Catalog) isRetained(id txn.RelationID) bool {
	return slices.ContainsFunc(c.retainedIndexes, func(event HistoryEvent) bool { return event.Index.ID == id })
}

// RetainOwnerIndex adds the event IndexRetained for the index of the owner link of t, a table of before.
func (ch *Change) RetainOwnerIndex(before *Catalog, t *Table, backupIDs []string, now txn.Time) {
	owner, ownerColumn := before.FindOwner(t)
	index, keyColumn := t.FindIndexByLeadingColumn(ownerColumn), t.GetKeyColumns()[0]
	if index == nil {
		return
	}
	entryColumns := slices.DeleteFunc(append(slices.Clone(index.Columns), keyColumn), func(ordinal int) bool { return ordinal == t.GetHomeColumn() })
	ch.events = append(ch.events, HistoryEvent{
		Kind: IndexRetained, Time: now, Link: DroppedLink{Child: t.GetIdentity(), Parent: owner.GetIdentity(), OwnerField: t.Columns[ownerColumn].Field},
		Index: &RetainedIndex{index.ID, slices.Index(entryColumns, keyColumn), t.Columns[keyColumn].Type, backupIDs},
	})
}

// ReleaseIndexes adds the event IndexReleased for each retained index that none of backups needs.
func (ch *Change) ReleaseIndexes(backups []BackupSummary, now txn.Time) {
	for _, event := range ch.base.retainedIndexes {
		if !slices.ContainsFunc(backups, func(b BackupSummary) bool { return slices.Contains(event.Index.BackupIDs, b.ID) }) {
			ch.events = append(ch.events, HistoryEvent{Kind: IndexReleased, Time: now, Link: event.Link, Index: event.Index})
		}
	}
}

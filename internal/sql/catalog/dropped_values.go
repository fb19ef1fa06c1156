package catalog

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// MayMissDroppedValues reports whether the erasure of a subject may leave one of its values in a dropped column of t. An erasure
// clears those columns in the rows that it reaches, so only a missing link can hide one.
func (c *Catalog) MayMissDroppedValues(t *Table) bool {
	if t.DroppedPersonalCount == 0 {
		return false
	}
	// Cluster version 4 keeps no trace of a DISABLE TRIGGER ALL that followed a drop.
	if t.TrackedDropCount < t.DroppedPersonalCount && slices.ContainsFunc(t.ForeignKeys, ForeignKey.NamesSubject) {
		return true
	}
	linked := []*Table{t}
	for i := 0; i < len(linked); i++ {
		if c.mayLackLink(linked[i]) {
			return true
		}
		for _, key := range linked[i].ForeignKeys {
			if key.NamesSubject() && !ContainsTable(linked, key.Parent) {
				linked = append(linked, c.tables[key.Parent])
			}
		}
	}
	return false
}

// mayLackLink reports whether child may ever have lost a link or left one unenforced, or has a foreign key that may name its subject and is no link.
func (c *Catalog) mayLackLink(child *Table) bool {
	identity := child.GetIdentity()
	isLoss := func(event HistoryEvent) bool {
		return (event.Kind == LinkRemoved || event.Kind == LinkWithdrawn) && event.Link.Child == identity
	}
	isAmbiguous := func(key ForeignKey) bool {
		return key.IgnoresName() || c.isUndeclared(child, key) && c.tables[key.Parent].GetSummary().KeyKind != value.Unknown
	}
	mayHaveOrphans := func(key ForeignKey) bool {
		return key.NamesSubject() && (key.IsDeferrable || mayHaveSkippedForeignKeys(child) || mayHaveSkippedForeignKeys(c.tables[key.Parent]))
	}
	return c.PredatesHistory(identity) || slices.ContainsFunc(c.history, isLoss) ||
		slices.ContainsFunc(child.ForeignKeys, isAmbiguous) || slices.ContainsFunc(child.ForeignKeys, mayHaveOrphans)
}

// mayHaveSkippedForeignKeys reports whether t has had DISABLE TRIGGER ALL from cluster version 5 on, or still has.
func mayHaveSkippedForeignKeys(t *Table) bool {
	return t.SkipsForeignKeys || t.DisablingCount > 0
}

package changefeed

import (
	"cmp"
	"context"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// A transaction whose writes in key order would mislead a subscriber also has the changes of its statements: see eval.RowChanges. Those
// precede the writes of their home in the change log. They are sent first, and then what each write adds to them: see selectRemainder.

// orderedChanges is the state of the open transaction, if it has rows of txn.OrderedChangeRelation.
type orderedChanges struct {
	// unsent is those of one home.
	unsent  []indexedChange
	layouts map[string]*catalog.Layout
	// lastChanges has the last one of each key.
	lastChanges map[string]*catalog.OrderedChange
	// revertedKeys has the rows that a rollback has written again.
	revertedKeys map[string]bool
}

type indexedChange struct {
	catalog.OrderedChange
	index int
}

func (d *decoder) collectOrderedChanges(part *changelog.Change) error {
	o := &d.transaction.ordered
	if o.layouts == nil {
		o.layouts, o.lastChanges, o.revertedKeys = map[string]*catalog.Layout{}, map[string]*catalog.OrderedChange{}, map[string]bool{}
	}
	return catalog.DecodeOrderedChanges(part.Row, o.layouts, func(index int, change catalog.OrderedChange) {
		if change.Row == nil && change.Previous == nil {
			o.revertedKeys[string(change.Key)] = true
		} else {
			o.unsent = append(o.unsent, indexedChange{change, index})
		}
	})
}

// addOrderedChanges follows the last row of txn.OrderedChangeRelation in a home.
func (d *decoder) addOrderedChanges(ctx context.Context) error {
	o := &d.transaction.ordered
	if len(o.unsent) == 0 {
		return nil
	}
	slices.SortFunc(o.unsent, func(a, b indexedChange) int { return cmp.Compare(a.index, b.index) })
	relations := map[*catalog.Table]*relation{}
	for i := range o.unsent {
		change := &o.unsent[i].OrderedChange
		r, isResolved := relations[change.Table]
		if !isResolved {
			r = d.resolveLayout(catalog.Layout{Table: change.Table, Overrides: change.Overrides})
			relations[change.Table] = r
		}
		if r == nil {
			d.addChange(ctx, rowChange{Change: &changelog.Change{}})
			continue
		}
		o.lastChanges[change.Key.ViewString()] = change
		d.addChange(ctx, rowChange{
			relation: r, Change: &changelog.Change{Key: change.Key, Row: change.Row, Previous: change.Previous},
			isKeyUpdate: change.IsKeyUpdate, followsOwnDeletion: change.IsKeyUpdate && i > 0 && o.unsent[i-1].index == o.unsent[i].index-1,
		})
	}
	o.unsent = nil
	return d.checkMovedKeys()
}

// resolveLayout returns the relation that describes the changes of a statement. It returns nil if the slot sends the table's writes
// instead, or if one transaction has both created and emptied the table.
func (d *decoder) resolveLayout(layout catalog.Layout) *relation {
	r, t := d.findRelation(layout.Table.ID), layout.Table
	hasSameName := func(a, b catalog.Column) bool { return a.Name == b.Name && a.Field == b.Field }
	switch {
	case r == nil:
		return d.resolveEmptiedTable(layout)
	case r.isResent:
		return nil
	case r.ID == t.ID && r.Schema == t.Schema && r.Name == t.Name && len(layout.Overrides) == 0 && slices.EqualFunc(r.Columns, t.Columns, hasSameName):
		return r
	}
	return d.applyLayout(r, layout, r.definitions)
}

// resolveEmptiedTable returns the relation of a table that the stage has written and then truncated or dropped, or nil.
func (d *decoder) resolveEmptiedTable(layout catalog.Layout) *relation {
	if d.stageOutcome == nil {
		return nil
	}
	base, identity := d.history.GetCatalog().Stage.Base, layout.Table.GetIdentity()
	original := base.FindTableByIdentity(identity)
	if original == nil {
		return nil
	}
	r := d.applyLayout(&relation{Table: original, definitions: base}, layout, d.stageOutcome)
	// Only the last truncation of a table that remains has a message. So the changes that follow any other would meet the earlier rows.
	if layout.Table.ID != original.ID && slices.Contains(r.operations, catalog.TruncateOperation) {
		r.operations = nil
	}
	// That message has preceded the transaction, and must not be followed by the rows that it removes.
	if t := d.stageOutcome.FindTableByIdentity(identity); t != nil && d.relations[t.ID] != nil && d.relations[t.ID].truncated != nil {
		r.operations = nil
	}
	return r
}

// findRelation also takes the ID that a table had before the ADD PRIMARY KEY of the stage.
func (d *decoder) findRelation(id txn.RelationID) *relation {
	if r := d.relations[id]; r != nil {
		return r
	}
	for _, r := range d.relations {
		if r.hasNewKey() && r.KeylessID == id {
			return r
		}
	}
	return nil
}

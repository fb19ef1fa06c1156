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
	layouts map[string]*catalog.Table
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
		o.layouts, o.lastChanges, o.revertedKeys = map[string]*catalog.Table{}, map[string]*catalog.OrderedChange{}, map[string]bool{}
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
func (d *decoder) addOrderedChanges(ctx context.Context) {
	o := &d.transaction.ordered
	if len(o.unsent) == 0 {
		return
	}
	slices.SortFunc(o.unsent, func(a, b indexedChange) int { return cmp.Compare(a.index, b.index) })
	relations := map[*catalog.Table]*relation{}
	for i := range o.unsent {
		change := &o.unsent[i].OrderedChange
		r, isResolved := relations[change.Table]
		if !isResolved {
			r = d.resolveLayout(change.Table)
			relations[change.Table] = r
		}
		if r == nil {
			d.addChange(ctx, rowChange{Change: &changelog.Change{}})
			continue
		}
		o.lastChanges[change.Key.ViewString()] = change
		d.addChange(ctx, rowChange{relation: r, isKeyUpdate: change.IsKeyUpdate, Change: &changelog.Change{Key: change.Key, Row: change.Row, Previous: change.Previous}})
	}
	o.unsent = nil
}

// resolveLayout returns the relation that describes the changes of a statement. It returns nil if the slot sends the table's writes
// instead, or if one transaction has both created and emptied the table.
func (d *decoder) resolveLayout(layout *catalog.Table) *relation {
	r := d.findRelation(layout.ID)
	if r == nil {
		r = d.resolveEmptiedTable(layout)
	}
	hasSameField := func(a, b catalog.Column) bool { return a.Field == b.Field }
	if r == nil || r.isResent {
		return nil
	} else if r.ID == layout.ID && slices.EqualFunc(r.Columns, layout.Columns, hasSameField) {
		return r
	}
	earlier := *r.Table
	earlier.Kind, earlier.Columns, earlier.PrimaryKey, earlier.PrimaryKeyName = layout.Kind, layout.Columns, layout.PrimaryKey, layout.PrimaryKeyName
	return &relation{Table: &earlier, definitions: r.definitions, operations: r.operations}
}

// resolveEmptiedTable returns the relation of a table that the stage has written and then truncated or dropped, or nil.
func (d *decoder) resolveEmptiedTable(layout *catalog.Table) *relation {
	if d.stageOutcome == nil {
		return nil
	}
	base := d.history.GetCatalog().Stage.Base
	r := &relation{Table: base.FindTableByIdentity(layout.GetIdentity()), definitions: base}
	if r.Table == nil {
		return nil
	}
	// The Truncate message of a table that remains has preceded the transaction, and must not be followed by the rows that it removes.
	// A dropped table has none, so the changes that follow its truncation would meet the earlier rows.
	isTruncated := d.stageOutcome.FindTableByIdentity(layout.GetIdentity()) != nil || layout.ID != r.ID
	if r.operations = d.listOperations(r); isTruncated && slices.Contains(r.operations, catalog.TruncateOperation) {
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

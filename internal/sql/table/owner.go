package table

import (
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// visitOwnedSpans calls visit with each span that may hold personal values of the rows of root in home
// whose partition value is id. visit may write.
func visitOwnedSpans(ctx *eval.Context, c *catalog.Catalog, root *catalog.Table, home txn.Home, id value.Value, visit func(*catalog.Table, txn.Span) error) error {
	for _, definition := range c.ListOwnedTables(root) {
		if definition.HasPersonalColumn() || definition.DroppedPersonalCount > 0 {
			if err := definition.CheckUnlocked(); err != nil {
				return err
			}
			if err := visit(definition, txn.NewPrefixSpan(id.AppendKey(txn.NewKey(home, definition.ID)))); err != nil {
				return err
			}
		}
		for _, child := range c.ListChildren(definition.ID) {
			owner, ownerColumn := c.FindOwner(child)
			if owner == nil || owner.ID != definition.ID {
				continue
			}
			childIDs, err := listOwnedRowIDs(ctx, child, ownerColumn, home, id)
			for i := 0; i < len(childIDs) && err == nil; i++ {
				err = visitOwnedSpans(ctx, c, child, home, childIDs[i], visit)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// listOwnedRowIDs returns the partition values of the rows of child in home whose ownerColumn is ownerID.
func listOwnedRowIDs(ctx *eval.Context, child *catalog.Table, ownerColumn int, home txn.Home, ownerID value.Value) (ids []value.Value, err error) {
	if err := child.CheckUnlocked(); err != nil {
		return nil, err
	}
	t, index := newTable(child), child.FindIndexByLeadingColumn(ownerColumn)
	keys := Range{Home: value.NewText(ctx.GetHomeName(home)), HasHome: true, Prefix: []value.Value{ownerID}}
	if index.IsBuilding {
		// This transaction has declared the link.
		index, keys.Prefix = nil, nil
	}
	idColumn, values := t.keyColumns[0], t.newRow()
	err = t.NewReader(index, []int{idColumn, ownerColumn}).Scan(ctx, &keys, 0, values, func(Stored) (bool, error) {
		if value.Compare(values[ownerColumn], ownerID) == 0 {
			ids = append(ids, values[idColumn])
		}
		return true, nil
	})
	return ids, err
}

// detachFromOwner precedes the deletion of old, a row of a table with an owner link, or a change of its key
// or owner. An erasure of the owner will not find the row afterwards, so the values in its earlier versions,
// which a snapshot could still read, are dropped now. If the row remains, the rows that belong to it must
// hold no value, since they would take it to another subject.
func (t *Table) detachFromOwner(ctx *eval.Context, old image, isDeleted bool) error {
	id := old.values[t.keyColumns[0]]
	return visitOwnedSpans(ctx, ctx.Catalog, t.Definition, old.Key.GetHome(), id, func(definition *catalog.Table, span txn.Span) error {
		err := ctx.Store.Erase(span)
		if err != nil || isDeleted || definition.ID == t.Definition.ID {
			return err
		}
		return ctx.Store.Scan(span, 0, func(_ txn.Key, stored row.Row) (bool, error) {
			if stored.HasReference() {
				return false, eval.NewOtherSubjectError().WithDetail(`Table "%s" has personal values that belong to this row of "%s".`, definition.Name, t.Definition.Name)
			}
			return true, ctx.ChargeRow()
		})
	})
}

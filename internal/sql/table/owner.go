package table

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// PartitionVisitor receives the rows of t in home with the partition value id. t is root, or reaches it through subject links.
type PartitionVisitor func(t, root *catalog.Table, home txn.Home, id value.Value) error

// VisitOwnedSpans calls visit with each span that may hold personal values of the rows of root in home
// whose partition value is id. visit may write. visitPartition, if not nil, receives every partition on the way.
func VisitOwnedSpans(ctx *eval.Context, c *catalog.Catalog, root *catalog.Table, home txn.Home, id value.Value, visitPartition PartitionVisitor, visit func(*catalog.Table, txn.Span) error) error {
	owned := c.ListOwnedTables(root)
	if err := readCopyTargets(ctx, c, owned, home, id); err != nil {
		return err
	}
	for _, definition := range owned {
		if visitPartition != nil {
			if err := visitPartition(definition, root, home, id); err != nil {
				return err
			}
		}
		if definition.MayHoldValues() {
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
				err = VisitOwnedSpans(ctx, c, child, home, childIDs[i], visitPartition, visit)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// readCopyTargets reads the rows with partition value id that are outside the tables in erased, and may receive a reference
// from them. An erasure drops the values of earlier versions, and readers delay nothing. So without this read it would not
// wait for an earlier transaction that copies such a value, which would then store the reference alone.
func readCopyTargets(ctx *eval.Context, c *catalog.Catalog, erased []*catalog.Table, home txn.Home, id value.Value) error {
	if ctx.IsBeforeVersion3 {
		return nil
	}
	covered := slices.Clip(erased)
	for _, source := range erased {
		if !source.MayHoldValues() || catalog.ContainsTable(erased, source.Subject) {
			continue
		}
		for _, target := range c.ListTables() {
			if target.Subject != source.Subject || !target.MayHoldValues() || catalog.ContainsTable(covered, target.ID) {
				continue
			}
			covered = append(covered, target)
			span := txn.NewPrefixSpan(id.AppendKey(txn.NewKey(home, target.ID)))
			if err := ctx.Store.Scan(span, 0, func(txn.Key, row.Row) (bool, error) { return true, ctx.ChargeRow() }); err != nil {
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

// isDetachedByChange reports whether replacing old by next, which differs in changed, needs detachFromOwner.
func (t *Table) isDetachedByChange(ctx *eval.Context, old, next Stored, changed columnSet) bool {
	return old.Exists() && t.ownerSet != 0 && (!next.Exists() ||
		t.hasChangedColumn(ctx, old.Row, next.Row, changed, t.keyColumns) || t.hasChangedColumn(ctx, old.Row, next.Row, changed, t.ownerColumns))
}

// detachFromOwner precedes the deletion of old, a row of a table with an owner link, or a change of its key
// or owner. An erasure of the owner will not find the row afterwards, so the values in its earlier versions,
// which a snapshot could still read, are dropped now. If the row remains, the rows that belong to it must
// hold no value, since they would take it to another subject.
func (w *Writer) detachFromOwner(t *Table, old image, isDeleted bool) error {
	ctx := w.ctx
	if w.observer != nil {
		if err := w.observer.ObserveDetachment(t.Definition, workspace.Write(old.Stored)); err != nil {
			return err
		}
	}
	var ownerKeys []txn.Key
	var isOrphan bool
	if ctx.ClusterVersion >= 5 {
		var err error
		if ownerKeys, isOrphan, err = listSubjectKeys(ctx, old.Key, old.Row); err != nil {
			return err
		}
	}
	id := old.values[t.keyColumns[0]]
	return VisitOwnedSpans(ctx, ctx.Catalog, t.Definition, old.Key.GetHome(), id, nil, func(definition *catalog.Table, span txn.Span) error {
		ctx.MarkDetached(span.Start, ownerKeys, isOrphan)
		err := ctx.Store.Erase(span)
		if err != nil || isDeleted || definition.ID == t.Definition.ID {
			return err
		}
		return t.checkNoValues(ctx, definition, span)
	})
}

// checkNoValues returns 42501 if a row of child in span, which belongs to a row of t, has a personal value. No statement can set
// the value of a dropped column to NULL, so from cluster version 5 it clears those.
func (t *Table) checkNoValues(ctx *eval.Context, child *catalog.Table, span txn.Span) error {
	var droppedKeys []txn.Key
	err := ctx.Store.Scan(span, 0, func(key txn.Key, stored row.Row) (bool, error) {
		for reference := range stored.IterateReferences() {
			if ctx.ClusterVersion < 5 || HasReferenceInColumn(child, stored, reference) {
				return false, eval.NewOtherSubjectError().WithDetail(`Table "%s" has personal values that belong to this row of "%s".`, child.Name, t.Definition.Name)
			}
		}
		if stored.HasReference() {
			droppedKeys = append(droppedKeys, slices.Clone(key))
		}
		return true, ctx.ChargeRow()
	})
	if err != nil || droppedKeys == nil {
		return err
	}
	return FindDroppedFields(child).ClearRows(ctx, droppedKeys)
}

// listSubjectKeys is catalog.Catalog.ListSubjectKeys, with ownRow as the row at key unless it is nil. isOrphan means that the
// keys end at a row that does not exist.
func listSubjectKeys(ctx *eval.Context, key txn.Key, ownRow row.Row) (keys []txn.Key, isOrphan bool, err error) {
	keys, err = ctx.Catalog.ListSubjectKeys(key, func(rowKey txn.Key) (row.Row, error) {
		if ownRow != nil && bytes.Equal(rowKey, key) {
			return ownRow, nil
		}
		stored, err := getRow(ctx, rowKey, 0)
		isOrphan = stored == nil
		return stored, err
	})
	return keys, isOrphan, err
}

// isDetachedValue reports whether the row of source may have had another data subject when source was read from it.
// A value that the row holds now belongs to its present subject.
func isDetachedValue(ctx *eval.Context, source value.Reference) (bool, error) {
	if !ctx.DetachedPartitions.ContainsRow(source.Key) {
		return false, nil
	}
	stored, err := getRow(ctx, source.Key, 0)
	if err != nil {
		return false, err
	}
	for reference := range stored.IterateReferences() {
		if reference == source.Reference {
			return false, nil
		}
	}
	if ctx.ClusterVersion < 5 {
		return false, eval.NewOtherSubjectError()
	}
	return true, nil
}

// checkSubjectKey returns 0A000 if moving old to key would rename a data subject. Backups and older snapshots would
// keep its values under the old key, where an erasure of the new one does not look.
func (t *Table) checkSubjectKey(ctx *eval.Context, old Stored, key txn.Key) error {
	definition := t.Definition
	if ctx.IsVersion1 || definition.Subject != definition.ID || bytes.Equal(old.Key, key) ||
		!slices.ContainsFunc(ctx.Catalog.ListErasedTables(definition), (*catalog.Table).MayHoldValues) || bytes.Equal(old.Key.PartitionValue(), key.PartitionValue()) {
		return nil
	}
	// The change clears the dropped columns of each row that it moves, and no snapshot can read those.
	hasOnlyDroppedValues := ctx.ClusterVersion >= 5 && !slices.ContainsFunc(ctx.Catalog.ListErasedTables(definition), (*catalog.Table).HasPersonalColumn)
	if owner, ownerColumn := ctx.Catalog.FindOwner(definition); hasOnlyDroppedValues || owner != nil && !t.decodeAll(ctx, old)[ownerColumn].IsNull() {
		if ctx.IsBeforeVersion4 {
			return nil
		}
		// The change drops the row's older versions, so only backups and restored clusters can have the old key.
		if lineage, err := ctx.Store.Get(catalog.LineageKey, 0); lineage == nil || err != nil {
			return err
		}
	}
	return sqlerr.NewUnsupported(`changing the key of a data subject of table "%s"`, definition.Name).
		WithHint("Insert a row with the new key, delete the old row, and call domicile.erase for the old key.")
}

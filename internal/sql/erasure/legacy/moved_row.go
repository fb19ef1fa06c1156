package legacy

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
)

// A value never changes its owner while an owner link exists, so a backup that has the link names the right one. Between the
// end of the link and its next declaration, a write may move values to another owner. It then marks its row in formerOwnerRelation.
// A client may also send a value again, which replicas cannot tell from a new one. So every other change of the owner in that
// interval, and every deletion, marks its row as rewritten.

// MovedRow is a row with that mark.
type MovedRow struct {
	Partition
	// DeclaredAt is the result of FindDeclarationTime for its table at the last move. A backup with a later one follows the move.
	DeclaredAt txn.Time
}

// recordMovedValues precedes the replacement of old by next, or its deletion.
func recordMovedValues(ctx *eval.Context, t *catalog.Table, old, next workspace.Write) error {
	if old.Key == nil {
		return nil
	}
	var endedAt txn.Time
	var changedLinks []catalog.DroppedLink
	isWithdrawn := false
	for _, event := range ctx.Catalog.ListEndedOwnerLinks(t.GetIdentity()) {
		if field := event.Link.OwnerField; !bytes.Equal(old.Key, next.Key) || !table.HasSameField(t, old.Row, next.Row, field) {
			owner, ownerColumn := ctx.Catalog.FindOwner(t)
			isDeclared := owner != nil && t.Columns[ownerColumn].Field == field
			if !isDeclared {
				endedAt, isWithdrawn, changedLinks = event.Time, owner == nil, append(changedLinks, event.Link)
			}
		}
	}
	if endedAt == 0 {
		return nil
	}
	if exists, err := hasOlderBackup(ctx, endedAt); !exists || err != nil {
		return err
	}
	element := int64(rewrittenRowElement)
	if bytes.Equal(old.Key, next.Key) {
		if isMoved, err := keepsValues(ctx, t, old, next); err != nil {
			return err
		} else if isMoved {
			element = movedRowElement
		}
	}
	for _, event := range ctx.Catalog.ListRetainedIndexes() {
		ownerColumn := slices.IndexFunc(t.Columns, func(column catalog.Column) bool { return column.Field == event.Link.OwnerField })
		// The index is about to lose the owner of the row's earlier values.
		if element == rewrittenRowElement && ownerColumn >= 0 && slices.Contains(changedLinks, event.Link) && t.FindIndex(event.Index.ID) != nil {
			if err := recordOwnerColumn(ctx, t, old, event.Link.Parent, ownerColumn); err != nil {
				return err
			}
		}
	}
	if element == rewrittenRowElement && !isWithdrawn {
		// After a link on another field, erasures distrust all owners in the earlier backups.
		return nil
	}
	moved := Partition{t.GetIdentity(), string(old.Key.PartitionValue())}
	return ctx.Store.Put(moved.buildKey(old.Key.GetHome(), element), row.Row{}.AppendInt(int64(ctx.Catalog.FindDeclarationTime(moved.Table))))
}

// keepsValues reports whether next has a personal value of old, or a row that belongs to old has any.
func keepsValues(ctx *eval.Context, t *catalog.Table, old, next workspace.Write) (isKept bool, err error) {
	oldReferences := slices.Collect(old.Row.IterateReferences())
	for reference := range next.Row.IterateReferences() {
		if slices.Contains(oldReferences, reference) {
			return true, nil
		}
	}
	id := decodePartitionValue(t, old.Row)
	err = table.VisitOwnedSpans(ctx, ctx.Catalog, t, old.Key.GetHome(), id, nil, func(definition *catalog.Table, span txn.Span) error {
		if isKept || definition.ID == t.ID {
			return nil
		}
		return ctx.Store.Scan(span, 0, func(_ txn.Key, stored row.Row) (bool, error) {
			isKept = stored.HasReference()
			return !isKept, ctx.ChargeRow()
		})
	})
	return isKept, err
}

// SelectMovedRows returns those of rows, in home, that recordMovedValues has marked as moved.
func SelectMovedRows(ctx *eval.Context, home txn.Home, rows []Partition) ([]MovedRow, error) {
	return selectMarkedRows(ctx, home, rows, movedRowElement)
}

// SelectRewrittenRows returns those of rows, in home, that recordMovedValues has marked as rewritten.
func SelectRewrittenRows(ctx *eval.Context, home txn.Home, rows []Partition) ([]MovedRow, error) {
	return selectMarkedRows(ctx, home, rows, rewrittenRowElement)
}

func selectMarkedRows(ctx *eval.Context, home txn.Home, rows []Partition, element int64) (moved []MovedRow, err error) {
	for _, p := range rows {
		if ctx.Catalog.ListEndedOwnerLinks(p.Table) == nil {
			continue
		}
		if stored, err := table.GetRow(ctx, p.buildKey(home, element), 0); err != nil {
			return nil, err
		} else if stored != nil {
			moved = append(moved, MovedRow{p, txn.Time(table.GetField(stored, 0).Int)})
		}
	}
	return moved, nil
}

package eval

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// maxRowChangeBytes bounds RowChanges. Only the deleted rows of tables without a primary key can reach it, since MaxWrittenBytes omits those.
const maxRowChangeBytes = 4 * MaxWrittenBytes

// RowChanges lists the changes that the statements of a transaction make to published tables, other than bounded adds. The change log has
// one write for each key, in key order. Where that would mislead a change feed, the commit also writes this list:
//
//   - A key is inserted and deleted, in either order, or an update changes it.
//   - A table is written, and then truncated or dropped, or its names, columns or publications change.
//   - A unique value moves between rows, or may move while its index is dropped.
//   - A rollback to a savepoint has written a row again, which the feed must tell from an update.
//   - A table is rewritten, which the feed must tell from the statements' changes.
//
// A copy is a savepoint.
type RowChanges struct {
	changes   []catalog.OrderedChange
	byteCount int
	// toggledKeys has the rows that have been inserted or deleted, and the unique index entries that have been deleted.
	toggledKeys KeySet
	// revertedRows has a change without rows for each write that an UndoLog has reverted. It outlasts a rollback.
	revertedRows []catalog.OrderedChange
	needsOrder   bool
	// ListsAdds makes bounded adds on published tables ordinary updates, since a rewrite may follow.
	ListsAdds bool
	// StagedCatalog is the one that the transaction commits, if it has a staged change.
	StagedCatalog *catalog.Catalog
	// CommitError is a refusal that depends on StagedCatalog. It fails the commit, since the client may have the result of its statement.
	CommitError error
}

// ListsTable reports whether l takes the changes of a statement that runs under definitions to the table id. A change feed would send
// an unlisted change of a table that is published later in the transaction.
func (l *RowChanges) ListsTable(definitions *catalog.Catalog, id txn.RelationID) bool {
	return definitions.IsPublished(id) || l.StagedCatalog != nil && l.StagedCatalog.IsPublished(id)
}

// Add appends change, and retains its slices.
func (l *RowChanges) Add(change catalog.OrderedChange) {
	if change.IsKeyUpdate {
		l.RequireOrder()
	} else if change.Row == nil || change.Previous == nil {
		l.CheckKey(change.Key)
		l.NoteKey(change.Key)
	}
	if l.byteCount += len(change.Row) + len(change.Previous); l.byteCount <= maxRowChangeBytes {
		l.changes = append(l.changes, change)
	}
}

// NoteKey follows the deletion of an entry of a unique index.
func (l *RowChanges) NoteKey(key txn.Key) {
	if !l.needsOrder {
		l.toggledKeys.Add(key)
	}
}

// CheckKey follows the insertion of such an entry.
func (l *RowChanges) CheckKey(key txn.Key) {
	l.needsOrder = l.needsOrder || l.toggledKeys.Contains(key)
}

// RequireOrder makes the commit write the list.
func (l *RowChanges) RequireOrder() { l.needsOrder = true }

// noteRevertedWrite follows the write that restores the row at key, which is a key of definitions.
func (l *RowChanges) noteRevertedWrite(definitions *catalog.Catalog, key txn.Key) {
	if t := definitions.GetTable(key.GetRelation()); t != nil && l.ListsTable(definitions, t.ID) {
		l.revertedRows = append(l.revertedRows, catalog.OrderedChange{Table: t, Key: key})
	}
}

// rollBack returns to the earlier copy savepoint.
func (l *RowChanges) rollBack(savepoint RowChanges) {
	savepoint.revertedRows = l.revertedRows
	*l = savepoint
}

// MayNeedOrder reports whether the commit must call WriteRowChanges.
func (l *RowChanges) MayNeedOrder() bool {
	return l.CommitError != nil || l.needsOrder || len(l.revertedRows) > 0 || l.ListsAdds && len(l.changes) > 0
}

// WriteRowChanges ends a transaction. Its writes do not count toward MaxWrittenBytes.
func (c *Context) WriteRowChanges() error {
	list, store := c.RowChanges, c.Store
	if list.CommitError != nil {
		return list.CommitError
	}
	isRedefined := list.ListsAdds && c.Catalog.CompareStatements(list.changes)
	if !list.needsOrder && len(list.revertedRows) == 0 && !isRedefined {
		return nil
	} else if list.byteCount > maxRowChangeBytes {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "the transaction changes more than %d MiB of published rows, which a change feed needs in order", maxRowChangeBytes>>20).
			WithHint("Delete the rows of tables without a primary key in a transaction of their own.")
	}
	c.RowChanges.changes, c.RowChanges.revertedRows = nil, nil // a gateway keeps the Budget of its dry run until the record has executed
	if c.Savepoints != nil {
		store = c.Savepoints.Store // an UndoLog would read each key
	}
	for write := range catalog.EncodeOrderedChanges(append(list.changes, list.revertedRows...), c.Now, c.Nonce) {
		if err := store.Put(write.Key, write.Row); err != nil {
			return err
		}
	}
	return nil
}

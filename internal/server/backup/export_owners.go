package backup

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The purge finds the subject of a row through the rows with owner links, so an export writes those first.

// listLinkedTables returns the tables of c that have an owner link, each before those that belong to it.
func listLinkedTables(c *catalog.Catalog) []*catalog.Table {
	tables := slices.DeleteFunc(slices.Clone(c.ListTables()), func(t *catalog.Table) bool {
		owner, _ := c.FindOwner(t)
		// Only its own rows need the links of a table without descendants.
		return owner == nil || len(c.ListErasedTables(t)) == 1
	})
	slices.SortStableFunc(tables, func(a, b *catalog.Table) int {
		return cmp.Compare(len(c.ListErasedTables(b)), len(c.ListErasedTables(a)))
	})
	return tables
}

// readUnwrittenRowLocked returns the snapshot's row at key, or nil if it need not be written any more.
func (e *export) readUnwrittenRowLocked(key txn.Key) (row.Row, error) {
	if e.writtenKeys[string(key)] || bytes.Compare(key, e.writtenThrough[string(key[:txn.KeyPrefixLength])]) <= 0 {
		return nil, nil
	}
	page, err := e.watcher.ScanSnapshot(txn.Span{Start: key, End: key.GetSuccessor()}, 1)
	if len(page) == 0 {
		return nil, err
	}
	return page[0].Row, err
}

// writeEarlyRowsLocked writes rows, which are in writtenKeys, ahead of the scan, with this node's rows that name their owners.
func (e *export) writeEarlyRowsLocked(rows []archive.Row) error {
	for _, early := range rows {
		if early.Key.GetHome() != e.region {
			continue
		}
		_, err := e.catalog.ListSubjectKeys(early.Key, func(key txn.Key) (row.Row, error) {
			if bytes.Equal(key, early.Key) {
				return early.Row, nil
			}
			stored, err := e.readUnwrittenRowLocked(key)
			if stored != nil {
				rows, e.writtenKeys[string(key)] = append(rows, archive.Row{Key: key, Row: stored}), true
			}
			return stored, err
		})
		if err != nil {
			return err
		}
	}
	slices.SortFunc(rows, func(a, b archive.Row) int { return bytes.Compare(a.Key, b.Key) })
	return e.writeRowsLocked(rows)
}

// maxMissingOwnerCount bounds the rows that one pass of the purge passes to writeMissingOwnerRows.
const maxMissingOwnerCount = 100_000

// isExportingNestedOwners reports whether this node is writing the backup with id, and may have rows that name the owners of other nodes' rows.
func (a *Agent) isExportingNestedOwners(id string) bool {
	a.segmentMutex.Lock()
	defer a.segmentMutex.Unlock()
	e := a.findExportLocked(id)
	return e != nil && slices.ContainsFunc(listLinkedTables(e.catalog), func(linked *catalog.Table) bool {
		return slices.ContainsFunc(e.catalog.ListErasedTables(linked), func(t *catalog.Table) bool {
			owner, _ := e.catalog.FindOwner(t)
			return owner != nil && t.ID != linked.ID
		})
	})
}

func (a *Agent) findExportLocked(id string) *export {
	if e := a.runningExport; e != nil && e.hasCapturedChanges && e.backup.ID == id {
		return e
	}
	return nil
}

// writeMissingOwnerRows writes this node's rows at keys ahead of the scan of the backup with id.
func (a *Agent) writeMissingOwnerRows(id string, keys map[string]bool) {
	a.segmentMutex.Lock()
	defer a.segmentMutex.Unlock()
	e := a.findExportLocked(id)
	if e == nil {
		return
	}
	var rows []archive.Row
	for key := range keys {
		if stored, err := e.readUnwrittenRowLocked(txn.Key(key)); err != nil {
			e.job.cancel(err)
			return
		} else if stored != nil {
			rows, e.writtenKeys[key] = append(rows, archive.Row{Key: txn.Key(key), Row: stored}), true
		}
	}
	if err := e.writeEarlyRowsLocked(rows); err != nil {
		e.job.cancel(err)
	}
}

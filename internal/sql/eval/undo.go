package eval

import (
	"errors"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// UndoLog is a kv.Store that can revert its writes, for savepoints and EXCEPTION blocks. It reverts a
// write with another, so the footprint covers both outcomes and the Store below needs no support.
type UndoLog struct {
	kv.Store
	entries []undoEntry
	marks   []undoMark
	// mayEraseBlindly is set from cluster version 5.
	mayEraseBlindly bool
}

// undoEntry reverts a bounded add if it has deltas, and else a Put. It has no key for an Erase, which only
// drops the values of superseded versions.
type undoEntry struct {
	key      txn.Key
	previous row.Row
	deltas   []row.Delta
}

type undoMark struct {
	entryCount, erasureCount, detachedCount, modificationCount int
	catalog                                                    *catalog.Catalog
	deletedSubjects                                            KeySet
	deferral                                                   Deferral
	rowChanges                                                 RowChanges
}

// GetDepth returns the number of marks. A nil UndoLog has none.
func (u *UndoLog) GetDepth() int {
	if u == nil {
		return 0
	}
	return len(u.marks)
}

// PushMark marks the current rows and the catalog of c.
func (u *UndoLog) PushMark(c *Context) {
	u.mayEraseBlindly = c.ClusterVersion >= 5
	u.marks = append(u.marks, undoMark{len(u.entries), c.ErasureCount, len(c.DetachedPartitions), c.Modifications.CountEntries(), c.Catalog, c.DeletedSubjects, c.Deferral, c.RowChanges})
}

// ReleaseMarks keeps only the first depth marks.
func (u *UndoLog) ReleaseMarks(depth int) {
	if u.marks = u.marks[:depth]; depth == 0 {
		u.entries = nil
	}
}

// RollBack restores the rows and the catalog of the mark at index, and releases the later marks.
func (u *UndoLog) RollBack(c *Context, index int) error {
	mark := u.marks[index]
	for _, entry := range slices.Backward(u.entries[mark.entryCount:]) {
		var err error
		switch {
		case entry.key == nil:
			if c.ErasureCount > mark.erasureCount || c.IsBeforeVersion3 {
				err = sqlerr.NewUnsupported("rolling back domicile.erase without the rest of its transaction")
			}
		case entry.deltas != nil:
			err = u.Store.Add(entry.key, entry.deltas, func(_, _ row.Row) (kv.Decision, error) { return kv.Apply, nil })
		default:
			err = u.Store.Put(entry.key, entry.previous)
		}
		if err != nil {
			return err
		}
		if c.ClusterVersion >= 5 && (entry.previous != nil || entry.deltas != nil) {
			c.RowChanges.noteRevertedWrite(mark.catalog, entry.key)
		}
	}
	if u == c.Savepoints && !c.IsBeforeVersion3 {
		// Unlike after an EXCEPTION block, no variable holds a value from the time when a row had another subject.
		maps.DeleteFunc(c.DetachedPartitions, func(_ string, detachment Detachment) bool { return detachment.index >= mark.detachedCount })
	}
	c.Modifications.truncateEntries(mark.modificationCount)
	c.RowChanges.rollBack(mark.rowChanges)
	c.DeletedSubjects, c.Deferral = mark.deletedSubjects, mark.deferral
	u.entries, u.marks, c.Catalog = u.entries[:mark.entryCount], u.marks[:index+1], mark.catalog
	return nil
}

// Get implements kv.Store. It guesses no absence, since the transaction may survive a duplicate.
func (u *UndoLog) Get(key txn.Key, flags kv.Flags) (row.Row, error) {
	return u.Store.Get(key, flags&^kv.ExpectAbsent)
}

// Put implements kv.Store.
func (u *UndoLog) Put(key txn.Key, next row.Row) error {
	if len(u.marks) == 0 {
		return u.Store.Put(key, next)
	}
	previous, err := u.Store.Get(key, kv.ForWrite)
	if err == nil {
		err = u.Store.Put(key, next)
	}
	if err == nil {
		u.entries = append(u.entries, undoEntry{key: key, previous: previous})
	}
	return err
}

// Add implements kv.Store.
func (u *UndoLog) Add(key txn.Key, deltas []row.Delta, decide func(low, high row.Row) (kv.Decision, error)) error {
	var decision kv.Decision
	err := u.Store.Add(key, deltas, func(low, high row.Row) (_ kv.Decision, err error) {
		decision, err = decide(low, high)
		return decision, err
	})
	if err == nil && decision == kv.Apply && len(u.marks) > 0 {
		inverse := make([]row.Delta, len(deltas))
		for i, delta := range deltas {
			inverse[i] = row.Delta{Field: delta.Field, Amount: -delta.Amount}
		}
		u.entries = append(u.entries, undoEntry{key: key, deltas: inverse})
	}
	return err
}

// Erase implements kv.Store.
func (u *UndoLog) Erase(span txn.Span) error {
	if len(u.marks) > 0 {
		u.entries = append(u.entries, undoEntry{})
	}
	return u.Store.Erase(span)
}

// TryEraseBlindly implements kv.BlindEraser. No row needs saving, since RollBack refuses to pass an erasure.
func (u *UndoLog) TryEraseBlindly(span txn.Span) bool {
	eraser, isEraser := u.Store.(kv.BlindEraser)
	isErased := u.mayEraseBlindly && isEraser && eraser.TryEraseBlindly(span)
	if isErased && len(u.marks) > 0 {
		u.entries = append(u.entries, undoEntry{})
	}
	return isErased
}

// Probe implements kv.Store.
func (u *UndoLog) Probe(run func() error) error {
	entryCount := len(u.entries)
	defer func() { u.entries = u.entries[:entryCount] }()
	return u.Store.Probe(run)
}

// FindRecoverableError returns err if a transaction may continue after it, and else nil. Those are the
// errors that every execution on the same rows meets alike. The others depend on the cluster, on the
// budgets or on where the code runs, or are scheduling signals.
func FindRecoverableError(err error) *sqlerr.Error {
	failure, isSQL := errors.AsType[*sqlerr.Error](err)
	if !isSQL || failure.IsRaised {
		return failure
	}
	switch failure.Code {
	case sqlerr.InsufficientPrivilege, sqlerr.FeatureNotSupported, sqlerr.TriggeredDataChangeViolation:
		return nil
	}
	if isTransient(failure.Code) || failure.Code[:2] == "54" {
		return nil
	}
	return failure
}

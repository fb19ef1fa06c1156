package eval

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// LockObserver learns what the locking clauses of one call select. It cannot change a result.
type LockObserver interface {
	ObserveLock(key txn.Key, clause txn.LockClause)
	ObserveSkip(row txn.RowHash)
}

// RowLocks is the state of the locking clauses of one call.
type RowLocks struct {
	// SkippedRows is the rows that SKIP LOCKED omits, in ascending order. The program holds it.
	SkippedRows []txn.RowHash
	// Observer is nil unless the call runs for a client's transaction block.
	Observer LockObserver
}

// TrySkipRow reports whether SKIP LOCKED omits the row with key.
func (l *RowLocks) TrySkipRow(key txn.Key) bool {
	if len(l.SkippedRows) == 0 {
		return false
	}
	index, isSkipped := slices.BinarySearch(l.SkippedRows, key.ComputeRowHash())
	if isSkipped && l.Observer != nil {
		l.Observer.ObserveSkip(l.SkippedRows[index])
	}
	return isSkipped
}

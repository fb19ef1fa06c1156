package shard

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
)

// ListCopiesInDoubt returns, by position, the encoded records before maxTime that await the commit rule, and whose
// sections may hold values that derive from stored ones.
func (e *Engine) ListCopiesInDoubt(maxTime txn.Time) map[txn.Position][]byte {
	records := map[txn.Position][]byte{}
	for t := range e.iteratePending {
		if t.position.Time >= maxTime || !t.isInDoubt() {
			continue
		}
		if _, isCopy := purge.FindCopy(t.section, t.position); isCopy {
			records[t.position] = t.encoded
		}
	}
	return records
}

func (t *transaction) isInDoubt() bool {
	return t.record.IsCrossBorder() && !t.isCommitted && !t.isConcluded
}

// RemovePendingValues removes values that its replay cannot store from the record at position, if that is still in doubt.
func (e *Engine) RemovePendingValues(position txn.Position, dead purge.ReferenceSet) {
	if t := e.transactions[position]; t != nil && t.isInDoubt() {
		t.section = purge.RemoveCopiedValues(t.section, dead)
	}
}

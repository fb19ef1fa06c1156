package shard

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
)

// CopyInDoubt is an encoded record with its personal section. Both are immutable.
type CopyInDoubt struct {
	Record  []byte
	Section PersonalValues
}

// ListCopiesInDoubt returns, by position, the records before maxTime that await the commit rule, and whose
// sections may hold values that derive from stored ones.
func (e *Engine) ListCopiesInDoubt(maxTime txn.Time) map[txn.Position]CopyInDoubt {
	records := map[txn.Position]CopyInDoubt{}
	for t := range e.iteratePending {
		if t.position.Time >= maxTime || !t.isInDoubt() {
			continue
		}
		if _, isCopy := purge.FindCopy(t.section, t.position); isCopy {
			records[t.position] = CopyInDoubt{t.encoded, t.section}
		}
	}
	return records
}

// FindPendingRecord returns the record of the unfinished transaction at position, if this node takes part in it for the region's home.
func (e *Engine) FindPendingRecord(position txn.Position) (_ CopyInDoubt, isFound bool) {
	if t := e.transactions[position]; t != nil {
		return CopyInDoubt{t.encoded, t.section}, true
	}
	home := e.lockHome(e.region)
	defer home.mutex.Unlock()
	for t := range home.iteratePending {
		if t.position == position {
			return CopyInDoubt{t.encoded, t.section}, true
		}
	}
	return CopyInDoubt{}, false
}

func (t *transaction) isInDoubt() bool {
	return t.record.IsCrossBorder() && t.phase == phaseHeld
}

// RemovePendingValues removes values that its replay cannot store from the record at position, if that is still in doubt.
func (e *Engine) RemovePendingValues(position txn.Position, dead purge.ReferenceSet) {
	if t := e.transactions[position]; t != nil && t.isInDoubt() {
		t.section = purge.RemoveCopiedValues(t.section, dead)
	}
}

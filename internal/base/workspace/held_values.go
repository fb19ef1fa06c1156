package workspace

import (
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/smallmap"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// heldValueBytes approximates the memory of one element of HeldValues.Stored, with its index.
const heldValueBytes = 128

// HeldValues describes the personal values of the rows that a transaction may write. A row has only their references,
// but its home stores the values again with each version of each row.
type HeldValues struct {
	// NewBytes sums the transaction's own values, once for each row that holds them.
	NewBytes int
	// Stored has the other values, whose sizes only their homes know. No element has a Target.
	Stored []txn.ValueCopy
	// RowCount is the number of rows that hold an element of Stored.
	RowCount int

	indexes smallmap.Map[txn.Reference, int]
}

// GetHeldValues returns the values of the writes so far, those in a Probe included.
func (r *Recorder) GetHeldValues() *HeldValues { return &r.held }

// countHeldValues takes a write of next at key. previous is the transaction's earlier write there, or nil.
func (r *Recorder) countHeldValues(key txn.Key, previous, next row.Row) error {
	held, hasStoredValue, storedCount := &r.held, false, len(r.held.Stored)
	for reference := range next.IterateReferences() {
		if previous.RefersTo(reference) {
			continue
		}
		if value, isDefined := r.defined.Get(reference); isDefined {
			held.NewBytes += len(value)
			continue
		}
		index, exists := held.indexes.Get(reference)
		if !exists {
			if held.Stored == nil {
				const typicalValueCount = 3
				held.Stored = make([]txn.ValueCopy, 0, typicalValueCount)
			}
			index, held.Stored = len(held.Stored), append(held.Stored, txn.ValueCopy{Key: key, Source: reference})
			held.indexes.Put(reference, index)
		}
		held.Stored[index].HolderCount++
		hasStoredValue = true
	}
	if hasStoredValue {
		held.RowCount++
	}
	return r.Memory.Grow((len(held.Stored) - storedCount) * heldValueBytes)
}

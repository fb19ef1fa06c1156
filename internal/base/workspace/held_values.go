package workspace

import (
	"cmp"

	"github.com/domicile-db/domicile/internal/base/kv"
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

// ListHolderLimits returns the txn.Record.HolderLimits of the writes so far. They allow twice as many rows, since a widened
// footprint is meant to cover rows that other transactions add.
func (r *Recorder) ListHolderLimits() (limits []txn.HolderLimit) {
	addLimit := func(reference txn.Reference, holderCount int) {
		if 2*holderCount > txn.DefaultHolderLimit {
			limits = append(limits, txn.HolderLimit{Reference: reference, RowCount: uint32(2 * holderCount)})
		}
	}
	for reference := range r.IterateStoredValues {
		holderCount, _ := r.stored.Get(reference)
		addLimit(reference, holderCount)
	}
	for _, stored := range r.held.Stored {
		addLimit(stored.Source, stored.HolderCount)
	}
	return limits
}

// countHolders takes a write of next at key, and returns kv.ErrStaleGuess unless the holder limits of the record allow it. They always
// allow a row to keep a value that it has, since an earlier write has been measured for that.
func (r *Replay) countHolders(key txn.Key, next row.Row) error {
	record := r.declared.record
	if !record.HasHolderLimits || key.IsOrderedChange() || !next.HasReference() {
		return nil
	}
	if r.remainingHolders.CountKeys() == 0 {
		for _, limit := range record.HolderLimits {
			r.remainingHolders.Put(hashReference(limit.Reference), limit.RowCount)
		}
	}
	previous, _ := r.findWrite(key)
	if index, isDeclared := record.Footprint.FindKey(key); isDeclared {
		previous.Row = r.declared.effects[index].Row
	}
	for reference := range next.IterateReferences() {
		if previous.Row.RefersTo(reference) {
			continue
		}
		remainingCount, isCounted := r.remainingHolders.Get(hashReference(reference))
		if !isCounted {
			remainingCount = txn.DefaultHolderLimit
		} else if remainingCount == 0 {
			if current, err := r.Get(key, 0); err != nil || !current.RefersTo(reference) {
				return cmp.Or(err, kv.ErrStaleGuess)
			}
			continue
		}
		r.remainingHolders.Put(hashReference(reference), remainingCount-1)
	}
	return nil
}

// hashReference has a third of the size of reference, since a write may hold millions. It is part of the record format.
func hashReference(reference txn.Reference) uint64 {
	const oddMultiplier = 0x9E3779B97F4A7C15
	return reference.Owner.Serial*oddMultiplier + uint64(reference.Owner.Origin)<<32 + uint64(reference.Slot)
}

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

// Package personal holds personal values, which exist only on the nodes of their home. Code that
// handles other regions' logs must not import it.
package personal

import (
	"iter"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Values is an immutable encoded list of references with their values: the personal section of one
// record, or the values that one row refers to. Concatenating two lists gives a list.
type Values []byte

// Append returns v with one more value.
func (v Values) Append(reference txn.Reference, value []byte) Values {
	w := codec.Writer(v)
	reference.Encode(&w)
	w.PutBytes(value)
	return Values(w)
}

// BuildSection returns the personal section of a record that stores values, and their slots.
func BuildSection(values iter.Seq2[txn.Reference, []byte]) (section Values, slots []uint32) {
	for reference, value := range values {
		section, slots = section.Append(reference, value), append(slots, reference.Slot)
	}
	return section, slots
}

// All yields each reference and its value. It stops at malformed input.
func (v Values) All() iter.Seq2[txn.Reference, []byte] {
	return func(yield func(txn.Reference, []byte) bool) {
		for r := codec.NewReader(v); len(r.GetRemaining()) > 0; {
			reference, value := txn.DecodeReference(&r), r.GetBytes()
			if r.Err() != nil || !yield(reference, value) {
				return
			}
		}
	}
}

// Find returns the value of reference, in time linear in the length of v.
func (v Values) Find(reference txn.Reference) ([]byte, bool) {
	for candidate, value := range v.All() {
		if candidate == reference {
			return value, true
		}
	}
	return nil, false
}

// IsLost reports whether value is txn.LostValue, txn.DiscardedValue, or the empty one that a scrub of the log leaves. Another zone
// may have the real one.
func IsLost(value []byte) bool {
	return len(value) == 0 || string(value) == txn.LostValue || string(value) == txn.DiscardedValue
}

// ListMissing returns the references of stored for which v has no value, or one for which IsLost holds.
func (v Values) ListMissing(stored row.Row) (missing []txn.Reference) {
	r := codec.NewReader(v)
	for reference := range stored.IterateReferences() {
		// A row's values are normally in the order of its references.
		next, value := txn.DecodeReference(&r), r.GetBytes()
		if next != reference {
			value, _ = v.Find(reference)
		}
		if IsLost(value) {
			missing = append(missing, reference)
		}
	}
	return missing
}

// RemoveLost returns v without the values for which IsLost holds. It returns v itself if there are none.
func (v Values) RemoveLost() Values {
	hasLost := false
	for _, value := range v.All() {
		hasLost = hasLost || IsLost(value)
	}
	if !hasLost {
		return v
	}
	var kept Values
	for reference, value := range v.All() {
		if !IsLost(value) {
			kept = kept.Append(reference, value)
		}
	}
	return kept
}

// SelectReferenced returns the first value in v of each reference of stored.
func (v Values) SelectReferenced(stored row.Row) Values { return selectReferenced(stored, nil, v) }

// MarkMissing returns v with txn.LostValue for each reference of ListMissing.
func (v Values) MarkMissing(stored row.Row) Values {
	marked := slices.Clip(v.RemoveLost())
	for _, reference := range v.ListMissing(stored) {
		marked = marked.Append(reference, []byte(txn.LostValue))
	}
	return marked
}

// BuildDiscarded returns txn.DiscardedValue for each reference of stored.
func BuildDiscarded(stored row.Row) (discarded Values) {
	for reference := range stored.IterateReferences() {
		discarded = discarded.Append(reference, []byte(txn.DiscardedValue))
	}
	return discarded
}

// IsDiscarded reports whether v has txn.DiscardedValue for each reference of stored.
func (v Values) IsDiscarded(stored row.Row) bool {
	for reference := range stored.IterateReferences() {
		if value, _ := v.Find(reference); string(value) != txn.DiscardedValue {
			return false
		}
	}
	return true
}

// HasDiscarded reports whether any value of v is txn.DiscardedValue.
func (v Values) HasDiscarded() bool {
	for _, value := range v.All() {
		if string(value) == txn.DiscardedValue {
			return true
		}
	}
	return false
}

// String keeps the values out of logs and error messages.
func (Values) String() string { return "<personal>" }

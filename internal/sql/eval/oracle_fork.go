package eval

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Fork returns an Oracle that has the outcomes of o, and whose use does not change o. Its DefineBound omits the values
// of o, which FindBound has.
func (o *Oracle) Fork() Oracle {
	return Oracle{owner: o.owner, nextSlot: o.nextSlot, regionNames: o.regionNames, inherited: o.memo}
}

// RepeatGatewayCalls makes o, an unused Fork, pass every call to RunAtGateway, even one whose result it has inherited.
func (o *Oracle) RepeatGatewayCalls() {
	// CallGateway discards the results in memo.
	o.memo = make(map[string]*memoEntry, len(o.inherited))
	for key := range o.inherited {
		o.memo[key] = o.copyInherited([]byte(key))
	}
	o.inherited = nil
}

// copyInherited returns a copy of the inherited entry with key, or nil.
func (o *Oracle) copyInherited(key []byte) *memoEntry {
	original := o.inherited[string(key)]
	if original == nil {
		return nil
	}
	entry := *original
	return &entry
}

// FindBound returns the value of a reference that Bind has returned.
func (o *Oracle) FindBound(reference txn.Reference) ([]byte, bool) {
	index, isFound := slices.BinarySearchFunc(o.bound, reference.Slot&^referenceTextSlotBit, func(bound definition, slot uint32) int {
		return cmp.Compare(bound.reference.Slot&^referenceTextSlotBit, slot)
	})
	if !isFound || o.bound[index].reference != reference {
		return nil, false
	}
	return o.bound[index].personal, true
}

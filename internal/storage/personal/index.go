package personal

import "github.com/domicile-db/domicile/internal/base/txn"

// maxLinearLookupCount is the number of searches of all lists after which an Index builds a hash table.
const maxLinearLookupCount = 16

// maxShortListBytes bounds a list that is cheaper to search than to hash.
const maxShortListBytes = 512

// maxPresizedValueCount bounds the initial size of a table, since a few values may be long.
const maxPresizedValueCount = 8192

// Index finds values in a growing set of lists. Most transactions look up a few values, for which a
// linear search is cheapest. The zero value is empty.
type Index struct {
	// lists holds the lists that are not in table.
	lists       []Values
	table       map[tableKey][]byte
	lookupCount int
	// lastIndex is the list of the last hit. Values are mostly looked up in the order of their rows.
	lastIndex int
}

// tableKey is a txn.Reference without padding, which a map hashes in one step.
type tableKey [2]uint64

func newTableKey(reference txn.Reference) tableKey {
	return tableKey{reference.Owner.Serial, uint64(reference.Owner.Origin)<<32 | uint64(reference.Slot)}
}

// NewIndex returns an Index of lists, which it does not modify.
func NewIndex(lists []Values) Index { return Index{lists: lists[:len(lists):len(lists)]} }

// Reset empties x, which is not from NewIndex, and keeps its memory for lists.
func (x *Index) Reset() {
	clear(x.lists)
	*x = Index{lists: x.lists[:0]}
}

// Add adds a list.
func (x *Index) Add(values Values) {
	if len(values) > 0 {
		x.lists = append(x.lists, values)
	}
}

// Find returns the value of reference.
func (x *Index) Find(reference txn.Reference) ([]byte, bool) {
	for index := x.lastIndex; index < min(x.lastIndex+2, len(x.lists)) && len(x.lists[index]) <= maxShortListBytes; index++ {
		if value, isFound := x.lists[index].Find(reference); isFound {
			x.lastIndex = index
			return value, true
		}
	}
	if x.lookupCount++; x.lookupCount <= maxLinearLookupCount {
		for index, values := range x.lists {
			if value, isFound := values.Find(reference); isFound {
				x.lastIndex = index
				return value, true
			}
		}
		return nil, false
	}
	x.BuildTable()
	value, isFound := x.table[newTableKey(reference)]
	return value, isFound
}

// BuildTable hashes the lists now, so that no later Find takes long.
func (x *Index) BuildTable() {
	if x.table == nil {
		const typicalValueBytes = 32
		byteCount := 0
		for _, values := range x.lists {
			byteCount += len(values)
		}
		x.table = make(map[tableKey][]byte, min(byteCount/typicalValueBytes, maxPresizedValueCount))
	}
	for _, values := range x.lists {
		for reference, value := range values.All() {
			x.table[newTableKey(reference)] = value
		}
	}
	x.lists, x.lastIndex, x.lookupCount = nil, 0, maxLinearLookupCount
}

package personal

import "github.com/domicile-db/domicile/internal/txn"

// maxLinearLookupCount is the number of lookups after which an Index builds a hash table.
const maxLinearLookupCount = 16

// Index finds values in a growing set of lists. Most transactions look up a few values, for which a
// linear search is cheapest. The zero value is empty.
type Index struct {
	// lists holds the lists that are not in table.
	lists       []Values
	table       map[txn.Reference][]byte
	lookupCount int
}

// NewIndex returns an Index of lists, which it does not modify.
func NewIndex(lists []Values) Index { return Index{lists: lists[:len(lists):len(lists)]} }

// Add adds a list.
func (x *Index) Add(values Values) {
	if len(values) > 0 {
		x.lists = append(x.lists, values)
	}
}

// Find returns the value of reference.
func (x *Index) Find(reference txn.Reference) ([]byte, bool) {
	if x.lookupCount++; x.lookupCount <= maxLinearLookupCount {
		for _, values := range x.lists {
			if value, isFound := values.Find(reference); isFound {
				return value, true
			}
		}
		return nil, false
	}
	if x.table == nil {
		x.table = map[txn.Reference][]byte{}
	}
	for _, values := range x.lists {
		for reference, value := range values.All() {
			x.table[reference] = value
		}
	}
	x.lists = nil
	value, isFound := x.table[reference]
	return value, isFound
}

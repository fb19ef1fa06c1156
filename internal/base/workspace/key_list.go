package workspace

import (
	"bytes"
	"runtime"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxUnindexedKeyCount is the length up to which a keyList is searched linearly.
const maxUnindexedKeyCount = 16

// keyList is accesses to distinct keys, in the order of their insertion. It builds a hash table only if it is long and is
// searched out of key order, so neither a small transaction nor a sorted load pays for one. The zero value is empty.
type keyList struct {
	accesses   []txn.KeyAccess
	isUnsorted bool
	// indexes maps the keys of the first len(indexes) accesses to their indexes.
	indexes map[string]int
}

// findKey returns the index of the access to key, or -1.
func (l *keyList) findKey(key txn.Key) int {
	if len(l.accesses) == 0 {
		return -1
	}
	index, isFound := len(l.accesses)-1, true
	switch order := bytes.Compare(key, l.accesses[index].Key); {
	case order == 0:
	case order > 0 && !l.isUnsorted:
		return -1
	case len(l.accesses) <= maxUnindexedKeyCount:
		index = slices.IndexFunc(l.accesses, func(access txn.KeyAccess) bool { return bytes.Equal(access.Key, key) })
		isFound = index >= 0
	default:
		l.updateIndexes()
		index, isFound = l.indexes[string(key)]
	}
	if !isFound {
		return -1
	}
	return index
}

func (l *keyList) updateIndexes() {
	if l.indexes == nil {
		l.indexes = make(map[string]int, 2*len(l.accesses))
	}
	for index := len(l.indexes); index < len(l.accesses); index++ {
		l.indexes[l.accesses[index].Key.ViewString()] = index
	}
}

// appendKey adds an access to key, which l does not have, and returns its index.
func (l *keyList) appendKey(key txn.Key, mode txn.Mode) int {
	const typicalKeyCount = 4
	count := len(l.accesses)
	if count == 0 {
		l.accesses = slices.Grow(l.accesses, typicalKeyCount)
	} else if !l.isUnsorted {
		l.isUnsorted = bytes.Compare(key, l.accesses[count-1].Key) < 0
	}
	if count >= copyChunkKeyCount && count == cap(l.accesses) {
		l.accesses = l.copyAccesses(count + count/2)
	}
	l.accesses = append(l.accesses, txn.KeyAccess{Key: key, Mode: mode})
	return count
}

// copyChunkKeyCount bounds one copy, which cannot be preempted and so would hold up the garbage collector.
const copyChunkKeyCount = 4096

// copyAccesses returns the accesses in a new slice with capacity.
func (l *keyList) copyAccesses(capacity int) []txn.KeyAccess {
	copied := make([]txn.KeyAccess, 0, capacity)
	for chunk := range slices.Chunk(l.accesses, copyChunkKeyCount) {
		if len(copied) > 0 {
			runtime.Gosched()
		}
		copied = append(copied, chunk...)
	}
	return copied
}

// Package keyset is an ordered set of the keys of one relation, for a writer that must not pay for the
// order. Add only appends. The first reader that finds many unsorted keys sorts them, so a relation that
// is never scanned is never sorted.
package keyset

import (
	"bytes"
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/keyprefix"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// inlineLength is how many bytes after the relation's prefix an item holds.
	inlineLength = keyprefix.Length - 1
	// maxUnsortedCount is the number of keys that a reader filters instead of sorting them.
	maxUnsortedCount = 32
	// chunkItemCount bounds the items that one Add copies when a list grows.
	chunkItemCount = 4096
	// Each run is at least runSizeRatio times as long as the next, unless it has fullRunItemCount items.
	runSizeRatio = 4
	// A run of fullRunItemCount items is never merged again, because the writer waits for a reader that merges.
	fullRunItemCount = 1 << 17
)

// item is a key without pointers. Prefix holds its inline bytes, zero-padded, and then their count, which is
// inlineLength+1 if the key is longer. The other Length bytes are then at Index in Set.suffixes.
type item = keyprefix.Item

func newItem(key txn.Key) (_ item, suffix []byte) {
	var inline [inlineLength + 1]byte
	elements := key[txn.KeyPrefixLength:]
	count := copy(inline[:inlineLength], elements)
	inline[inlineLength] = byte(min(len(elements), inlineLength+1))
	return item{Prefix: keyprefix.New(inline[:])}, elements[count:]
}

// Set is the keys. The zero value is empty. Cursors may run concurrently with each other and with nothing else.
type Set struct {
	suffixes []byte
	// mutex serializes the readers that sort.
	mutex    sync.Mutex
	unsorted []item
	// fullChunks holds earlier values of unsorted, of chunkItemCount items each.
	fullChunks [][]item
	// runs is sorted lists without duplicates. Neither it nor they are modified in place.
	runs [][]item
}

// Add inserts key.
func (s *Set) Add(key txn.Key) {
	added, suffix := newItem(key)
	if len(suffix) > 0 {
		added.Index, added.Length = uint32(len(s.suffixes)), uint32(len(suffix))
		s.suffixes = append(s.suffixes, suffix...)
	}
	if len(s.unsorted) == chunkItemCount {
		s.fullChunks, s.unsorted = append(s.fullChunks, s.unsorted), make([]item, 0, chunkItemCount)
	}
	s.unsorted = append(s.unsorted, added)
}

func (s *Set) getSuffix(x item) []byte { return s.suffixes[x.Index:][:x.Length] }

func (s *Set) compareWithKey(x, y item, ySuffix []byte) int {
	if order := x.Compare(y.Prefix); order != 0 || x.Length == 0 {
		return order
	}
	return bytes.Compare(s.getSuffix(x), ySuffix)
}

func (s *Set) compareItems(x, y item) int {
	if order := x.Compare(y.Prefix); order != 0 || x.Length == 0 {
		return order
	}
	return bytes.Compare(s.getSuffix(x), s.getSuffix(y))
}

func (s *Set) sortItems(items []item) []item {
	keyprefix.Sort(items, s.compareItems)
	return slices.CompactFunc(items, func(x, y item) bool { return s.compareItems(x, y) == 0 })
}

func (s *Set) mergeRuns(a, b []item) []item {
	merged := make([]item, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		switch order := s.compareItems(a[0], b[0]); {
		case order < 0:
			merged, a = append(merged, a[0]), a[1:]
		case order > 0:
			merged, b = append(merged, b[0]), b[1:]
		default:
			a = a[1:]
		}
	}
	return append(append(merged, a...), b...)
}

// canMergeBefore reports whether there is a run before runIndex that is not full.
func (s *Set) canMergeBefore(runIndex int) bool {
	return runIndex > 0 && len(s.runs[runIndex-1]) < fullRunItemCount
}

// getRuns returns the contents of s. If isFinal, no key will be added, and fewer runs are worth their cost.
func (s *Set) getRuns(isFinal bool) (runs [][]item, unsorted []item) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fullChunks != nil || len(s.unsorted) > maxUnsortedCount || isFinal && s.canMergeBefore(len(s.runs)-1) {
		// The copy leaves the unsorted keys intact for a reader that is still filtering them.
		run, count := s.sortItems(slices.Concat(append(s.fullChunks, s.unsorted)...)), len(s.runs)
		for ; s.canMergeBefore(count) && (isFinal || len(s.runs[count-1]) < runSizeRatio*len(run)); count-- {
			run = s.mergeRuns(s.runs[count-1], run)
		}
		s.runs, s.unsorted, s.fullChunks = append(s.runs[:count:count], run), nil, nil
	}
	return s.runs, s.unsorted
}

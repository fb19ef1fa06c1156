package keyprefix

import (
	"math/bits"
	"slices"
)

const (
	digitBitCount = 8
	// maxInsertionSortCount is the length up to which a list is not worth a pass of the radix sort.
	maxInsertionSortCount = 32
)

// Item is a key in a list to sort. Index and Length are the caller's, to find the rest of the key.
type Item struct {
	Prefix
	Index, Length uint32
}

// Sort orders items by Prefix, and those with equal prefixes by compareTied. It is a radix sort that starts at the most
// significant bit in which the items differ, and takes one pass if they are already sorted.
func Sort(items []Item, compareTied func(a, b Item) int) {
	for index := 1; index < len(items); index++ {
		if items[index].IsLess(items[index-1].Prefix) {
			sortPrefixes(items, nil)
			break
		}
	}
	for first, end := 0, 1; first < len(items); first, end = end, end+1 {
		for end < len(items) && items[end].Prefix == items[first].Prefix {
			end++
		}
		if end-first > 1 {
			slices.SortFunc(items[first:end], compareTied)
		}
	}
}

// sortPrefixes overwrites scratch, which is nil or at least as long as items.
func sortPrefixes(items, scratch []Item) {
	if len(items) <= maxInsertionSortCount {
		sortByInsertion(items)
		return
	}
	var differing Prefix
	for i := range items {
		differing.High, differing.Low = differing.High|(items[i].High^items[0].High), differing.Low|(items[i].Low^items[0].Low)
	}
	if differing == (Prefix{}) {
		return
	}
	getWord := func(p Prefix) uint64 {
		if differing.High != 0 {
			return p.High
		}
		return p.Low
	}
	shift := uint(max(bits.Len64(getWord(differing))-digitBitCount, 0))
	// offsets holds the size of each bucket, then its start, and then its end.
	var offsets [1 << digitBitCount]uint32
	for i := range items {
		offsets[uint8(getWord(items[i].Prefix)>>shift)]++
	}
	var start uint32
	for digit, count := range &offsets {
		offsets[digit], start = start, start+count
	}
	scratch = append(scratch[:0], items...)
	for _, item := range scratch {
		offset := &offsets[uint8(getWord(item.Prefix)>>shift)]
		items[*offset] = item
		*offset++
	}
	start = 0
	for _, end := range &offsets {
		if end-start > 1 {
			sortPrefixes(items[start:end], scratch)
		}
		start = end
	}
}

func sortByInsertion(items []Item) {
	for next := 1; next < len(items); next++ {
		item, index := items[next], next
		for ; index > 0 && item.IsLess(items[index-1].Prefix); index-- {
			items[index] = items[index-1]
		}
		items[index] = item
	}
}

package rangecache

import (
	"bytes"
	"encoding/binary"

	"github.com/tidwall/btree"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// indexItem is a page under the start of its span, or a search key without a page.
type indexItem struct {
	// high and low are the first bytes of key, zero-padded, which decide most comparisons without a cache miss.
	high, low uint64
	key       txn.Key
	page      *page
}

func newIndexItem(key txn.Key, p *page) indexItem {
	var start [16]byte
	copy(start[:], key)
	return indexItem{binary.BigEndian.Uint64(start[:]), binary.BigEndian.Uint64(start[8:]), key, p}
}

func isItemLess(x, y indexItem) bool {
	if x.high != y.high {
		return x.high < y.high
	}
	if x.low != y.low {
		return x.low < y.low
	}
	return bytes.Compare(x.key, y.key) < 0
}

// pageIndex is an ordered set of pages with disjoint spans, none of which is empty.
type pageIndex struct{ *btree.BTreeG[indexItem] }

func newPageIndex() pageIndex {
	return pageIndex{btree.NewBTreeGOptions(isItemLess, btree.Options{Degree: 8, NoLocks: true})}
}

// findPrevious returns the last page that starts below key, or at key if isInclusive. It returns nil if there is none.
func (x pageIndex) findPrevious(key txn.Key, isInclusive bool) (found *page) {
	pivot := newIndexItem(key, nil)
	x.Descend(pivot, func(item indexItem) bool {
		if isInclusive || isItemLess(item, pivot) {
			found = item.page
		}
		return found == nil
	})
	return found
}

// findNext returns the first page that starts at or above key, or nil.
func (x pageIndex) findNext(key txn.Key) (found *page) {
	x.Ascend(newIndexItem(key, nil), func(item indexItem) bool {
		found = item.page
		return false
	})
	return found
}

// findPage returns the page in which a scan from bound begins, or nil. A reverse scan excludes its bound.
func (x pageIndex) findPage(bound txn.Key, isReverse bool) *page {
	if found := x.findPrevious(bound, !isReverse); found != nil && coversBound(found.span, bound, isReverse) {
		return found
	}
	return nil
}

func coversBound(span txn.Span, bound txn.Key, isReverse bool) bool {
	if isReverse {
		return bytes.Compare(span.Start, bound) < 0 && bytes.Compare(bound, span.End) <= 0
	}
	return span.Contains(bound)
}

// findGap returns the part of key's relation between the pages that start below key and all others.
func (x pageIndex) findGap(key txn.Key) txn.Span {
	gap := txn.NewPrefixSpan(key[:txn.KeyPrefixLength])
	if previous := x.findPrevious(key, false); previous != nil && bytes.Compare(previous.span.End, gap.Start) > 0 {
		gap.Start = previous.span.End
	}
	if next := x.findNext(key); next != nil && bytes.Compare(next.span.Start, gap.End) < 0 {
		gap.End = next.span.Start
	}
	return gap
}

func (x pageIndex) hasOverlap(span txn.Span) bool {
	last := x.findPrevious(span.End, false)
	return last != nil && last.span.Overlaps(span)
}

package rangecache

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/keyprefix"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const maxChunkLength = 64

// countStarts returns the number of sorted keys below key, or at it if isInclusive. getStart returns one of those
// keys, and the prefixes before index first are less than that of key.
func countStarts(prefixes []keyprefix.Prefix, first int, key txn.Key, isInclusive bool, getStart func(index int) txn.Key) int {
	prefix := keyprefix.New(key)
	if first == len(prefixes) || prefixes[first] != prefix {
		return first
	}
	return first + sort.Search(len(prefixes)-first, func(offset int) bool {
		if prefixes[first+offset] != prefix {
			return true
		}
		order := bytes.Compare(getStart(first+offset), key)
		return order > 0 || order == 0 && !isInclusive
	})
}

// chunk is a list of consecutive pages. It is not empty. Its only change is that a page replaces one with the same start.
type chunk struct {
	length   int
	prefixes [maxChunkLength]keyprefix.Prefix
	pages    [maxChunkLength]atomic.Pointer[page]
}

func (c *chunk) countPages(key txn.Key, isInclusive bool) int {
	// The cache misses of a linear search overlap, unlike those of a binary search.
	first, prefix := 0, keyprefix.New(key)
	for first < c.length && c.prefixes[first].IsLess(prefix) {
		first++
	}
	return countStarts(c.prefixes[:c.length], first, key, isInclusive, func(index int) txn.Key { return c.pages[index].Load().span.Start })
}

// buildChunks returns as few chunks as hold pages, which is parallel to prefixes.
func buildChunks(prefixes []keyprefix.Prefix, pages []*page) []*chunk {
	if len(pages) == 0 {
		return nil
	}
	if half := len(pages) / 2; len(pages) > maxChunkLength {
		return append(buildChunks(prefixes[:half], pages[:half]), buildChunks(prefixes[half:], pages[half:])...)
	}
	built := &chunk{length: len(pages)}
	copy(built.prefixes[:], prefixes)
	for index, p := range pages {
		built.pages[index].Store(p)
	}
	return []*chunk{built}
}

// directory lists the chunks. The pages of chunks[i] start at or above bounds[i], and below bounds[i+1]. bounds[0]
// is empty. Only the elements of chunks are mutable.
type directory struct {
	prefixes []keyprefix.Prefix
	bounds   []txn.Key
	chunks   []atomic.Pointer[chunk]
}

// findChunk returns the index of the chunk for a page that starts at key.
func (d *directory) findChunk(key txn.Key) int {
	prefix := keyprefix.New(key)
	first := sort.Search(len(d.prefixes), func(index int) bool { return !d.prefixes[index].IsLess(prefix) })
	return countStarts(d.prefixes, first, key, true, func(index int) txn.Key { return d.bounds[index] }) - 1
}

// spliceChunks returns a copy of d with no chunk or two in place of the one at index, or nil if none is left.
func (d *directory) spliceChunks(index int, replacements []*chunk) *directory {
	chunks := make([]*chunk, len(d.chunks))
	for i := range chunks {
		chunks[i] = d.chunks[i].Load()
	}
	bounds, prefixes := slices.Clone(d.bounds), slices.Clone(d.prefixes)
	if len(replacements) == 0 {
		bounds, prefixes = slices.Delete(bounds, index, index+1), slices.Delete(prefixes, index, index+1)
	} else {
		bound := slices.Clone(replacements[1].pages[0].Load().span.Start)
		bounds, prefixes = slices.Insert(bounds, index+1, bound), slices.Insert(prefixes, index+1, keyprefix.New(bound))
	}
	return newDirectory(prefixes, bounds, slices.Replace(chunks, index, index+1, replacements...))
}

func newDirectory(prefixes []keyprefix.Prefix, bounds []txn.Key, chunks []*chunk) *directory {
	if len(chunks) == 0 {
		return nil
	}
	prefixes[0], bounds[0] = keyprefix.Prefix{}, nil
	d := &directory{prefixes: prefixes, bounds: bounds, chunks: make([]atomic.Pointer[chunk], len(chunks))}
	for index, c := range chunks {
		d.chunks[index].Store(c)
	}
	return d
}

// pageIndex is an ordered set of pages with disjoint spans, none of which is empty. The zero value is empty. One change
// may run at a time. A concurrent search sees every page that is in the set from its start to its end.
type pageIndex struct{ root atomic.Pointer[directory] }

// setPage makes added, which may be nil, the page that starts at start. It returns the previous one, or nil.
func (x *pageIndex) setPage(start txn.Key, added *page) (replaced *page) {
	d, index := x.root.Load(), 0
	prefixes, pages, offset := make([]keyprefix.Prefix, 0, maxChunkLength+1), make([]*page, 0, maxChunkLength+1), 0
	if d != nil {
		index = d.findChunk(start)
		c := d.chunks[index].Load()
		offset = c.countPages(start, false)
		if offset < c.length && bytes.Equal(c.pages[offset].Load().span.Start, start) {
			if added != nil {
				return c.pages[offset].Swap(added)
			}
			replaced = c.pages[offset].Load()
		}
		prefixes = append(prefixes, c.prefixes[:c.length]...)
		for i := range c.length {
			pages = append(pages, c.pages[i].Load())
		}
	}
	if replaced != nil {
		prefixes, pages = slices.Delete(prefixes, offset, offset+1), slices.Delete(pages, offset, offset+1)
	}
	if added != nil {
		prefixes, pages = slices.Insert(prefixes, offset, keyprefix.New(start)), slices.Insert(pages, offset, added)
	}
	switch chunks := buildChunks(prefixes, pages); {
	case d == nil:
		x.root.Store(newDirectory(make([]keyprefix.Prefix, 1), make([]txn.Key, 1), chunks))
	case len(chunks) == 1:
		d.chunks[index].Store(chunks[0])
	default:
		x.root.Store(d.spliceChunks(index, chunks))
	}
	return replaced
}

// findPrevious returns the last page that starts below key, or at key if isInclusive. It returns nil if there is none.
func (x *pageIndex) findPrevious(key txn.Key, isInclusive bool) *page {
	d := x.root.Load()
	if d == nil {
		return nil
	}
	for index := d.findChunk(key); index >= 0; index-- {
		c := d.chunks[index].Load()
		if count := c.countPages(key, isInclusive); count > 0 {
			return c.pages[count-1].Load()
		}
	}
	return nil
}

// findNext returns the first page that starts at or above key, or nil.
func (x *pageIndex) findNext(key txn.Key) *page {
	d := x.root.Load()
	if d == nil {
		return nil
	}
	for index := d.findChunk(key); index < len(d.chunks); index++ {
		c := d.chunks[index].Load()
		if count := c.countPages(key, false); count < c.length {
			return c.pages[count].Load()
		}
	}
	return nil
}

// findPage returns the page in which a scan from bound begins, or nil. A reverse scan excludes its bound.
func (x *pageIndex) findPage(bound txn.Key, isReverse bool) *page {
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
func (x *pageIndex) findGap(key txn.Key) txn.Span {
	gap := txn.NewPrefixSpan(key[:txn.KeyPrefixLength])
	if previous := x.findPrevious(key, false); previous != nil && bytes.Compare(previous.span.End, gap.Start) > 0 {
		gap.Start = previous.span.End
	}
	if next := x.findNext(key); next != nil && bytes.Compare(next.span.Start, gap.End) < 0 {
		gap.End = next.span.Start
	}
	return gap
}

func (x *pageIndex) hasOverlap(span txn.Span) bool {
	last := x.findPrevious(span.End, false)
	return last != nil && last.span.Overlaps(span)
}

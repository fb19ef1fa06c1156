package rangecache

import (
	"bytes"
	"encoding/binary"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// pageBytes is the size of the entries of a new page. A page is split at twice that.
	pageBytes = 4 << 10
	// maxEntryBytes bounds a key with its value. A larger entry lies between two pages.
	maxEntryBytes = 2 << 10
	// pageOverheadBytes is the size of a page struct and of its share of the index.
	pageOverheadBytes = 160
	offsetBytes       = 2
)

// page holds every entry of the Source in span. Only isReferenced is mutable.
type page struct {
	span txn.Span
	// offsets holds the start in data of each key and each value, and then the length of data.
	offsets, data []byte
	isReferenced  atomic.Bool
}

func (p *page) getEntryCount() int { return len(p.offsets) / (2 * offsetBytes) }

func (p *page) getOffset(index int) int {
	return int(binary.LittleEndian.Uint16(p.offsets[index*offsetBytes:]))
}

func (p *page) getKey(index int) []byte { return p.data[p.getOffset(2*index):p.getOffset(2*index+1)] }

func (p *page) getValue(index int) []byte {
	return p.data[p.getOffset(2*index+1):p.getOffset(2*index+2)]
}

// countBelow returns the number of entries whose keys are less than key.
func (p *page) countBelow(key []byte) int {
	return sort.Search(p.getEntryCount(), func(index int) bool { return bytes.Compare(p.getKey(index), key) >= 0 })
}

func (p *page) measureBytes() int {
	return pageOverheadBytes + len(p.span.Start) + len(p.span.End) + len(p.offsets) + cap(p.data)
}

// visitEntries calls visit for the entries in span, and reports whether it asked for more.
func (p *page) visitEntries(span txn.Span, isReverse bool, visit Visitor) (proceed bool, err error) {
	first, end := p.countBelow(span.Start), p.countBelow(span.End)
	for step := range end - first {
		index := first + step
		if isReverse {
			index = end - 1 - step
		}
		proceed, err = visit(p.getKey(index), p.getValue(index))
		if err != nil || !proceed {
			return false, err
		}
	}
	return true, nil
}

// entryBuffer accumulates the entries of new pages.
type entryBuffer struct {
	// offsets is like page.offsets.
	offsets        []int
	data           []byte
	encodedOffsets []byte
}

var entryBuffers = sync.Pool{New: func() any { return &entryBuffer{} }}

func acquireBuffer() *entryBuffer {
	b := entryBuffers.Get().(*entryBuffer)
	b.offsets, b.data = append(b.offsets[:0], 0), b.data[:0]
	return b
}

func (b *entryBuffer) getEntryCount() int { return len(b.offsets) / 2 }

func (b *entryBuffer) getKey(index int) []byte {
	return b.data[b.offsets[2*index]:b.offsets[2*index+1]]
}

func (b *entryBuffer) getValue(index int) []byte {
	return b.data[b.offsets[2*index+1]:b.offsets[2*index+2]]
}

func (b *entryBuffer) appendEntry(key, value []byte) {
	b.data = append(append(b.data, key...), value...)
	b.offsets = append(b.offsets, len(b.data)-len(value), len(b.data))
}

// copyEntries appends the entries of source from index first up to end.
func (b *entryBuffer) copyEntries(source *page, first, end int) {
	shift := len(b.data) - source.getOffset(2*first)
	b.data = append(b.data, source.data[source.getOffset(2*first):source.getOffset(2*end)]...)
	for index := 2*first + 1; index <= 2*end; index++ {
		b.offsets = append(b.offsets, source.getOffset(index)+shift)
	}
}

// buildPage copies span and the entries from index first up to end into one allocation.
func (b *entryBuffer) buildPage(span txn.Span, first, end int) *page {
	b.encodedOffsets = b.encodedOffsets[:0]
	for _, offset := range b.offsets[2*first : 2*end+1] {
		b.encodedOffsets = binary.LittleEndian.AppendUint16(b.encodedOffsets, uint16(offset-b.offsets[2*first]))
	}
	rest := bytes.Join([][]byte{span.Start, span.End, b.encodedOffsets, b.data[b.offsets[2*first]:b.offsets[2*end]]}, nil)
	takeBytes := func(length int) (taken []byte) {
		taken, rest = rest[:length:length], rest[length:]
		return taken
	}
	built := &page{span: txn.Span{Start: takeBytes(len(span.Start)), End: takeBytes(len(span.End))}, offsets: takeBytes(len(b.encodedOffsets))}
	built.data = rest
	return built
}

// buildPages appends adjacent pages that cover span and hold all entries.
func (b *entryBuffer) buildPages(pages []*page, span txn.Span) []*page {
	first := 0
	for len(b.data)-b.offsets[2*first] > 2*pageBytes {
		end := sort.Search(b.getEntryCount(), func(index int) bool { return b.offsets[2*index]-b.offsets[2*first] >= pageBytes })
		pages = append(pages, b.buildPage(txn.Span{Start: span.Start, End: b.getKey(end)}, first, end))
		span.Start, first = b.getKey(end), end
	}
	return append(pages, b.buildPage(span, first, b.getEntryCount()))
}

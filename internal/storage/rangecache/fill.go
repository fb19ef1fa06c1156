package rangecache

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// readAheadBytes is what a miss loads while a quarter of the capacity is free. The seek costs as much as several pages.
const readAheadBytes = 8 * pageBytes

// fillPages caches the entries on both sides of key, if the admission policy allows it.
func (c *Cache) fillPages(key txn.Key) error {
	freeBytes, maxBytes := c.capacityBytes.Load()-c.byteCount.Load(), pageBytes
	if freeBytes > max(c.capacityBytes.Load()/4, 2*readAheadBytes) {
		maxBytes = readAheadBytes
	} else if freeBytes < 3*pageBytes && !c.admission.admitMiss(key) {
		return nil
	}
	generation := c.generation.Load()
	gap := c.index.findGap(key)
	if bytes.Compare(key, gap.Start) < 0 {
		return nil // another reader has cached key
	}
	pages, err := c.loadPages(key, gap, maxBytes)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, loaded := range pages {
		if generation == c.generation.Load() && !c.index.hasOverlap(loaded.span) {
			loaded.isReferenced.Store(true)
			c.insertPage(loaded)
		}
	}
	c.evictExcess()
	return err
}

func (c *Cache) loadPages(key txn.Key, gap txn.Span, maxBytes int) ([]*page, error) {
	below, entries := acquireBuffer(), acquireBuffer()
	defer entryBuffers.Put(below)
	defer entryBuffers.Put(entries)
	excluded, err := c.readEntries(below, txn.Span{Start: gap.Start, End: key}, true, maxBytes/2)
	if err != nil {
		return nil, err
	}
	if excluded != nil {
		gap.Start = excluded.GetSuccessor()
	}
	for index := below.getEntryCount() - 1; index >= 0; index-- {
		entries.appendEntry(below.getKey(index), below.getValue(index))
	}
	excluded, err = c.readEntries(entries, txn.Span{Start: key, End: gap.End}, false, maxBytes)
	if excluded != nil {
		gap.End = excluded
	}
	if err != nil || gap.IsEmpty() {
		return nil, err
	}
	return entries.buildPages(nil, gap), nil
}

// readEntries appends entries of span until buffer has maxBytes. It returns the first key that it left out, or nil.
func (c *Cache) readEntries(buffer *entryBuffer, span txn.Span, isReverse bool, maxBytes int) (excluded txn.Key, err error) {
	if span.IsEmpty() {
		return nil, nil
	}
	err = c.source.Scan(span.Start, span.End, isReverse, func(key, value []byte) (bool, error) {
		if len(key)+len(value) > min(maxEntryBytes, maxBytes-len(buffer.data)) {
			excluded = slices.Clone(key)
			return false, nil
		}
		buffer.appendEntry(key, value)
		return true, nil
	})
	return excluded, err
}

package rangecache

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// fillPage loads and caches the entries on both sides of key. It returns nil if the admission policy refuses, or if
// no page fits there.
func (c *Cache) fillPage(key txn.Key) (*page, error) {
	if isFull := int(c.byteCount.Load())+3*pageBytes > c.capacityBytes; isFull && !c.admission.admitMiss(key) {
		return nil, nil
	}
	generation := c.generation.Load()
	gap := c.index.findGap(key)
	if bytes.Compare(key, gap.Start) < 0 {
		return nil, nil // another reader has cached key
	}
	loaded, err := c.loadPage(key, gap)
	if loaded == nil {
		return nil, err
	}
	loaded.isReferenced.Store(true)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if generation == c.generation.Load() && !c.index.hasOverlap(loaded.span) {
		c.insertPage(loaded)
		c.evictExcess()
	}
	return loaded, nil
}

func (c *Cache) loadPage(key txn.Key, gap txn.Span) (*page, error) {
	below, entries := acquireBuffer(), acquireBuffer()
	defer entryBuffers.Put(below)
	defer entryBuffers.Put(entries)
	excluded, err := c.readEntries(below, txn.Span{Start: gap.Start, End: key}, true, pageBytes/2)
	if err != nil {
		return nil, err
	}
	if excluded != nil {
		gap.Start = excluded.GetSuccessor()
	}
	for index := below.getEntryCount() - 1; index >= 0; index-- {
		entries.appendEntry(below.getKey(index), below.getValue(index))
	}
	excluded, err = c.readEntries(entries, txn.Span{Start: key, End: gap.End}, false, pageBytes)
	if excluded != nil {
		gap.End = excluded
	}
	if err != nil || gap.IsEmpty() {
		return nil, err
	}
	return entries.buildPage(gap, 0, entries.getEntryCount()), nil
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

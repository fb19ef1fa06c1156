package rangecache

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxGrownBytes bounds the entries that replace one page in one Apply, so that a bulk load does not evict the working set.
const maxGrownBytes = 16 * pageBytes

// Writes is changes of distinct keys, in key order. An empty value deletes its key.
type Writes interface {
	GetEntryCount() int
	GetEntry(index int) (key, value []byte)
}

// Apply updates the pages with writes, which every new read of the source already sees.
func (c *Cache) Apply(writes Writes) {
	// A page that enters the index from here on was loaded in the new generation, and so has the writes.
	c.mutex.Lock()
	c.generation.Add(1)
	c.mutex.Unlock()

	var replacements []*page
	for first := 0; first < writes.GetEntryCount(); {
		key, _ := writes.GetEntry(first)
		old := c.index.findPage(key, false)
		if old == nil {
			next := c.index.findNext(key)
			if next == nil {
				return
			}
			first = skipWrites(writes, first, next.span.Start)
			continue
		}
		end := skipWrites(writes, first, old.span.End)
		replacements = mergeWrites(replacements[:0], old, writes, first, end)
		c.replacePage(old, replacements)
		first = end
	}
}

// skipWrites returns the first index from index on whose key is at least limit.
func skipWrites(writes Writes, index int, limit txn.Key) int {
	for count := writes.GetEntryCount(); index < count; index++ {
		if key, _ := writes.GetEntry(index); bytes.Compare(key, limit) >= 0 {
			break
		}
	}
	return index
}

// mergeWrites appends the pages that result from old and the writes from index first up to end. They cover the
// span of old up to the first write that does not fit.
func mergeWrites(pages []*page, old *page, writes Writes, first, end int) []*page {
	entries := acquireBuffer()
	defer entryBuffers.Put(entries)
	span, copiedCount, entryCount := old.span, 0, old.getEntryCount()
	for index := first; index < end; index++ {
		key, value := writes.GetEntry(index)
		belowCount := old.countBelow(key)
		if len(key)+len(value) > maxEntryBytes || len(entries.data) > maxGrownBytes {
			span.End, entryCount = key, belowCount
			break
		}
		entries.copyEntries(old, copiedCount, belowCount)
		copiedCount = belowCount
		if belowCount < entryCount && bytes.Equal(old.getKey(belowCount), key) {
			copiedCount++
		}
		if len(value) > 0 {
			entries.appendEntry(key, value)
		}
	}
	if span.IsEmpty() {
		return pages
	}
	entries.copyEntries(old, copiedCount, entryCount)
	return entries.buildPages(pages, span)
}

// replacePage does nothing if old has been evicted.
func (c *Cache) replacePage(old *page, replacements []*page) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.index.findNext(old.span.Start) != old {
		return
	}
	if len(replacements) == 0 {
		c.removePage(old)
		return
	}
	for _, replacement := range replacements {
		replacement.isReferenced.Store(old.isReferenced.Load())
		c.insertPage(replacement)
	}
	if replacements[0].getEntryCount() == 0 {
		c.mergeIntoPrevious(replacements[0])
	}
	c.evictExcess()
}

// mergeIntoPrevious gives the span of empty to the adjacent page below it, if any. So a scan passes any number of
// deleted entries, such as those at the head of a queue, in one step.
func (c *Cache) mergeIntoPrevious(empty *page) {
	previous := c.index.findPage(empty.span.Start, true)
	if previous == nil {
		return
	}
	entries := acquireBuffer()
	defer entryBuffers.Put(entries)
	entries.copyEntries(previous, 0, previous.getEntryCount())
	merged := entries.buildPage(txn.Span{Start: previous.span.Start, End: empty.span.End}, 0, entries.getEntryCount())
	merged.isReferenced.Store(previous.isReferenced.Load() || empty.isReferenced.Load())
	c.removePage(empty)
	c.insertPage(merged)
}

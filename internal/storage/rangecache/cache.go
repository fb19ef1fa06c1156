// Package rangecache caches ranges of a sorted key-value store. A page holds all entries of one span of a
// relation, so one lookup answers a point read, a read of an absent key or a short scan, whatever number of
// levels and tombstones the store would have to merge. Writes update the pages that they fall into.
//
// Pages are immutable and the index changes by atomic stores, so a hit takes no lock.
package rangecache

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxScanFillCount bounds the fills of one scan, so that a long scan does not evict the working set.
const maxScanFillCount = 2

// Visitor receives an entry, which is valid only during the call, and reports whether the scan continues.
type Visitor = func(key, value []byte) (proceed bool, err error)

// Source is the store behind a Cache. No value is empty.
type Source interface {
	// Get returns a copy of the value at key, or nil.
	Get(key []byte) ([]byte, error)
	// Scan visits the entries from start up to but excluding end.
	Scan(start, end []byte, isReverse bool, visit Visitor) error
}

// Cache is a Source with the contents of another. It is goroutine-safe, except that only one Apply may run at a
// time. From a change of the source until its Apply returns, each changed key has its old or its new value.
type Cache struct {
	source        Source
	capacityBytes atomic.Int64
	index         pageIndex
	// generation counts the calls of Apply and Clear. A page that was loaded across one may be outdated.
	generation atomic.Uint64
	byteCount  atomic.Int64
	admission  admissionPolicy

	// mutex guards clockHand, and the changes of index and byteCount.
	mutex sync.Mutex
	// clockHand is the key at which the search for the next page to evict starts.
	clockHand txn.Key
}

// New returns an empty Cache of source that holds at most capacityBytes.
func New(source Source, capacityBytes int64) *Cache {
	c := &Cache{source: source}
	c.SetCapacity(capacityBytes)
	return c
}

// SetCapacity replaces the capacityBytes of New, and drops all pages.
func (c *Cache) SetCapacity(capacityBytes int64) {
	c.capacityBytes.Store(capacityBytes)
	c.Clear()
}

// Clear drops all pages. It replaces Apply after a change of the source whose outcome is unknown.
func (c *Cache) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.generation.Add(1)
	c.byteCount.Store(0)
	c.index.root.Store(nil)
}

// isCacheable reports whether span lies within the prefix span of one relation.
func isCacheable(span txn.Span) bool {
	const length = txn.KeyPrefixLength
	return len(span.Start) >= length && bytes.HasPrefix(span.End, span.Start[:length]) && string(span.End[length:]) <= "\xff"
}

// usePage is findPage, and also protects the page from the next eviction.
func (c *Cache) usePage(bound txn.Key, isReverse bool) *page {
	found := c.index.findPage(bound, isReverse)
	if found != nil {
		c.admission.recordHit()
		if !found.isReferenced.Load() {
			found.isReferenced.Store(true)
		}
	}
	return found
}

// Get implements Source.
func (c *Cache) Get(key []byte) ([]byte, error) {
	if found := c.usePage(key, false); found != nil {
		if index := found.countBelow(key); index < found.getEntryCount() && bytes.Equal(found.getKey(index), key) {
			return bytes.Clone(found.getValue(index)), nil
		}
		return nil, nil
	}
	value, err := c.source.Get(key)
	// The source's filters make an absent key too cheap to be worth a page.
	if err == nil && value != nil && len(key)+len(value) <= maxEntryBytes && isCacheable(txn.Span{Start: key, End: key}) {
		err = c.fillPages(key)
	}
	return value, err
}

// Scan implements Source.
func (c *Cache) Scan(start, end []byte, isReverse bool, visit Visitor) (err error) {
	rest := txn.Span{Start: start, End: end}
	if !isCacheable(rest) {
		return c.source.Scan(start, end, isReverse, visit)
	}
	for fillCount, proceed := 0, true; proceed && !rest.IsEmpty(); {
		bound := rest.Start
		if isReverse {
			bound = rest.End
		}
		found := c.usePage(bound, isReverse)
		if found == nil && fillCount < maxScanFillCount {
			fillCount++
			if err := c.fillPages(bound); err != nil {
				return err
			}
			found = c.index.findPage(bound, isReverse)
		}
		if found == nil {
			return c.source.Scan(rest.Start, rest.End, isReverse, visit)
		}
		proceed, err = found.visitEntries(rest, isReverse, visit)
		if isReverse {
			rest.End = found.span.Start
		} else {
			rest.Start = found.span.End
		}
	}
	return err
}

package rangecache

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// A fill costs about as much as eight misses. These rates limit the fills of a full Cache to a quarter of what its
	// hits save, plus 1% of what its misses cost.
	fillCredit, hitCredit, missCredit = 1024, 32, 1
	maxCredit                         = 64 * fillCredit
	recentMissCount                   = 256
	// maxSparedPageCount bounds the referenced pages that one eviction passes.
	maxSparedPageCount = 32
)

// admissionPolicy decides which misses may evict a page, so that random reads of far more data than the
// capacity cost little more than without a Cache. Its races only change which pages are cached.
type admissionPolicy struct {
	credit atomic.Int64
	// recentMisses holds hashes of keys. One that misses twice is admitted without credit.
	recentMisses [recentMissCount]atomic.Uint64
}

func (a *admissionPolicy) recordHit() {
	if a.credit.Load() < maxCredit {
		a.credit.Add(hitCredit)
	}
}

func (a *admissionPolicy) admitMiss(key txn.Key) bool {
	if a.credit.Add(missCredit) >= fillCredit {
		a.credit.Add(-fillCredit)
		return true
	}
	hash := xxhash.Sum64(key)
	return a.recentMisses[hash%recentMissCount].Swap(hash) == hash
}

// insertPage adds p, in place of the page with the same start if there is one.
func (c *Cache) insertPage(p *page) {
	addedBytes := p.measureBytes()
	replaced := c.index.setPage(p.span.Start, p)
	if replaced != nil {
		addedBytes -= replaced.measureBytes()
	}
	c.byteCount.Add(int64(addedBytes))
}

func (c *Cache) removePage(p *page) {
	c.index.setPage(p.span.Start, nil)
	c.byteCount.Add(-int64(p.measureBytes()))
}

// evictExcess is the CLOCK algorithm, with the pages in key order.
func (c *Cache) evictExcess() {
	for sparedCount := 0; c.byteCount.Load() > c.capacityBytes.Load(); {
		candidate := c.index.findNext(c.clockHand)
		if candidate == nil {
			candidate = c.index.findNext(nil)
		}
		c.clockHand = candidate.span.End
		wasReferenced := candidate.isReferenced.Swap(false)
		if wasReferenced && sparedCount < maxSparedPageCount {
			sparedCount++
		} else {
			c.removePage(candidate)
			sparedCount = 0
		}
	}
}

package storage

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

const locatorShardCount, locatorWayCount = 256, 4

// keyDigest identifies a key. tag and extraTag have 96 bits together, and are never both zero.
type keyDigest struct {
	tag             uint64
	extraTag, index uint32
}

// cachedLocator describes the stored personal values of one row.
type cachedLocator struct {
	tag        uint64
	valuesHash uint64
	extraTag   uint32
	locator    personal.Locator
}

// locatorSet is ordered from the most recently put element.
type locatorSet [locatorWayCount]cachedLocator

// locatorCache holds the locators of the rows that were recently read or checkpointed. A transaction reads a row before it
// replaces it, so its checkpoint need not read that row again. It is goroutine-safe.
type locatorCache struct {
	seeds [2]maphash.Seed
	// generation grows after each commit of rows, before the checkpoint puts their locators.
	generation atomic.Uint64
	// setCount is the length of the sets of a shard, which are allocated at their first use.
	setCount uint32
	shards   [locatorShardCount]struct {
		sync.Mutex
		sets []locatorSet
	}
}

func newLocatorCache(capacityBytes int64) *locatorCache {
	setCount := max(capacityBytes/locatorShardCount/int64(unsafe.Sizeof(locatorSet{})), 1)
	return &locatorCache{seeds: [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, setCount: uint32(setCount)}
}

func (c *locatorCache) digestKey(key txn.Key) keyDigest {
	second := maphash.Bytes(c.seeds[1], key)
	return keyDigest{tag: maphash.Bytes(c.seeds[0], key) | 1, extraTag: uint32(second), index: uint32(second >> 32)}
}

func (c *locatorCache) hashValues(values personal.Values) uint64 {
	return maphash.Bytes(c.seeds[0], values)
}

// lockSet returns the set of digest, the index of its element or else of the last one, and the mutex that the caller must unlock.
func (c *locatorCache) lockSet(digest keyDigest) (_ *locatorSet, way int, _ *sync.Mutex) {
	shard := &c.shards[digest.index%locatorShardCount]
	shard.Lock()
	if shard.sets == nil {
		shard.sets = make([]locatorSet, c.setCount)
	}
	set := &shard.sets[digest.index/locatorShardCount%c.setCount]
	for way < locatorWayCount-1 && !set[way].hasDigest(digest) {
		way++
	}
	return set, way, &shard.Mutex
}

func (l *cachedLocator) hasDigest(digest keyDigest) bool {
	return l.tag == digest.tag && l.extraTag == digest.extraTag
}

func (c *locatorCache) findLocator(digest keyDigest) (_ cachedLocator, isFound bool) {
	set, way, mutex := c.lockSet(digest)
	defer mutex.Unlock()
	if !set[way].hasDigest(digest) {
		return cachedLocator{}, false
	}
	return set[way], true
}

// putLocator does nothing unless generation, which the caller has loaded before it read the row, is current.
func (c *locatorCache) putLocator(digest keyDigest, locator personal.Locator, valuesHash, generation uint64) {
	set, way, mutex := c.lockSet(digest)
	defer mutex.Unlock()
	if generation == c.generation.Load() {
		copy(set[1:way+1], set[:way])
		set[0] = cachedLocator{tag: digest.tag, extraTag: digest.extraTag, locator: locator, valuesHash: valuesHash}
	}
}

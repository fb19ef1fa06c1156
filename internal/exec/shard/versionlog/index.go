package versionlog

import (
	"bytes"
	"hash/maphash"
	"runtime"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/prefetch"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// The index is open addressing with linear probing. A slot is 0, or holds a Hash in its upper half and
// the address of the key's newest version in its lower half. It is split into tables that grow
// separately, which keeps the pauses short.
const (
	tableCountShift = 8
	minSlotCount    = 8
	slotSize        = 8
	// referencedBit is set in a slot whose key has been used since the cleaner last passed it.
	referencedBit = 1 << 32
)

// Hash is the hash of a key in one Log. Bit 0 is clear and bit 1 is set.
type Hash uint32

type table struct {
	slots    []uint64
	keyCount int
}

func getSlotHash(slot uint64) Hash { return Hash(slot>>32) &^ 1 }

func (t *table) getFirstIndex(hash Hash) int { return int(hash>>2) & (len(t.slots) - 1) }

func (t *table) getNextIndex(index int) int { return (index + 1) & (len(t.slots) - 1) }

// ComputeHash returns the hash of key. The seed is random, so clients cannot choose colliding keys.
func (l *Log) ComputeHash(key txn.Key) Hash { return Hash(maphash.Bytes(l.seed, key))&^3 | 2 }

func (l *Log) getTable(hash Hash) *table { return &l.tables[hash>>(32-tableCountShift)] }

// findSlot returns the slot of key and its newest version, or else the empty slot for it and nil.
func (l *Log) findSlot(key txn.Key, hash Hash) (*uint64, *Entry) {
	t := l.getTable(hash)
	for index := t.getFirstIndex(hash); ; index = t.getNextIndex(index) {
		slot := atomic.LoadUint64(&t.slots[index])
		if slot == 0 {
			return &t.slots[index], nil
		}
		if getSlotHash(slot) == hash {
			if entry := l.getEntry(address(slot)); bytes.Equal(entry.GetKey(), key) {
				return &t.slots[index], entry
			}
		}
	}
}

// Find returns the newest version of key, or nil.
func (l *Log) Find(key txn.Key, hash Hash) *Entry {
	_, entry := l.findSlot(key, hash)
	return entry
}

// Use is Find, and also protects key from the next eviction.
func (l *Log) Use(key txn.Key, hash Hash) *Entry {
	slot, entry := l.findSlot(key, hash)
	if entry != nil && atomic.LoadUint64(slot)&referencedBit == 0 {
		atomic.OrUint64(slot, referencedBit)
	}
	return entry
}

// prefetchSlots loads the first slot of each hash. The loads are independent, so the processor overlaps
// their cache misses.
func (l *Log) prefetchSlots(hashes []Hash) {
	var sum uint64
	for _, hash := range hashes {
		t := l.getTable(hash)
		sum += atomic.LoadUint64(&t.slots[t.getFirstIndex(hash)])
	}
	runtime.KeepAlive(sum)
}

// Prefetch brings the slots and the newest versions of hashes into the processor's cache.
func (l *Log) Prefetch(hashes []Hash) {
	const cacheLineSize, typicalHashCount = 64, 128
	l.prefetchSlots(hashes)
	addresses := make([]address, 0, typicalHashCount)
	for _, hash := range hashes {
		if a, isFound := l.findAddress(hash); isFound {
			addresses = append(addresses, a)
		}
	}
	var sum byte
	for _, a := range addresses {
		data := l.getBytes(a)
		sum += data[0] + data[min(cacheLineSize, len(data)-1)] + data[min(2*cacheLineSize, len(data)-1)]
	}
	runtime.KeepAlive(sum)
}

// StartSlotPrefetch starts to load the first slot of hash, and returns at once.
func (l *Log) StartSlotPrefetch(hash Hash) {
	t := l.getTable(hash)
	prefetch.GetObjectRange(&t.slots[t.getFirstIndex(hash)]).Prefetch()
}

// StartEntryPrefetch starts to load the newest version of hash. It should follow StartSlotPrefetch by a few hundred nanoseconds.
func (l *Log) StartEntryPrefetch(hash Hash) {
	const headerAndKeyBytes = 80
	if a, isFound := l.findAddress(hash); isFound {
		prefetch.GetArrayRange(l.getBytes(a), headerAndKeyBytes).Prefetch()
	}
}

// findAddress returns the newest version of the first key that has hash.
func (l *Log) findAddress(hash Hash) (_ address, isFound bool) {
	t := l.getTable(hash)
	for index := t.getFirstIndex(hash); ; index = t.getNextIndex(index) {
		if slot := atomic.LoadUint64(&t.slots[index]); slot == 0 || getSlotHash(slot) == hash {
			return address(slot), slot != 0
		}
	}
}

// PrefetchForWrites is Prefetch, and also prefetches the memory to which a Write of each of hashes appends.
func (l *Log) PrefetchForWrites(hashes []Hash) {
	const typicalEntryBytes = 128
	l.Prefetch(hashes)
	prefetch.GetArrayRange(l.dirty[len(l.dirty):], 1).Prefetch()
	prefetch.GetArrayRange(l.free, typicalEntryBytes*uintptr(len(hashes))).Prefetch()
}

// countInsertion notes that an empty slot of the table of hash has been filled.
func (l *Log) countInsertion(hash Hash) {
	t := l.getTable(hash)
	if t.keyCount++; 3*t.keyCount < 2*len(t.slots) {
		return
	}
	slots := t.slots
	t.slots, l.indexBytes = make([]uint64, 2*len(slots)), l.indexBytes+slotSize*len(slots)
	for _, slot := range slots {
		if slot == 0 {
			continue
		}
		index := t.getFirstIndex(getSlotHash(slot))
		for t.slots[index] != 0 {
			index = t.getNextIndex(index)
		}
		t.slots[index] = slot
	}
}

// removeSlot empties the slot that refers to a, and moves later slots back to close the gap.
func (l *Log) removeSlot(hash Hash, a address) {
	t := l.getTable(hash)
	gap, mask := t.getFirstIndex(hash), len(t.slots)-1
	for address(t.slots[gap]) != a {
		gap = t.getNextIndex(gap)
	}
	for index := t.getNextIndex(gap); t.slots[index] != 0; index = t.getNextIndex(index) {
		if first := t.getFirstIndex(getSlotHash(t.slots[index])); (index-first)&mask >= (index-gap)&mask {
			t.slots[gap], gap = t.slots[index], index
		}
	}
	t.slots[gap] = 0
	t.keyCount--
}

// loadAddress reads a slot that a concurrent Use may be changing.
func loadAddress(slot *uint64) address { return address(atomic.LoadUint64(slot)) }

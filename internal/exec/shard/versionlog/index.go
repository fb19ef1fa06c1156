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
	// typicalHashCount is the number of hashes that Prefetch handles without allocating.
	typicalHashCount = 128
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
	l.prefetchEntries(hashes, make([]address, 0, typicalHashCount))
}

// prefetchEntries is Prefetch, and appends the addresses of those versions to addresses.
func (l *Log) prefetchEntries(hashes []Hash, addresses []address) []address {
	const cacheLineSize = 64
	l.prefetchSlots(hashes)
	for _, hash := range hashes {
		t := l.getTable(hash)
		for index := t.getFirstIndex(hash); atomic.LoadUint64(&t.slots[index]) != 0; index = t.getNextIndex(index) {
			if slot := atomic.LoadUint64(&t.slots[index]); getSlotHash(slot) == hash {
				addresses = append(addresses, address(slot))
				break
			}
		}
	}
	var sum byte
	for _, a := range addresses {
		data := l.getBytes(a)
		sum += data[0] + data[min(cacheLineSize, len(data)-1)] + data[min(2*cacheLineSize, len(data)-1)]
	}
	runtime.KeepAlive(sum)
	return addresses
}

// PrefetchForWrites is Prefetch, and also prefetches the other memory that a Write of each of hashes uses.
func (l *Log) PrefetchForWrites(hashes []Hash) {
	const typicalEntryBytes = 128
	for _, a := range l.prefetchEntries(hashes, make([]address, 0, typicalHashCount)) {
		if index := int(l.getEntry(a).link); index < len(l.dirty) {
			prefetch.GetObjectRange(&l.dirty[index]).Prefetch()
		}
	}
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

package txn

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// GlobalBits is a Bloom filter of the keys and relations of the Global home, with one bit for each.
type GlobalBits uint64

const globalBitCount = 64

// GetKeyBit returns the bit that stands for a read of the Global key k.
func (k Key) GetKeyBit() GlobalBits { return 1 << (xxhash.Sum64(k) % globalBitCount) }

// GetRelationBit returns the bit that stands for a scan in the relation of the Global key k.
func (k Key) GetRelationBit() GlobalBits { return k[:KeyPrefixLength].GetKeyBit() }

// GlobalChanges tells whether a program that ran in an earlier era would see the same Global home now.
type GlobalChanges struct {
	// systemEra is the last era that may have changed a system relation, such as the catalog. Every program depends on those.
	systemEra Era
	// tableEras holds, for each of the GlobalBits, the last era that has changed such a row of a global table.
	tableEras [globalBitCount]Era
}

// RecordChange notes that the row of key changes at the start of era.
func (c *GlobalChanges) RecordChange(key Key, era Era) {
	if key.GetRelation() < FirstUserRelationID {
		c.RecordUnknownChanges(era)
		return
	}
	for _, bit := range [...]GlobalBits{key.GetKeyBit(), key.GetRelationBit()} {
		last := &c.tableEras[bits.TrailingZeros64(uint64(bit))]
		*last = max(*last, era)
	}
}

// RecordUnknownChanges notes that anything may change at the start of era.
func (c *GlobalChanges) RecordUnknownChanges(era Era) { c.systemEra = max(c.systemEra, era) }

// IsUnchangedSince reports whether no era above era has changed a system relation or one of reads. c may be nil, which means unknown.
func (c *GlobalChanges) IsUnchangedSince(era Era, reads GlobalBits) bool {
	if c == nil || c.systemEra > era {
		return false
	}
	for ; reads != 0; reads &= reads - 1 {
		if c.tableEras[bits.TrailingZeros64(uint64(reads))] > era {
			return false
		}
	}
	return true
}

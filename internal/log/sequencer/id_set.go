package sequencer

import "github.com/domicile-db/domicile/internal/base/txn"

// serialsPerBlock is the width of idBlock.bits.
const serialsPerBlock = 64

// idSet remembers IDs at least until their expiry. An origin's serials are consecutive, so it stores them as bitmaps,
// which stay in the processor's cache.
type idSet struct {
	members map[blockKey]idBlock
	// queue has one element for each block, with the expiry that it had when the element was appended.
	queue []expiringID
}

type idBlock struct {
	bits uint64
	// expiry is the highest of the block's IDs.
	expiry txn.Time
}

type expiringID struct {
	id     blockKey
	expiry txn.Time
}

// blockKey is the first ID of a block. Unlike txn.ID it has no padding, so a map hashes it in one step.
type blockKey struct{ origin, serial uint64 }

func locateID(id txn.ID) (first blockKey, bit uint64) {
	offset := id.Serial % serialsPerBlock
	return blockKey{origin: uint64(id.Origin), serial: id.Serial - offset}, 1 << offset
}

// idBitmap is a set of IDs without expiries.
type idBitmap map[blockKey]uint64

// tryAdd returns false if b has id already.
func (b idBitmap) tryAdd(id txn.ID) bool {
	first, bit := locateID(id)
	bits := b[first]
	b[first] = bits | bit
	return bits&bit == 0
}

func (b idBitmap) remove(id txn.ID) {
	first, bit := locateID(id)
	if bits := b[first] &^ bit; bits != 0 {
		b[first] = bits
	} else {
		delete(b, first)
	}
}

func (set *idSet) add(id txn.ID, expiry txn.Time) {
	if set.members == nil {
		set.members = map[blockKey]idBlock{}
	}
	first, bit := locateID(id)
	block := set.members[first]
	if block.bits == 0 {
		set.queue = append(set.queue, expiringID{id: first, expiry: expiry})
	}
	set.members[first] = idBlock{bits: block.bits | bit, expiry: max(block.expiry, expiry)}
}

func (set *idSet) contains(id txn.ID) bool {
	first, bit := locateID(id)
	return set.members[first].bits&bit != 0
}

func (set *idSet) removeExpired(horizon txn.Time) {
	for ; len(set.queue) > 0 && set.queue[0].expiry < horizon; set.queue = set.queue[1:] {
		first := set.queue[0].id
		if expiry := set.members[first].expiry; expiry < horizon {
			delete(set.members, first)
		} else {
			set.queue = append(set.queue, expiringID{id: first, expiry: expiry})
		}
	}
}

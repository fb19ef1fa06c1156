package sequencer

import "github.com/domicile-db/domicile/internal/base/txn"

// serialsPerBlock is the width of idBlock.bits.
const serialsPerBlock = 64

// idSet remembers IDs at least until their expiry. An origin's serials are consecutive, so it stores them as bitmaps,
// which stay in the processor's cache.
type idSet struct {
	// members is keyed by the first ID of each block.
	members map[txn.ID]idBlock
	// queue has one element for each block, with the expiry that it had when the element was appended.
	queue []expiringID
}

type idBlock struct {
	bits uint64
	// expiry is the highest of the block's IDs.
	expiry txn.Time
}

type expiringID struct {
	id     txn.ID
	expiry txn.Time
}

func locateID(id txn.ID) (first txn.ID, bit uint64) {
	offset := id.Serial % serialsPerBlock
	return txn.ID{Origin: id.Origin, Serial: id.Serial - offset}, 1 << offset
}

func (set *idSet) add(id txn.ID, expiry txn.Time) {
	if set.members == nil {
		set.members = map[txn.ID]idBlock{}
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

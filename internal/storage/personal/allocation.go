package personal

import (
	"math/bits"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A subject's rows arrive over years, and its erasure syncs each file that has one of them. So a large pool is divided into stripes:
// a new entry goes to a file whose number is congruent to its row's bucket, modulo the stripe count. That count is a power of two,
// so a stripe only ever splits. No reader depends on the stripes (journal/large-stores.md).

const (
	// defaultFileBytes is the size of a full file, unless one slot is larger.
	defaultFileBytes = 256 << 20
	// A pool has one stripe for each filesPerStripe full files, and at most maxStripeCount. A checkpoint syncs a file of each.
	filesPerStripe, maxStripeCount = 4, 64
	// A full file gets new entries once 1/refillDivisor of its slots are unused. Each of a few scattered ones would cost a disk read.
	refillDivisor = 16
)

type stripe struct {
	pool
	index uint32
}

// allocator selects the files for the new entries of one Update.
type allocator struct {
	store *Store
	// stripeMasks holds the stripe count of each pool, minus one.
	stripeMasks map[pool]uint32
	// available lists the files of each stripe that take entries, lowest number first.
	available  map[stripe][]*slotFile
	hasNewFile bool
}

func newAllocator(s *Store) allocator {
	a := allocator{store: s, stripeMasks: map[pool]uint32{}, available: map[stripe][]*slotFile{}}
	files, poolBytes := s.listFiles(), map[pool]int64{}
	for _, f := range files {
		poolBytes[f.pool] += f.getOffset(f.slotCount)
	}
	for target, byteCount := range poolBytes {
		stripeCount := min(max(byteCount/(filesPerStripe*s.fileBytes), 1), maxStripeCount)
		a.stripeMasks[target] = 1<<(bits.Len64(uint64(stripeCount))-1) - 1
	}
	for _, f := range files {
		if f.getOffset(f.slotCount) < s.fileBytes || len(f.freeSlots)*refillDivisor >= int(f.slotCount) {
			target := stripe{f.pool, f.number & a.stripeMasks[f.pool]}
			a.available[target] = append(a.available[target], f)
		}
	}
	return a
}

// selectFile returns a file of target with room for the entry of key, which is nil for the state.
func (a *allocator) selectFile(target pool, key txn.Key) (*slotFile, error) {
	selected, mask := stripe{pool: target}, a.stripeMasks[target]
	if mask > 0 && key != nil {
		selected.index = uint32(key.GetBucket()) & mask
	}
	files := a.available[selected]
	for len(files) > 0 && len(files[0].freeSlots) == 0 && files[0].getOffset(files[0].slotCount) >= a.store.fileBytes {
		files = files[1:]
		a.available[selected] = files
	}
	if len(files) > 0 {
		return files[0], nil
	}
	a.store.lastFileNumber += 1 + (selected.index-a.store.lastFileNumber-1)&mask
	created := &slotFile{pool: target, number: a.store.lastFileNumber}
	a.available[selected], a.hasNewFile = []*slotFile{created}, true
	return created, a.store.openFile(created)
}

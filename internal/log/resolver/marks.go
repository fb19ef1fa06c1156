package resolver

import (
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/prefetch"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// markKind distinguishes the marks of one hash.
type markKind uint32

const (
	keyAssigned markKind = iota
	keyAdded
	// partitionWritten is any write to the keys of one relation and partition value.
	partitionWritten
	partitionSpanWritten
	markKindCount
)

// marksPerSet makes a markSet one cache line.
const marksPerSet = 7

type markSet struct {
	tags    [marksPerSet]uint32
	batches [marksPerSet]batchNumber
	// evicted is the newest batch of a mark that the set has dropped. It stands for every tag that the set lacks.
	evicted batchNumber
	_       uint32
}

// markTable is a set-associative map from a hash to an upper bound on the last batch that wrote it.
type markTable struct {
	// sets is nil until the first mark, so an idle home takes no memory.
	sets                  []markSet
	setCount, maxSetCount uint64
	// grownAt is the batch of the last growth. Reads from before it say nothing about the current size.
	grownAt batchNumber
	// pending holds the newest marks while their sets are being prefetched. The next one replaces that at pendingIndex.
	pending      [pendingMarkCount]pendingMark
	pendingIndex int
}

const pendingMarkCount = 8

// pendingMark is unused if batch is 0.
type pendingMark struct {
	hash  uint64
	kind  markKind
	batch batchNumber
}

func newMarkTable(byteCount int) markTable {
	setCount := max(uint64(byteCount)/uint64(unsafe.Sizeof(markSet{})), 1)
	return markTable{setCount: setCount, maxSetCount: setCount * maxMarkGrowthFactor}
}

// maxMarkGrowthFactor bounds growIfEvicted.
const maxMarkGrowthFactor = 8

// growIfEvicted doubles t if the set of hash has dropped a mark that is newer than batch seen. Each half of a set starts as a copy of it.
func (t *markTable) growIfEvicted(hash uint64, seen, current batchNumber) {
	if t.sets == nil || t.setCount == t.maxSetCount || seen < t.grownAt {
		return
	}
	if set, _ := t.locateMark(hash, keyAssigned); set.evicted <= seen {
		return
	}
	sets := make([]markSet, 2*t.setCount)
	for index := range sets {
		sets[index] = t.sets[index/2]
	}
	t.sets, t.setCount, t.grownAt = sets, 2*t.setCount, current
}

func (t *markTable) locateMark(hash uint64, kind markKind) (set *markSet, tag uint32) {
	return &t.sets[(hash>>32)*t.setCount>>32], uint32(hash)*uint32(markKindCount) + uint32(kind)
}

// prefetchedKeyCount is the number of keys whose cache misses overlap.
const prefetchedKeyCount = 8

// prefetchKeys loads the sets of the first prefetchedKeyCount keys together.
func (t *markTable) prefetchKeys(keys []txn.KeyAccess) {
	if t.sets == nil {
		return
	}
	for i := range min(len(keys), prefetchedKeyCount) {
		set, _ := t.locateMark(xxhash.Sum64(keys[i].Key), keyAssigned)
		prefetch.GetObjectRange(set).Prefetch()
	}
}

// setMark takes batches in ascending order.
func (t *markTable) setMark(hash uint64, kind markKind, batch batchNumber) {
	if t.sets == nil {
		t.sets = make([]markSet, t.setCount)
	}
	set, _ := t.locateMark(hash, kind)
	prefetch.GetObjectRange(set).Prefetch()
	oldest := &t.pending[t.pendingIndex]
	if oldest.batch != 0 {
		t.storeMark(oldest.hash, oldest.kind, oldest.batch)
	}
	*oldest, t.pendingIndex = pendingMark{hash, kind, batch}, (t.pendingIndex+1)%pendingMarkCount
}

func (t *markTable) clearMarks() {
	clear(t.sets)
	clear(t.pending[:])
	t.grownAt = 0
}

func (t *markTable) storeMark(hash uint64, kind markKind, batch batchNumber) {
	set, tag := t.locateMark(hash, kind)
	oldest := 0
	for i := range marksPerSet {
		if set.tags[i] == tag {
			set.batches[i] = batch
			return
		}
		if set.batches[i] < set.batches[oldest] {
			oldest = i
		}
	}
	set.evicted, set.tags[oldest], set.batches[oldest] = set.batches[oldest], tag, batch
}

func (t *markTable) getMark(hash uint64, kind markKind) batchNumber {
	batch := t.getStoredMark(hash, kind)
	for i := range t.pending {
		if mark := &t.pending[i]; mark.hash == hash && mark.kind == kind {
			batch = max(batch, mark.batch)
		}
	}
	return batch
}

func (t *markTable) getStoredMark(hash uint64, kind markKind) batchNumber {
	if t.sets == nil {
		return 0
	}
	set, tag := t.locateMark(hash, kind)
	for i := range marksPerSet {
		if set.tags[i] == tag {
			return set.batches[i]
		}
	}
	return set.evicted
}

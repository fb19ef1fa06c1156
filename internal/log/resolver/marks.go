package resolver

import "unsafe"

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
	sets     []markSet
	setCount uint64
}

func newMarkTable(byteCount int) markTable {
	return markTable{setCount: max(uint64(byteCount)/uint64(unsafe.Sizeof(markSet{})), 1)}
}

func (t *markTable) locateMark(hash uint64, kind markKind) (set *markSet, tag uint32) {
	return &t.sets[(hash>>32)*t.setCount>>32], uint32(hash)*uint32(markKindCount) + uint32(kind)
}

// setMark takes batches in ascending order.
func (t *markTable) setMark(hash uint64, kind markKind, batch batchNumber) {
	if t.sets == nil {
		t.sets = make([]markSet, t.setCount)
	}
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

package shard

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
)

const (
	// minDeletedKeyCount is the number of deleted keys at the start of a page from which their span is recorded.
	minDeletedKeyCount  = 4
	maxDeletedSpanCount = 4096
	// Adjacent spans merge only within 1<<deletionIntervalShift microseconds. So a snapshot that is a little older
	// than the newest deletion still skips the others.
	deletionIntervalShift = 17
)

// deletedSpan has no pending key, and no row at position or above.
type deletedSpan struct {
	txn.Span
	position txn.Position
}

// deletedSpans lets a scan skip the deleted keys that an earlier one has passed, such as those at the head of a
// queue. They stay listed for as long as a snapshot may need their rows.
type deletedSpans struct {
	// mutex orders the readers, which share the latch. A method for the holder of the write latch does not take it.
	mutex sync.Mutex
	// spans is disjoint and in key order.
	spans []deletedSpan
	// relationMask has the getRelationBit of each span that has ever been added, so that most writes need no search.
	relationMask uint64
	runs         deletionRuns
}

func getRelationBit(key txn.Key) uint64 { return 1 << (getRelationKey(key) % 64) }

// countBelow returns the number of spans whose keys are all less than key.
func (d *deletedSpans) countBelow(key txn.Key) int {
	return sort.Search(len(d.spans), func(index int) bool { return bytes.Compare(d.spans[index].End, key) > 0 })
}

// trimSpan returns span without the keys at the start of a scan that are known to have no row at position, and the
// newest deletion among them. The result may be empty.
func (d *deletedSpans) trimSpan(span txn.Span, isReverse bool, position txn.Position) (_ txn.Span, deletion txn.Position) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for !span.IsEmpty() {
		index := d.countBelow(span.Start)
		if isReverse {
			index = sort.Search(len(d.spans), func(index int) bool { return bytes.Compare(d.spans[index].End, span.End) >= 0 })
		}
		if index == len(d.spans) || position.Less(d.spans[index].position) {
			break
		}
		switch deleted := &d.spans[index]; {
		case isReverse && bytes.Compare(deleted.Start, span.End) < 0:
			span.End = deleted.Start
		case !isReverse && deleted.Contains(span.Start):
			span.Start = deleted.End
		default:
			return span, deletion
		}
		deletion = txn.MaxPosition(deletion, d.spans[index].position)
	}
	return span, deletion
}

// removeKey is called under the write latch when key gets a version or a placeholder.
func (d *deletedSpans) removeKey(key txn.Key) {
	if d.relationMask&getRelationBit(key) == 0 {
		return
	}
	if index := d.countBelow(key); index < len(d.spans) && d.spans[index].Contains(key) {
		d.removeSpan(txn.Span{Start: slices.Clone(key), End: key.GetSuccessor()})
	}
}

// removeSpan takes the keys of removed out of all spans, and returns the number of spans below it.
func (d *deletedSpans) removeSpan(removed txn.Span) int {
	first := d.countBelow(removed.Start)
	end := first
	var remainders []deletedSpan
	for ; end < len(d.spans) && d.spans[end].Overlaps(removed); end++ {
		for _, rest := range [...]txn.Span{{Start: d.spans[end].Start, End: removed.Start}, {Start: removed.End, End: d.spans[end].End}} {
			if !rest.IsEmpty() && len(d.spans)+len(remainders) <= maxDeletedSpanCount {
				remainders = append(remainders, deletedSpan{rest, d.spans[end].position})
			}
		}
	}
	d.spans = slices.Replace(d.spans, first, end, remainders...)
	return d.countBelow(removed.Start)
}

// addSpan records added, which the caller has examined under the latch that it still holds. It copies the keys.
func (d *deletedSpans) addSpan(added deletedSpan) {
	added.Start, added.End = slices.Clone(added.Start), slices.Clone(added.End)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.spans) >= maxDeletedSpanCount {
		return
	}
	d.relationMask |= getRelationBit(added.Start)
	index := d.removeSpan(added.Span)
	d.spans = slices.Insert(d.spans, index, added)
	d.mergeIntoPrevious(index + 1)
	d.mergeIntoPrevious(index)
}

func (d *deletedSpans) mergeIntoPrevious(index int) {
	if index == 0 || index == len(d.spans) {
		return
	}
	previous, next := &d.spans[index-1], &d.spans[index]
	if bytes.Equal(previous.End, next.Start) && previous.position.Time>>deletionIntervalShift == next.position.Time>>deletionIntervalShift {
		previous.End, previous.position = next.End, txn.MaxPosition(previous.position, next.position)
		d.spans = slices.Delete(d.spans, index, index+1)
	}
}

// dropCollectedSpans removes the deleted spans whose keys are no longer listed. The caller holds the write latch.
func (s *versionStore) dropCollectedSpans() {
	s.deleted.spans = slices.DeleteFunc(s.deleted.spans, func(deleted deletedSpan) bool { return !s.getTombstone(deleted.Start).Less(deleted.position) })
}

// leadingDeletions tracks the deleted keys with which a scan begins.
type leadingDeletions struct {
	keyCount int
	position txn.Position
	// limit is a key such that the scan has found only deleted keys before it.
	limit      txn.Key
	isComplete bool
}

// addKey takes the next key of the scan, with its newest version or nil if it has only a stored row.
func (l *leadingDeletions) addKey(key txn.Key, newest *versionlog.Entry) {
	if l.isComplete {
		return
	}
	l.limit, l.isComplete = key, newest == nil || newest.IsPending() || newest.GetDataLength() > 0
	if !l.isComplete {
		l.keyCount, l.position = l.keyCount+1, txn.MaxPosition(l.position, newest.GetPosition())
	}
}

// recordDeletions takes the result of a scan of span, throughout which the caller has held the latch.
func (d *deletedSpans) recordDeletions(span txn.Span, isReverse bool, leading *leadingDeletions) {
	if leading.keyCount < minDeletedKeyCount {
		return
	}
	if isReverse {
		span.Start = leading.limit.GetSuccessor()
	} else {
		span.End = leading.limit
	}
	d.addSpan(deletedSpan{span, leading.position})
}

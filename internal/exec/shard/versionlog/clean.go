package versionlog

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// The log is cleaned at maxGarbageFactor times the size of its newest versions, even below its capacity,
	// but not below 1/minCleanedShare of that capacity.
	maxGarbageFactor, minCleanedShare = 4, 8
	// One Clean frees one segment, plus cleaningRateFactor times what was appended since the last one, plus
	// 1/sweepCallCount of the log, plus 1/excessCallCount of what exceeds the capacity.
	cleaningRateFactor, sweepCallCount, excessCallCount = 3, 4096, 16
	// sweepInterval is the shortest time between the starts of two sweeps.
	sweepInterval = 2 * time.Minute
)

// Retention says what Clean must keep.
type Retention struct {
	// Horizons holds, by home, the time above which snapshots are protected.
	Horizons []txn.Time
	// Pins holds, by key, the lowest position at which a pending transaction reads it. It may leave out
	// the positions that Horizons protects.
	Pins map[string]txn.Position
	// FindOtherPin, if set, returns the pins that are too many to list in Pins.
	FindOtherPin func(key txn.Key) (txn.Position, bool)
	// ListReaders, if set, returns the sorted positions of the pending transactions that may read key. Clean then drops
	// the unprotected versions between theirs, and calls OnDropBetweenReaders.
	ListReaders          func(key txn.Key) []txn.Position
	OnDropBetweenReaders func()
	// IsDiscarded reports whether nothing can read key any more. It is called only during a sweep.
	IsDiscarded func(key txn.Key) bool
	// OnEvictDeletion learns of each absent row that is evicted.
	OnEvictDeletion func(key txn.Key, position txn.Position)
	// OnSegmentCleaned, if set, is called between segments. The Log may be read until it returns.
	OnSegmentCleaned func()
}

type cleaner struct {
	// cleanedAt is Log.next after the last Clean.
	cleanedAt address
	// A sweep rewrites the first sweptSegmentCount segments, whatever the size of the log.
	sweptSegmentCount int
	isSweepRequested  bool
	sweepStartedAt    txn.Time

	scrubs []scrub

	candidates      []address
	candidateHashes []Hash
	// obsolete is the entries with personal values in the segment that is being dropped.
	obsolete []*Entry
}

// RequestSweep makes Clean drop, within a few minutes, every segment that exists now.
func (l *Log) RequestSweep() { l.isSweepRequested = true }

// IsFull reports whether l is so far above its capacity that it should get no optional fills.
func (l *Log) IsFull() bool { return l.GetByteCount() > l.capacityBytes+l.capacityBytes/8 }

func (l *Log) isOversized() bool {
	return l.GetByteCount() > min(l.capacityBytes, max(maxGarbageFactor*l.newestBytes, l.capacityBytes/minCleanedShare))
}

// Clean does a bounded amount of work toward the capacity. durableEpoch is the newest checkpoint that
// storage has. getRetention is called at most once.
func (l *Log) Clean(now txn.Time, durableEpoch uint64, getRetention func() *Retention) {
	if l.isSweepRequested && l.sweptSegmentCount == 0 && now.HasElapsed(l.sweepStartedAt, sweepInterval) {
		l.closeSegment()
		l.isSweepRequested, l.sweptSegmentCount, l.sweepStartedAt = false, len(l.segments), now
	}
	getRetention = sync.OnceValue(getRetention)
	l.scrubValues(durableEpoch, getRetention)
	excessBytes := max(l.GetByteCount()-l.capacityBytes, 0)
	appendedCount, excessCount := int((l.next-l.cleanedAt)>>l.shift), excessBytes/unitSize>>l.shift
	count := min(1+cleaningRateFactor*appendedCount+excessCount/excessCallCount+len(l.segments)/sweepCallCount, len(l.segments))
	start := l.next
	for ; count > 0 && len(l.segments) > 0 && l.epochs[0] <= durableEpoch && (l.sweptSegmentCount > 0 || l.isOversized()); count-- {
		retention := getRetention()
		if !l.cleanSegment(retention) {
			break
		}
		if retention.OnSegmentCleaned != nil {
			retention.OnSegmentCleaned()
		}
	}
	l.cleanedAt, l.movedUnits = l.next, l.movedUnits+l.next-start
}

// cleanSegment drops the oldest segment, and reports whether that freed at least a tenth of it.
func (l *Log) cleanSegment(retention *Retention) bool {
	data := l.segments[0]
	count := 1 + (len(data)-1)/(unitSize<<l.shift)
	if count == len(l.segments) {
		l.closeSegment()
	}
	l.candidates, l.candidateHashes, l.obsolete = l.candidates[:0], l.candidateHashes[:0], l.obsolete[:0]
	for offset := 0; len(data)-offset >= measureEntry(txn.KeyPrefixLength); {
		a := l.first + address(offset/unitSize)
		entry := l.getEntry(a)
		if entry.keyLength == 0 {
			break
		}
		if entry.personalLength > 0 {
			l.obsolete = append(l.obsolete, entry)
		}
		if offset += entry.getSize(); entry.flags&flagMoved == 0 && (entry.flags&flagSuperseded == 0 || retention.needsSuperseded(entry)) {
			l.candidates, l.candidateHashes = append(l.candidates, a), append(l.candidateHashes, l.ComputeHash(entry.GetKey()))
		}
	}
	l.prefetchSlots(l.candidateHashes)
	neededBytes := 0
	for i, a := range l.candidates {
		switch entry, before := l.getEntry(a), l.next; {
		case entry.flags&flagMoved != 0:
		case entry.flags&flagSuperseded != 0:
			l.moveHistory(entry, l.candidateHashes[i], retention)
			neededBytes += int(l.next-before) * unitSize
		default:
			l.moveOrEvict(entry, a, l.candidateHashes[i], retention)
		}
	}
	for _, entry := range l.obsolete {
		entry.zeroPersonal()
	}
	clear(l.obsolete)
	clear(l.segments[:count])
	l.segments, l.epochs, l.first = l.segments[count:], l.epochs[count:], l.first+address(count)<<l.shift
	l.sweptSegmentCount = max(l.sweptSegmentCount-count, 0)
	return 10*neededBytes < 9*len(data)
}

// protects reports whether a snapshot may read a superseded version.
func (r *Retention) protects(entry *Entry) bool {
	return txn.Time(entry.link)*second > r.Horizons[entry.GetKey().GetHome()]
}

func (r *Retention) findPin(key txn.Key) (txn.Position, bool) {
	pin, isPinned := r.Pins[string(key)]
	if r.FindOtherPin != nil {
		if other, hasOther := r.FindOtherPin(key); hasOther && (!isPinned || other.Less(pin)) {
			return other, true
		}
	}
	return pin, isPinned
}

// needsSuperseded reports whether a snapshot or a pending transaction may read a superseded version.
func (r *Retention) needsSuperseded(entry *Entry) bool {
	_, isPinned := r.findPin(entry.GetKey())
	return isPinned || r.protects(entry)
}

// moveHistory appends oldest again, unless its key's pin lies above it. The later versions move with it,
// so that links keep pointing backwards.
func (l *Log) moveHistory(oldest *Entry, hash Hash, retention *Retention) {
	key := oldest.GetKey()
	slot, newest := l.findSlot(key, hash)
	if newest == nil {
		return
	}
	pin, _ := retention.findPin(key)
	isProtected := retention.protects(oldest)
	var history []*Entry
	for a, entry := address(*slot), newest; entry != nil; a, entry = a-entry.previous, l.follow(a, entry.previous) {
		history = append(history, entry)
		if entry == oldest {
			l.moveEntries(slot, retention.dropUnreadVersions(history))
			return
		}
		if !isProtected && !pin.Less(entry.GetPosition()) {
			return
		}
	}
}

// dropUnreadVersions returns history, which is consecutive versions from the newest backwards, without those that are older
// than every protected one and have no reader. It marks those as moved.
func (r *Retention) dropUnreadVersions(history []*Entry) []*Entry {
	keptCount := len(history)
	for keptCount > 1 && !r.protects(history[keptCount-1]) {
		keptCount--
	}
	if r.ListReaders == nil || len(history)-keptCount < 2 {
		return history
	}
	readers, kept := r.ListReaders(history[0].GetKey()), slices.Clone(history[:keptCount])
	for i := keptCount; i < len(history); i++ {
		readerIndex := sort.Search(len(readers), func(index int) bool { return history[i].GetPosition().Less(readers[index]) })
		if readerIndex < len(readers) && !history[i-1].GetPosition().Less(readers[readerIndex]) {
			kept = append(kept, history[i])
		} else {
			history[i].flags |= flagMoved
			r.OnDropBetweenReaders()
		}
	}
	return kept
}

// moveEntries appends copies of history, which is versions from the one in slot backwards.
func (l *Log) moveEntries(slot *uint64, history []*Entry) {
	newest, source := history[0], address(*slot)
	isDirty, epoch := l.isDirtyAt(newest, source), l.epochs[(source-l.first)>>l.shift]
	var moved *Entry
	var a address
	for i := len(history) - 1; i >= 0; i-- {
		version := history[i].getUnerasedVersion()
		moved, a = l.appendEntry(newest.GetKey(), &version, moved, a)
		history[i].flags |= flagMoved
	}
	l.queueScrub(newest, source)
	moved.flags, l.newestBytes = newest.flags&flagPending, l.newestBytes-newest.getSize()+moved.getSize()
	*slot = *slot>>32<<32 | uint64(a)
	if isDirty {
		moved.link, moved.isInserted, l.dirty[newest.link] = newest.link, newest.isInserted, a
	}
	index := (a - l.first) >> l.shift
	l.epochs[index] = max(l.epochs[index], epoch)
}

// moveOrEvict handles the newest version of a key, which is in a durable checkpoint.
func (l *Log) moveOrEvict(entry *Entry, a address, hash Hash, retention *Retention) {
	key := entry.GetKey()
	slot, _ := l.findSlot(key, hash)
	isUseful := *slot&referencedBit != 0 || entry.rowLength > 0 && 2*l.newestBytes < l.capacityBytes-l.indexBytes
	if isUseful && l.sweptSegmentCount > 0 {
		isUseful = !retention.IsDiscarded(key)
	}
	// Evicting a recent deletion would fail the protected snapshots of its whole relation.
	if isUseful || entry.IsPending() || entry.rowLength == 0 && entry.time > retention.Horizons[key.GetHome()] {
		*slot &^= referencedBit
		l.moveEntries(slot, []*Entry{entry})
		return
	}
	l.removeSlot(hash, a)
	if l.newestBytes -= entry.getSize(); entry.rowLength == 0 {
		retention.OnEvictDeletion(key, entry.GetPosition())
	}
}

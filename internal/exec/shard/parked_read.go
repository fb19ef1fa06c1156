package shard

import (
	"sort"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// maxParkedTime is how long a read waits before it is answered with the reason. The gateway then
	// checks its deadline and asks again, so abandoned reads do not accumulate.
	maxParkedTime = 200 * time.Millisecond
	// If more than maxRetriedCount reads are parked, a turn examines those that have waited for parkedRetryInterval only that often.
	// Otherwise the reads of a home that is behind would slow each of its turns.
	maxRetriedCount     = 256
	parkedRetryInterval = 20 * time.Millisecond
)

// parkedRead is a read whose answer is not final.
type parkedRead struct {
	request ReadRequest
	// parkedAt is the time of the first turn after TryReadOrPark.
	parkedAt txn.Time
	// blocker is the transaction that it waits for, or nil if it waits for the frontier. It has been reused if it is not at blockerPosition.
	blocker         *transaction
	blockerPosition txn.Position
	// wake tells the reader to ask again.
	wake func()
}

// parkedReads is the reads of one home, in the order of their arrival.
type parkedReads struct {
	reads []parkedRead
	// retriedAt is when a turn last examined all of them.
	retriedAt txn.Time
}

func (e *homeEngine) parkRead(read parkedRead) {
	e.parkedMutex.Lock()
	defer e.parkedMutex.Unlock()
	e.newlyParkedReads = append(e.newlyParkedReads, read)
}

// collectParkedReads moves newlyParkedReads to parkedReads.
func (e *homeEngine) collectParkedReads() {
	e.parkedMutex.Lock()
	defer e.parkedMutex.Unlock()
	for i := range e.newlyParkedReads {
		e.newlyParkedReads[i].parkedAt = e.now
	}
	e.parkedReads.reads = append(e.parkedReads.reads, e.newlyParkedReads...)
	clear(e.newlyParkedReads)
	e.newlyParkedReads = e.newlyParkedReads[:0]
}

// retryParkedReads wakes the reads whose wait has ended.
func (e *homeEngine) retryParkedReads(now txn.Time) {
	e.collectParkedReads()
	reads, keptCount := e.parkedReads.reads, 0
	if len(reads) <= maxRetriedCount || now.HasElapsed(e.parkedReads.retriedAt, parkedRetryInterval) {
		e.parkedReads.retriedAt = now
	} else {
		keptCount = sort.Search(len(reads), func(index int) bool { return !now.HasElapsed(reads[index].parkedAt, parkedRetryInterval) })
	}
	for index := keptCount; index < len(reads); index++ {
		if read := &reads[index]; now.HasElapsed(read.parkedAt, maxParkedTime) || !e.isBehind(&read.request) && !read.isBlocked() {
			read.wake()
			continue
		}
		if keptCount != index {
			reads[keptCount] = reads[index]
		}
		keptCount++
	}
	clear(reads[keptCount:])
	e.parkedReads.reads = reads[:keptCount]
}

func (r *parkedRead) isBlocked() bool {
	return r.blocker != nil && r.blocker.position == r.blockerPosition && !r.blocker.isFinished()
}

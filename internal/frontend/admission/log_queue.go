package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// normalSealDelay is the part of a record's wait for its seal that is no sign of a queue. So the queue stands above
	// 100 ms, and has drained at 60.
	normalSealDelay = 50 * time.Millisecond
	// targetSealDelay is the wait at which a standing queue is held. Write sets go stale in a longer one.
	targetSealDelay = 80 * time.Millisecond
)

// Submission is what LogQueue.BeginSubmission has seen.
type Submission struct{ inFlightCount int64 }

// LogQueue watches the queue in front of the log of the node's own home, which all gateways of the region share. Its signal
// is the shortest time from a record's submission to its position. That excludes syncs, and waits for rows and other regions.
//
// The signal arrives only with the commit, so refusing whenever it is high would make the queue oscillate. While the queue stands,
// a gateway instead keeps in flight what it had at that record's submission, less its share of the excess by Little's law.
type LogQueue struct {
	inFlightCount atomic.Int64
	// roundTrip is a time.Duration.
	roundTrip atomic.Int64
	// limit is 0 unless the queue stands.
	limit    atomic.Int64
	detector queueDetector

	mutex sync.Mutex
	// These describe the outcomes since the last sample. fastest had shortestDelay.
	outcomeCount  int
	fastest       Submission
	shortestDelay time.Duration
	// outcomesPerSecond is a moving average.
	outcomesPerSecond float64
}

// SetRoundTrip takes the duration of an exchange with the log's replicas, so that a slow link does not count as a queue.
func (q *LogQueue) SetRoundTrip(duration time.Duration) { q.roundTrip.Store(int64(duration)) }

// BeginSubmission precedes the submission of a record to the own home alone. EndSubmission must follow.
func (q *LogQueue) BeginSubmission() Submission { return Submission{q.inFlightCount.Add(1)} }

// EndSubmission follows the outcome. sealDelay counts only if the record has committed.
func (q *LogQueue) EndSubmission(s Submission, hasCommitted bool, sealDelay time.Duration) {
	if q.inFlightCount.Add(-1); !hasCommitted {
		return
	}
	sealDelay -= time.Duration(q.roundTrip.Load()) / 2
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.outcomeCount++; q.outcomeCount == 1 || sealDelay < q.shortestDelay {
		q.fastest, q.shortestDelay = s, max(sealDelay, 0)
	}
}

func (q *LogQueue) observe(elapsed time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// A sample without an outcome repeats the last delay while records wait, since outcomes come in batches.
	if q.outcomeCount == 0 && q.inFlightCount.Load() == 0 {
		q.shortestDelay = 0
	}
	q.outcomesPerSecond += (float64(q.outcomeCount) - q.outcomesPerSecond*elapsed.Seconds()) / max(elapsed, windowDuration).Seconds()
	q.outcomeCount = 0
	if q.detector.observe(elapsed, max(q.shortestDelay-normalSealDelay, 0)); !q.detector.isStanding {
		q.limit.Store(0)
		return
	}
	excessCount := q.outcomesPerSecond * (q.shortestDelay - targetSealDelay).Seconds()
	q.limit.Store(max(q.fastest.inFlightCount-int64(excessCount), MinConcurrency))
}

func (q *LogQueue) isStanding() bool { return q.limit.Load() > 0 }

func (q *LogQueue) isFull() bool {
	limit := q.limit.Load()
	return limit > 0 && q.inFlightCount.Load() >= limit
}

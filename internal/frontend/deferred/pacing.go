package deferred

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/cache"
)

// A cheap call mostly waits for the logs, so many run at once. Calls that compute would share the processors
// until all time out, and each then occupies the one executor of every node. So those take turns.

const (
	// maxCheapRunTime is how long a dry run may compute without a turn.
	maxCheapRunTime = 3 * time.Millisecond
	// pauseFactor is the mean time from the end of an expensive dry run to the next turn, in durations of that run. It
	// covers the two further runs of the commit. The three zones then use about a third of an executor.
	pauseFactor = 7
	// maxWaiterCount bounds the slots that wait for a turn, so that the others stay free for cheap calls.
	maxWaiterCount = maxRunningCallCount / 4

	// initialTimeout bounds a call's first attempt, and the time for which any attempt may ask to sleep.
	initialTimeout = 10 * time.Second
	// maxTimeoutCount is the number of attempts on one node that exceed the latter bound, at which a call fails.
	maxTimeoutCount = 3
	// maxBusyPollInterval is the time between two polls of a routine from which it has waited, and not run.
	maxBusyPollInterval = time.Second
	// callRecordCapacity bounds callPacer.records.
	callRecordCapacity = 1 << 17
)

var errNeedsTurn = errors.New("the deferred call exceeds maxCheapRunTime")

// callPacer is shared by all queues of a node.
type callPacer struct {
	// turn has an element while an expensive call runs, and during the pause after it. waiters has one for
	// each call that waits for it.
	turn, waiters chan struct{}
	// records is keyed by the key of a queue entry.
	records *cache.Cache[callRecord]
}

// callRecord is what the earlier attempts of this node have shown about a call.
type callRecord struct {
	isExpensive bool
	wasBlocked  bool
	// timeoutCount counts the attempts that have slept for too long, and extensionCount the other timeouts.
	timeoutCount, extensionCount int
	retryAt                      time.Time
}

func newCallPacer() *callPacer {
	return &callPacer{turn: make(chan struct{}, 1), waiters: make(chan struct{}, maxWaiterCount), records: cache.New[callRecord](callRecordCapacity)}
}

// acquireTurn returns false if too many calls are waiting, or if ctx ends first.
func (p *callPacer) acquireTurn(ctx context.Context, key txn.Key) bool {
	select {
	case p.waiters <- struct{}{}:
		defer func() { <-p.waiters }()
	default:
		record, _ := p.records.GetBytes(key)
		record.isExpensive = true
		p.records.Put(string(key), record, 1)
		return false
	}
	select {
	case p.turn <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// releaseTurn ends the turn of a, if it has one. It takes the duration of the dry run if the call is about to be submitted, and else 0.
// The pause is random, so that zones that work on one share do not keep starting the same call.
func (p *callPacer) releaseTurn(a *callAttempt, runTime time.Duration) {
	if !a.hasTurn {
		return
	}
	a.hasTurn = false
	pause := pauseFactor * runTime
	time.AfterFunc(pause/2+rand.N(pause+1), func() { <-p.turn })
}

// getTimeout returns the timeout of the next attempt on the call at key.
func (p *callPacer) getTimeout(key txn.Key) time.Duration {
	record, _ := p.records.GetBytes(key)
	return initialTimeout << (2 * record.extensionCount)
}

// recordTimeout doubles the backoff of the call at key, and reports whether it may be retried. Only sleepTime, which the attempt
// has passed to pg_sleep, is independent of the machine's speed. All other work is bounded by the limits of a transaction, so
// it gets four times the time.
func (p *callPacer) recordTimeout(key txn.Key, sleepTime time.Duration) bool {
	record, _ := p.records.GetBytes(key)
	if sleepTime > initialTimeout {
		record.timeoutCount++
	} else {
		record.extensionCount++
	}
	record.retryAt = time.Now().Add(retryDelay << min(record.timeoutCount+record.extensionCount, maxTimeoutCount))
	p.records.Put(string(key), record, 1)
	return record.timeoutCount < maxTimeoutCount
}

// recordBlocked notes that the call at key has found a row, table, lock or home unavailable.
func (p *callPacer) recordBlocked(key txn.Key) {
	record, _ := p.records.GetBytes(key)
	record.wasBlocked = true
	p.records.Put(string(key), record, 1)
}

func (p *callPacer) wasBlocked(key txn.Key) bool {
	record, _ := p.records.GetBytes(key)
	return record.wasBlocked
}

// isPostponed reports whether the call at key is backing off, or would get no turn.
func (p *callPacer) isPostponed(key txn.Key) bool {
	record, isFound := p.records.GetBytes(key)
	return isFound && (time.Now().Before(record.retryAt) || record.isExpensive && len(p.waiters) > maxWaiterCount/2)
}

// callAttempt is the state of one attempt on a queue entry.
type callAttempt struct {
	session Session
	// mayCompute lifts maxCheapRunTime, which counts from firstPollAt.
	mayCompute  bool
	firstPollAt time.Time
	// busyTime is the part of the time since startedAt in which the routine has run.
	startedAt, lastPollAt time.Time
	busyTime              time.Duration
	hasTurn               bool
}

// checkRunTime is the attempt's sql.Environment.Interrupt. Only a run that computes polls it.
func (a *callAttempt) checkRunTime() error {
	now := time.Now()
	if a.firstPollAt.IsZero() {
		a.firstPollAt = now
	} else if interval := now.Sub(a.lastPollAt); interval < maxBusyPollInterval {
		a.busyTime += interval
	}
	if a.lastPollAt = now; !a.mayCompute && now.Sub(a.firstPollAt) > maxCheapRunTime {
		return errNeedsTurn
	}
	return a.session.CheckDeadline()
}

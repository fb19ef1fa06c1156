package admission

import (
	"sync/atomic"
	"time"
)

const (
	// MaxQueueTime is how long a call should wait for a slot. The wait absorbs bursts.
	MaxQueueTime = 50 * time.Millisecond
	// At most limit/queueDivisor calls wait, rounded up. A longer queue only keeps clients from their refusal.
	queueDivisor = 4
	// cpuTimePerRefusal is the CPU time of the process that allows one refusal without backoff. A refusal costs
	// about 35 µs, so these take at most about 15% of a node (journal/admission-control.md).
	cpuTimePerRefusal = 250 * time.Microsecond
	// maxRefusalBudget bounds the refusals that may be saved up.
	maxRefusalBudget = 1024 * int64(cpuTimePerRefusal)
)

// Limiter counts the calls in flight. Below its limit it takes no lock and allocates nothing. Its
// methods are goroutine-safe.
type Limiter struct {
	inFlightCount, limit atomic.Int64
	waitingCount         atomic.Int64
	// refusalBudget is CPU time in nanoseconds.
	refusalBudget atomic.Int64
	hasWaited     atomic.Bool
	refusedCount  atomic.Uint64
	// handoff passes a slot to the call that has waited longest.
	handoff chan struct{}
}

// NewLimiter returns a Limiter with the limit NoLimit.
func NewLimiter() *Limiter {
	l := &Limiter{handoff: make(chan struct{})}
	l.limit.Store(NoLimit)
	return l
}

// AcquireSlot reports whether a call is admitted within timeout. If it is, the caller must call ReleaseSlot once.
func (l *Limiter) AcquireSlot(timeout time.Duration) bool {
	if l.TryAcquireSlot() {
		return true
	}
	l.hasWaited.Store(true)
	isAdmitted := l.waitingCount.Add(1) <= (l.limit.Load()+queueDivisor-1)/queueDivisor && l.waitForSlot(timeout)
	if l.waitingCount.Add(-1); !isAdmitted {
		l.refusedCount.Add(1)
	}
	return isAdmitted
}

// AddRefusalBudget credits the CPU time that the process has used since the last call.
func (l *Limiter) AddRefusalBudget(cpuTime time.Duration) {
	l.refusalBudget.Add(min(int64(cpuTime), maxRefusalBudget-l.refusalBudget.Load()))
}

// TakeRefusalBudget reports whether refusals are still few enough for a refused client to need no backoff.
func (l *Limiter) TakeRefusalBudget() bool {
	return l.refusalBudget.Load() >= int64(cpuTimePerRefusal) && l.refusalBudget.Add(-int64(cpuTimePerRefusal)) >= 0
}

func (l *Limiter) waitForSlot(timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-l.handoff:
		return true
	case <-timer.C:
	}
	// A slot may have become free before the wait began, or through a higher limit.
	return l.TryAcquireSlot()
}

// TryAcquireSlot is AcquireSlot without a wait. Its failure counts as no refusal.
func (l *Limiter) TryAcquireSlot() bool {
	if l.inFlightCount.Add(1) <= l.limit.Load() {
		return true
	}
	l.inFlightCount.Add(-1)
	return false
}

// ReleaseSlot ends an admitted call.
func (l *Limiter) ReleaseSlot() {
	if limit := l.limit.Load(); limit != NoLimit && l.inFlightCount.Load() <= limit {
		select {
		case l.handoff <- struct{}{}:
			return
		default:
		}
	}
	l.inFlightCount.Add(-1)
}

// SetLimit changes the limit. Calls in flight above it continue.
func (l *Limiter) SetLimit(limit int) { l.limit.Store(int64(limit)) }

// GetLimit returns the limit.
func (l *Limiter) GetLimit() int { return int(l.limit.Load()) }

// GetRefusedCount returns the number of calls that have been refused.
func (l *Limiter) GetRefusedCount() uint64 { return l.refusedCount.Load() }

// TakeSample returns a Sample with the fields that the Limiter knows.
func (l *Limiter) TakeSample() Sample {
	return Sample{InFlightCount: int(l.inFlightCount.Load()), HasWaited: l.hasWaited.Swap(false)}
}

package txn

import (
	"math"
	"time"
)

// NoDeadline is the deadline of a state machine that has no timer running.
const NoDeadline Time = math.MaxInt64

// A node's logs append at common multiples of these intervals, so that they share wake-ups, messages and
// syncs (journal/log-cadence.md). A log is dormant after DormancyDelay without work. Mirrors, and home logs
// with large batches, use LoadedAppendInterval (journal/region-phases.md).
const (
	BusyAppendInterval    = 5 * time.Millisecond
	LoadedAppendInterval  = 2 * BusyAppendInterval
	DormantAppendInterval = 50 * time.Millisecond
	DormancyDelay         = 2 * time.Second
)

// GetNextMultiple returns the first multiple of interval above t. Timers that use it fire together, so
// their messages share a write and their entries share a sync.
func (t Time) GetNextMultiple(interval time.Duration) Time {
	step := Time(interval.Microseconds())
	return t - t%step + step
}

// NextShiftedMultiple returns the first time above t that is phase after a multiple of interval.
func (t Time) NextShiftedMultiple(interval, phase time.Duration) Time {
	return t.Add(-phase).GetNextMultiple(interval).Add(phase)
}

// HasReachedMultiple reports whether t is at or above start.GetNextMultiple(interval). Like HasElapsed, it is also
// true after a step back to before start.
func (t Time) HasReachedMultiple(start Time, interval time.Duration) bool {
	return t < start || t >= start.GetNextMultiple(interval)
}

// HasElapsed reports whether duration has passed between start and t. It is also true if the clock
// has stepped back to before start, so that a clock step cannot suspend a timer.
func (t Time) HasElapsed(start Time, duration time.Duration) bool {
	return t < start || t >= start.Add(duration)
}

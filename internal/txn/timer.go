package txn

import (
	"math"
	"time"
)

// NoDeadline is the deadline of a state machine that has no timer running.
const NoDeadline Time = math.MaxInt64

// HasElapsed reports whether duration has passed between start and t. It is also true if the clock
// has stepped back to before start, so that a clock step cannot suspend a timer.
func (t Time) HasElapsed(start Time, duration time.Duration) bool {
	return t < start || t >= start.Add(duration)
}

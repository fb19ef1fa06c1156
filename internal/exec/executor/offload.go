package executor

import (
	"time"

	"github.com/domicile-db/domicile/internal/exec/shard"
)

// The log consumer runs short programs and short turns of the homes itself, which costs less than waking another goroutine. Those
// are half of its work. So the busier it is, the more of them it hands off (journal/detached-parts.md).

const (
	offloadInterval = 100 * time.Millisecond
	// The level rises above the first share of an interval in turns, and falls below the second.
	maxConsumerUtilization, minConsumerUtilization = 0.4, 0.25
)

// offloadController chooses the argument of shard.Engine.SetOffloadLevel.
type offloadController struct {
	level int
	// busyTime is the consumer's total at measuredAt.
	busyTime   time.Duration
	measuredAt time.Time
}

// updateLevel takes the total time that the consumer has spent in turns.
func (c *offloadController) updateLevel(now time.Time, busyTime time.Duration) (level int) {
	if elapsed := now.Sub(c.measuredAt); elapsed >= offloadInterval {
		switch utilization := (busyTime - c.busyTime).Seconds() / elapsed.Seconds(); {
		case utilization > maxConsumerUtilization:
			c.level = min(c.level+1, shard.MaxOffloadLevel)
		case utilization < minConsumerUtilization:
			c.level = max(c.level-1, 0)
		}
		c.busyTime, c.measuredAt = busyTime, now
	}
	return c.level
}

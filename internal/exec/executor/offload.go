package executor

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// The log consumer runs short programs and short turns of the homes itself, which costs less than waking another goroutine. Those
// are half of its work. So the busier it is, the more of them it hands off (journal/detached-parts.md).

const (
	offloadInterval = 100 * time.Millisecond
	// The level rises above the first share of an interval in turns, and falls below the second.
	maxConsumerUtilization, minConsumerUtilization = 0.4, 0.25
	// It also falls if the homes wait longer than this for a core, on average. Handing off would then only add waits.
	maxHandoffWait = 3 * time.Millisecond
)

// offloadLoad holds the totals of the consumer's turns, and of the waits of the homes' goroutines for a core.
type offloadLoad struct {
	busyTime, waitTime time.Duration
	waitCount          int64
}

func (m *stageMeters) measureOffloadLoad(homes txn.HomeSet) offloadLoad {
	load := offloadLoad{busyTime: m.consumer.GetReading("", "").BusyTime}
	for home := range homes.All() {
		reading := m.homes[home].GetReading("", "")
		load.waitTime, load.waitCount = load.waitTime+reading.WaitTime, load.waitCount+reading.WaitCount
	}
	return load
}

// offloadController chooses the argument of shard.Engine.SetOffloadLevel.
type offloadController struct {
	level int
	// previous is the load at measuredAt.
	previous   offloadLoad
	measuredAt time.Time
}

func (c *offloadController) updateLevel(now time.Time, load offloadLoad) (level int) {
	if elapsed := now.Sub(c.measuredAt); elapsed >= offloadInterval {
		lacksIdleCore := load.waitTime-c.previous.waitTime > time.Duration(load.waitCount-c.previous.waitCount)*maxHandoffWait
		switch utilization := (load.busyTime - c.previous.busyTime).Seconds() / elapsed.Seconds(); {
		case lacksIdleCore || utilization < minConsumerUtilization:
			c.level = max(c.level-1, 0)
		case utilization > maxConsumerUtilization:
			c.level = min(c.level+1, shard.MaxOffloadLevel)
		}
		c.previous, c.measuredAt = load, now
	}
	return c.level
}

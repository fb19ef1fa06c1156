// Package cadence derives all batching intervals of a node from its CPU headroom. Short intervals lower the latency, and long
// ones the CPU time of a transaction. No result depends on them (journal/cadence.md).
package cadence

import (
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// SampleInterval is the intended time between calls of Controller.Observe.
const SampleInterval = 250 * time.Millisecond

// Intervals are the shortest times between two events of each kind. An event that follows a longer pause is not delayed.
type Intervals struct {
	// Seal spaces the batches of the region's log. It divides txn.LoadedAppendInterval, so that seals share the mirrors' appends.
	Seal time.Duration
	// ClientPoll spaces the reads of clients' sockets, and IndexRound the overlapping rounds for read indexes.
	ClientPoll, IndexRound time.Duration
}

// levels is in ascending order of minUtilization, from which each applies.
var levels = [...]struct {
	minUtilization float64
	Intervals
}{
	// The shortest Seal keeps an hour of batches within a log's bound on their number.
	{0, Intervals{Seal: txn.BusyAppendInterval / 4, ClientPoll: time.Millisecond, IndexRound: 750 * time.Microsecond}},
	{0.3, Intervals{Seal: txn.BusyAppendInterval / 2, ClientPoll: time.Millisecond, IndexRound: 750 * time.Microsecond}},
	{0.45, Intervals{Seal: txn.BusyAppendInterval, ClientPoll: 2 * time.Millisecond, IndexRound: 1500 * time.Microsecond}},
	{0.7, Intervals{Seal: txn.LoadedAppendInterval, ClientPoll: 2 * time.Millisecond, IndexRound: 1500 * time.Microsecond}},
}

// A level ends hysteresis below its minUtilization. The shorter intervals of the next one raise the utilization.
const hysteresis = 0.08

// Controller has no clock of its own. Its zero value and nil have the intervals of a node without headroom. Its methods are
// goroutine-safe, except that only one goroutine may call Observe.
type Controller struct {
	// headroom is the number of levels above the current one.
	headroom atomic.Int32
	// previousUtilization is that of the last sample.
	previousUtilization float64
}

func (c *Controller) getLevel() int {
	if c == nil {
		return len(levels) - 1
	}
	return len(levels) - 1 - int(c.headroom.Load())
}

// GetIntervals returns the current intervals.
func (c *Controller) GetIntervals() Intervals { return levels[c.getLevel()].Intervals }

// Observe takes the share of the node's CPU time that was in use since the previous call. The intervals rise at once to the level for
// the mean of two samples, and fall by one level at a time.
func (c *Controller) Observe(utilization float64) {
	utilization, c.previousUtilization = (utilization+c.previousUtilization)/2, utilization
	level := c.getLevel()
	if utilization < levels[level].minUtilization-hysteresis {
		level--
	}
	for level+1 < len(levels) && utilization >= levels[level+1].minUtilization {
		level++
	}
	c.headroom.Store(int32(len(levels) - 1 - level))
}

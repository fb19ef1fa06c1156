// Package admission bounds the calls that a gateway runs at once while its node is overloaded.
// Controller chooses the limit from queueing delay, and Limiter enforces it.
package admission

import (
	"math"
	"time"
)

const (
	// SampleInterval is the intended time between calls of Controller.Observe.
	SampleInterval = 20 * time.Millisecond
	// NoLimit is the limit of a node that is not overloaded.
	NoLimit = math.MaxInt32
	// MinLimit is the concurrency that is never refused. Delay at a lower one is not caused by the number
	// of clients, but by a slow machine or a large transaction, and refusals would not shorten it.
	MinLimit = 64

	// targetDelay is the mean delay above which a window is congested.
	targetDelay    = 50 * time.Millisecond
	windowDuration = 200 * time.Millisecond
	// busyDelay is the mean scheduling delay above which background work should slow down. An idle node has
	// up to 1 ms, from its timers.
	busyDelay = 3 * time.Millisecond
	// burstWindowCount consecutive congested windows set a limit. A stall, however long, is one window.
	burstWindowCount = 5
	// recoveryWindowCount consecutive windows with neither congestion nor waiting calls remove it.
	recoveryWindowCount = 10
	// The limit falls or rises by one part in limitStepDivisor in each window.
	limitStepDivisor = 8
)

// Sample is one measurement of a node. Nothing in it depends on another region.
type Sample struct {
	// Elapsed is the time since the previous sample.
	Elapsed time.Duration
	// Delay is how long work queues on the node.
	Delay time.Duration
	// SchedulingDelay is the wait for a processor alone.
	SchedulingDelay time.Duration
	// IsPaused is set while the node takes no batches of its own home.
	IsPaused bool
	// InFlightCount is the number of admitted calls.
	InFlightCount int
	// HasWaited is set if a call has reached the limit since the previous sample.
	HasWaited bool
}

// window is the sum of consecutive samples.
type window struct {
	Sample
	sampleCount int
}

// Controller is a state machine with no clock of its own. The zero value sets no limit.
type Controller struct {
	// limit is 0 if there is none.
	limit                                 int
	window                                window
	congestedWindowCount, idleWindowCount int
	hasSchedulingDelay                    bool
}

// IsBusy reports whether work queued on the node in the last window, even too briefly for a limit.
func (c *Controller) IsBusy() bool { return c.hasSchedulingDelay || c.congestedWindowCount > 0 }

// Observe takes the next sample and returns the limit.
func (c *Controller) Observe(sample Sample) int {
	w := &c.window
	w.sampleCount++
	w.Elapsed, w.Delay, w.InFlightCount = w.Elapsed+sample.Elapsed, w.Delay+sample.Delay, w.InFlightCount+sample.InFlightCount
	w.IsPaused, w.HasWaited = sample.IsPaused, w.HasWaited || sample.HasWaited
	w.SchedulingDelay += sample.SchedulingDelay
	if w.Elapsed >= windowDuration {
		c.hasSchedulingDelay = w.SchedulingDelay/time.Duration(w.sampleCount) > busyDelay
		if w.IsPaused || w.Delay/time.Duration(w.sampleCount) > targetDelay {
			c.lowerLimit(w.InFlightCount / w.sampleCount)
		} else {
			c.raiseLimit(w.HasWaited)
		}
		*w = window{}
	}
	if c.limit == 0 {
		return NoLimit
	}
	return c.limit
}

func (c *Controller) lowerLimit(inFlightCount int) {
	c.congestedWindowCount, c.idleWindowCount = c.congestedWindowCount+1, 0
	if c.limit != 0 {
		inFlightCount = min(inFlightCount, c.limit)
	} else if c.congestedWindowCount < burstWindowCount {
		return
	}
	c.limit = max(MinLimit, inFlightCount-inFlightCount/limitStepDivisor)
}

func (c *Controller) raiseLimit(hasWaited bool) {
	c.congestedWindowCount, c.idleWindowCount = 0, c.idleWindowCount+1
	if hasWaited {
		c.limit, c.idleWindowCount = c.limit+c.limit/limitStepDivisor, 0
	} else if c.idleWindowCount >= recoveryWindowCount {
		c.limit = 0
	}
}

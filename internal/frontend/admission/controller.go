// Package admission decides which new transactions an overloaded node refuses. It decides on the time that a request has
// queued, so an admitted one holds no capacity while it waits for a commit or for another node (journal/overload.md).
package admission

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/net/eventloop"
)

const (
	// SampleInterval is the intended time between calls of Controller.Observe.
	SampleInterval = 20 * time.Millisecond
	// MaxQueueDelay is the wait above which a request is refused while the queue stands.
	MaxQueueDelay = 20 * time.Millisecond
	// MinConcurrency is the concurrency that is never refused. Delay at a lower one is not caused by the number
	// of clients, but by a slow machine or a large transaction, and refusals would not shorten it.
	MinConcurrency = 64
	// NoLimit is the guaranteed concurrency of a node that is not overloaded.
	NoLimit = math.MaxInt32

	// busyDelay is the mean delay above which background work should slow down. An idle node has up to 1 ms, from its timers.
	busyDelay = 3 * time.Millisecond
	// pausedLag stands for the lag of an executor that takes no batches.
	pausedLag = time.Second
)

// NewRefusal returns the error of a refused transaction.
func NewRefusal() *sqlerr.Error {
	return sqlerr.New(sqlerr.InsufficientResources, "this node is overloaded").WithHint("Retry with backoff.")
}

// Sample is one measurement of a node. Nothing in it depends on another region.
type Sample struct {
	// Elapsed is the time since the previous sample.
	Elapsed time.Duration
	// QueueDelay is how long work waits for a processor.
	QueueDelay time.Duration
	// ExecutionLag is how far the executor is behind its own home's log. IsPaused is set while it takes no batches of that log.
	ExecutionLag time.Duration
	IsPaused     bool
}

// Controller has no clock of its own. The zero value refuses nothing. Its methods are goroutine-safe, except that only one
// goroutine may call Observe and Reset.
type Controller struct {
	Log LogQueue

	queue, lag queueDetector
	busyWindow window
	hasDelay   bool

	isQueueStanding, isLagging, isOverloaded, isBusy atomic.Bool
	callCount                                        atomic.Int64
	refusedCount                                     atomic.Uint64
}

// Observe takes the next sample.
func (c *Controller) Observe(sample Sample) {
	if sample.IsPaused {
		sample.ExecutionLag = pausedLag
	}
	c.queue.observe(sample.Elapsed, sample.QueueDelay)
	c.lag.observe(sample.Elapsed, sample.ExecutionLag)
	c.Log.observe(sample.Elapsed)
	if elapsed, meanDelay := c.busyWindow.addSample(sample.Elapsed, sample.QueueDelay); elapsed > 0 {
		c.hasDelay = meanDelay > busyDelay
	}
	c.isQueueStanding.Store(c.queue.isStanding)
	c.isLagging.Store(c.lag.isStanding && sample.ExecutionLag > congestedDelay)
	c.isOverloaded.Store(c.queue.isStanding || c.lag.isStanding)
	c.isBusy.Store(c.hasDelay || c.lag.congestedTime > 0 || c.IsOverloaded())
}

// Reset discards the samples so far.
func (c *Controller) Reset() { c.queue, c.lag = queueDetector{}, queueDetector{} }

// IsOverloaded reports whether the node has a standing queue or a standing lag.
func (c *Controller) IsOverloaded() bool { return c.isOverloaded.Load() }

// GetGuaranteedConcurrency returns the number of concurrent requests that cause no refusal now.
func (c *Controller) GetGuaranteedConcurrency() int {
	if c.IsOverloaded() || c.Log.isStanding() {
		return MinConcurrency
	}
	return NoLimit
}

// IsBusy reports whether work has lately queued on the node, even too briefly for a refusal.
func (c *Controller) IsBusy() bool { return c.isBusy.Load() }

// IsExpired reports whether a new transaction whose first request has had wait must be refused.
func (c *Controller) IsExpired(wait eventloop.QueueWait) bool {
	return wait.Duration > MaxQueueDelay && wait.OtherTaskCount >= MinConcurrency && c.isQueueStanding.Load()
}

// BeginCall and EndCall enclose a client's call of the gateway, for MinConcurrency.
func (c *Controller) BeginCall() { c.callCount.Add(1) }

// EndCall follows BeginCall.
func (c *Controller) EndCall() { c.callCount.Add(-1) }

// HasManyCalls reports whether more than MinConcurrency calls are in progress.
func (c *Controller) HasManyCalls() bool { return c.callCount.Load() > MinConcurrency }

// CheckWrite returns 53000 if a new transaction that may write must be refused, because the executor lags or the log has a queue.
func (c *Controller) CheckWrite() error {
	if (!c.isLagging.Load() || !c.HasManyCalls()) && !c.Log.isFull() {
		return nil
	}
	c.RecordRefusal()
	return NewRefusal()
}

// RecordRefusal counts a refusal.
func (c *Controller) RecordRefusal() { c.refusedCount.Add(1) }

// GetRefusedCount returns the number of refusals.
func (c *Controller) GetRefusedCount() uint64 { return c.refusedCount.Load() }

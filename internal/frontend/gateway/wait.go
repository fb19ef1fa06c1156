package gateway

import (
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/stagetime"
	"github.com/domicile-db/domicile/internal/net/eventloop"
)

// taskWaiter parks and wakes a session. A client's session runs as a task of an event loop, and waits only through this type.
// Any other wait blocks a worker of the loop, which the loop then replaces, and would deadlock the simulation.
type taskWaiter struct {
	gateway *Gateway
	// task is nil unless the session runs on an event loop. Otherwise it waits for wakeup. timer is that of parkInStage.
	task   *eventloop.Task
	wakeup chan struct{}
	timer  Timer
}

// mailbox carries the result of one request at a time from a callback to a session.
type mailbox[T any] struct {
	result    T
	hasResult atomic.Bool
	stage     waitStage
	waiter    *taskWaiter
	// put is the callback. It never blocks.
	put func(T)
}

func (m *mailbox[T]) initialize(waiter *taskWaiter, stage waitStage) {
	m.waiter, m.stage = waiter, stage
	m.put = func(result T) {
		m.result = result
		m.hasResult.Store(true)
		waiter.wake()
	}
}

// receive waits for the callback, which comes within a second unless the node stops.
func (m *mailbox[T]) receive() (result T, err error) {
	for !m.isFull() {
		if !m.waiter.park(m.stage) {
			return result, newShutdownError()
		}
	}
	result, m.result = m.result, result
	m.hasResult.Store(false)
	return result, nil
}

func (m *mailbox[T]) isFull() bool { return m.hasResult.Load() }

// park waits for the next wake, or returns false if the node has stopped. The protocol layer then cancels every
// session, which wakes a parked task.
func (w *taskWaiter) park(stage waitStage) bool {
	if w.task == nil {
		select {
		case <-w.wakeup:
			return true
		case <-w.gateway.Stopped:
			return false
		}
	}
	if w.gateway.hasStopped() {
		return false
	}
	parkedAt := stagetime.ReadClock()
	w.task.Park()
	w.gateway.waits[stage].RecordSince(parkedAt)
	return true
}

func (g *Gateway) hasStopped() bool {
	select {
	case <-g.Stopped:
		return true
	default:
		return false
	}
}

// wake ends the current or the next park. Any goroutine may call it.
func (w *taskWaiter) wake() {
	if w.task != nil {
		w.task.Wake()
		return
	}
	select {
	case w.wakeup <- struct{}{}:
	default:
	}
}

// parkUntil is parkInStage for a wait for another transaction.
func (w *taskWaiter) parkUntil(deadline time.Time) bool {
	return w.parkInStage(stageContention, deadline)
}

// parkInStage is park, but also returns false once deadline has passed, unless that is zero.
func (w *taskWaiter) parkInStage(stage waitStage, deadline time.Time) bool {
	if deadline.IsZero() {
		return w.park(stage)
	}
	remaining := deadline.Sub(w.gateway.Now())
	if remaining <= 0 {
		return false
	}
	if w.timer == nil {
		w.timer = w.gateway.AfterFunc(remaining, w.wake)
	} else {
		w.timer.Reset(remaining)
	}
	defer w.timer.Stop()
	return w.park(stage)
}

// sleep waits for duration, or until the call in progress is canceled or times out. It fails only if the node has stopped.
func (c *requestContext) sleep(duration time.Duration) error {
	end := c.gateway.Now().Add(duration)
	if !c.deadline.IsZero() && c.deadline.Before(end) {
		end = c.deadline
	}
	for isWaiting := true; isWaiting && !c.isCanceled.Load(); {
		isWaiting = c.parkInStage(stageBackoff, end)
	}
	if c.gateway.hasStopped() {
		return newShutdownError()
	}
	return nil
}

func newShutdownError() error {
	return sqlerr.New(sqlerr.AdminShutdown, "terminating connection because the node is stopping")
}

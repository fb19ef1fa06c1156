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

// maxCallbackDelay bounds the time from a request for rows or for a read index to its callback, unless the node stops. So
// only a call with less time left needs a timer for that wait.
const maxCallbackDelay = time.Second

// mailbox carries the result of one request at a time from a callback to a session.
type mailbox[T any] struct {
	// The slot is inlineSlot until a request is abandoned, whose late callback then fills a slot that nobody reads.
	*mailboxSlot[T]
	inlineSlot mailboxSlot[T]
	stage      waitStage
	context    *requestContext
}

type mailboxSlot[T any] struct {
	result    T
	hasResult atomic.Bool
	// put is the callback, and putZero is put with the zero value. They never block.
	put     func(T)
	putZero func()
}

func (m *mailbox[T]) initialize(context *requestContext, stage waitStage) {
	m.context, m.stage = context, stage
	m.setSlot(&m.inlineSlot)
}

func (m *mailbox[T]) setSlot(slot *mailboxSlot[T]) {
	m.mailboxSlot = slot
	slot.putZero = func() {
		slot.hasResult.Store(true)
		m.context.wake()
	}
	slot.put = func(result T) {
		slot.result = result
		slot.putZero()
	}
}

// receive waits for the callback. If it fails, the callback may still run.
func (m *mailbox[T]) receive() (T, error) { return m.receiveUntil(m.context.getCallbackDeadline()) }

// receiveUntil is receive with the deadline of the call in progress, or with the zero time for none.
func (m *mailbox[T]) receiveUntil(deadline time.Time) (result T, err error) {
	for !m.isFull() {
		if m.context.parkInStage(m.stage, deadline) {
			continue
		}
		if m.setSlot(&mailboxSlot[T]{}); m.context.gateway.hasStopped() {
			return result, newShutdownError()
		}
		return result, newTimeoutError()
	}
	result, m.result = m.result, result
	m.hasResult.Store(false)
	return result, nil
}

func (m *mailbox[T]) isFull() bool { return m.hasResult.Load() }

// getCallbackDeadline returns c.deadline if that may pass before a callback comes, and otherwise the zero time.
func (c *requestContext) getCallbackDeadline() time.Time {
	if c.deadline.IsZero() || c.getRemainingTime() > maxCallbackDelay {
		return time.Time{}
	}
	return c.deadline
}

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
	if !w.tryStartTimer(deadline) {
		return false
	}
	defer w.timer.Stop()
	return w.park(stage)
}

// tryStartTimer arranges a wake at deadline, or returns false if that has passed.
func (w *taskWaiter) tryStartTimer(deadline time.Time) bool {
	remaining := deadline.Sub(w.gateway.Now())
	if remaining <= 0 {
		return false
	}
	if w.timer == nil {
		w.timer = w.gateway.AfterFunc(remaining, w.wake)
	} else {
		w.timer.Reset(remaining)
	}
	return true
}

// sleep waits for duration, or until the call in progress is canceled or times out. It fails only if the node has stopped.
func (c *requestContext) sleep(duration time.Duration) error {
	end := c.getWaitDeadline(duration)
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

package gateway

import (
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/stagetime"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A client's session runs as a task of an event loop. Its reads and writes wait only through this file, which parks
// the task. Any other wait blocks a worker of the loop, which the loop then replaces, and would deadlock the simulation.

// mailbox carries the result of one request at a time from a callback to a session.
type mailbox[T any] struct {
	result    T
	hasResult atomic.Bool
	// put is the callback. It never blocks.
	put func(T)
}

func (m *mailbox[T]) initialize(s *session) {
	m.put = func(result T) {
		m.result = result
		m.hasResult.Store(true)
		s.wake()
	}
}

// receive waits for the callback, which comes within a second unless the node stops.
func (m *mailbox[T]) receive(s *session) (result T, err error) {
	stage := stageRowRead
	if any(m) == any(&s.readIndexes) {
		stage = stageReadIndex
	}
	for !m.isFull() {
		if !s.park(stage) {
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
func (s *session) park(stage waitStage) bool {
	if s.task == nil {
		select {
		case <-s.wakeup:
			return true
		case <-s.gateway.Stopped:
			return false
		}
	}
	if s.gateway.hasStopped() {
		return false
	}
	parkedAt := stagetime.ReadClock()
	s.task.Park()
	s.gateway.waits[stage].RecordSince(parkedAt)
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
func (s *session) wake() {
	if s.task != nil {
		s.task.Wake()
		return
	}
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// awaitOutcome reports whether s.outcomes was filled before the deadline, the end of cancelGrace, the expiry of
// Settings.InDoubtTimeout or the node's stop. homes and footprint are those of the submitted record.
func (s *session) awaitOutcome(homes txn.HomeSet, footprint *txn.Footprint) bool {
	const inDoubtPollInterval = 100 * time.Millisecond
	deadline, isCanceled, inDoubtTimeout := s.deadline, false, s.settings.InDoubtTimeout
	isExtensible := deadline.IsZero() && inDoubtTimeout > 0
	if isExtensible {
		deadline = s.gateway.Now().Add(inDoubtTimeout)
	}
	for !s.outcomes.isFull() {
		if !isCanceled && s.isCanceled.Load() {
			isCanceled, isExtensible, deadline = true, false, s.gateway.Now().Add(cancelGrace)
		}
		if !s.parkInStage(stageCommit+waitStage(s.gateway.getPath(homes)), deadline) {
			if !isExtensible || s.gateway.hasStopped() || s.gateway.isOutcomeHidden(homes, footprint, inDoubtTimeout) {
				return false
			}
			deadline = s.gateway.Now().Add(inDoubtPollInterval)
		}
	}
	return true
}

// parkUntil is parkInStage for a wait for another transaction.
func (s *session) parkUntil(deadline time.Time) bool { return s.parkInStage(stageContention, deadline) }

// parkInStage is park, but also returns false once deadline has passed, unless that is zero.
func (s *session) parkInStage(stage waitStage, deadline time.Time) bool {
	if deadline.IsZero() {
		return s.park(stage)
	}
	remaining := deadline.Sub(s.gateway.Now())
	if remaining <= 0 {
		return false
	}
	if s.timer == nil {
		s.timer = s.gateway.AfterFunc(remaining, s.wake)
	} else {
		s.timer.Reset(remaining)
	}
	defer s.timer.Stop()
	return s.park(stage)
}

// sleep waits for duration, or until the call in progress is canceled or times out. It fails only if the node has stopped.
func (s *session) sleep(duration time.Duration) error {
	end := s.gateway.Now().Add(duration)
	if !s.deadline.IsZero() && s.deadline.Before(end) {
		end = s.deadline
	}
	for isWaiting := true; isWaiting && !s.isCanceled.Load(); {
		isWaiting = s.parkInStage(stageBackoff, end)
	}
	if s.gateway.hasStopped() {
		return newShutdownError()
	}
	return nil
}

func newShutdownError() error {
	return sqlerr.New(sqlerr.AdminShutdown, "terminating connection because the node is stopping")
}

package logserver

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// A pass handles all waiting events and then ticks once, so that they share messages and a sync. It runs on the
// goroutine that brought the event, since waking another costs more than most passes (journal/log-wakeups.md).

const (
	// maxInlinePassCount bounds the consecutive passes of a goroutine that has other work.
	maxInlinePassCount = 2
	// A message of minSlowBytes and a pass of minSlowDuration count as slow work.
	minSlowBytes    = 1 << 20
	minSlowDuration = 20 * time.Millisecond
)

// ProcessQueued handles the messages of earlier calls of Queue, on the caller's goroutine if that is likely to be
// brief. It waits for no other pass. The caller must hold no lock that a function of Config takes.
func (r *Runner) ProcessQueued() {
	for passCount := 0; r.hasEvents.Load(); passCount++ {
		if passCount == maxInlinePassCount || !readClock().HasElapsed(txn.Time(r.slowAt.Load()), raftlog.MaxStall) {
			r.requestPass()
			return
		}
		if !r.tryRunPass() {
			return
		}
	}
}

// noteSlowWork keeps ProcessQueued from running passes for raftlog.MaxStall.
func (r *Runner) noteSlowWork() { r.slowAt.Store(int64(readClock())) }

// requestPass causes a pass on another goroutine.
func (r *Runner) requestPass() {
	r.hasEvents.Store(true)
	select {
	case r.wakeup <- struct{}{}:
	default:
	}
}

// runPasses is ProcessQueued for a goroutine that has no other work.
func (r *Runner) runPasses() {
	for r.hasEvents.Load() {
		if !r.tryRunPass() {
			return
		}
	}
}

// tryRunPass returns false if another pass is running. After true, the caller must check hasEvents again.
func (r *Runner) tryRunPass() bool {
	if !r.mayStartPass.CompareAndSwap(true, false) {
		return false
	}
	r.hasEvents.Store(false)
	r.passMeter.StartTurn()
	r.processEvents()
	r.passMeter.EndTurn()
	r.mayStartPass.Store(true)
	r.flush()
	return true
}

func (r *Runner) processEvents() {
	r.serverMutex.Lock()
	defer r.serverMutex.Unlock()
	if r.isStopped {
		return
	}
	r.messages = r.inbox.swapMessages(r.messages)
	now := readClock()
	if len(r.finishedJobs) > 0 {
		r.server.FinishJob(<-r.finishedJobs)
	}
	for i := range r.messages {
		m := &r.messages[i]
		if m.record.Sequencer != nil {
			r.server.announceStall(m.Message)
			m.record.Enqueue()
			continue
		}
		err := r.server.Step(now, m.Message)
		if err != nil && now.HasElapsed(r.refusalLoggedAt, refusalLogInterval) {
			r.refusalLoggedAt = now
			r.logger.Warn("the log server refused a message", "error", err)
		}
	}
	clear(r.messages)
	err := r.server.Tick(now)
	if err != nil {
		r.isStopped = true
		r.failure <- err
		return
	}
	job := r.server.TakeJob(now)
	if job != nil {
		r.jobs <- job
	}
	if r.inbox.finishPass(r.server.replicas) {
		r.hasEvents.Store(true)
	}
	finishedAt := readClock()
	if finishedAt.Sub(now) >= minSlowDuration {
		r.noteSlowWork()
	}
	r.scheduleTickLocked(finishedAt, r.server.GetNextDeadline())
}

func (r *Runner) scheduleTickLocked(now, deadline txn.Time) {
	if deadline <= now {
		r.hasEvents.Store(true)
		return
	}
	deadline = min(deadline, now.Add(MaxSleep))
	if r.timerDeadline.Swap(int64(deadline)) != int64(deadline) {
		r.timer.Reset(deadline.Sub(now))
	}
}

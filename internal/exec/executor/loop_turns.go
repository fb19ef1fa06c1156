package executor

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Waking the log consumer's goroutine costs more than a short turn. So the event loop that has received a message runs that turn.

const (
	// A turn is expected to be short below this average duration, and for a message below this size.
	maxShortTurnTime, maxShortTurnBytes = 250 * time.Microsecond, 8 << 10
	// turnTimeWeight is the number of turns in that average.
	turnTimeWeight = 8
)

// turnState lets two goroutines take the turns of a Runner.
type turnState struct {
	// mutex is held during a turn. ctx is that of Run, or nil before that.
	mutex sync.Mutex
	ctx   context.Context
	// averageTime is a time.Duration.
	averageTime atomic.Int64
	tryWakeLoop func() bool
}

// SetEventLoop must precede Deliver. tryWake reports whether it has arranged a call of TakeShortTurn.
func (r *Runner) SetEventLoop(tryWake func() bool) { r.turns.tryWakeLoop = tryWake }

// requestTurn follows the queueing of a message of messageBytes.
func (r *Runner) requestTurn(messageBytes int) {
	isShort := xAll || messageBytes < maxShortTurnBytes && r.turns.averageTime.Load() < int64(maxShortTurnTime)
	if !isShort || r.turns.tryWakeLoop == nil || !r.turns.tryWakeLoop() {
		signalWakeup(r.runWakeup)
	}
}

// TakeShortTurn handles the waiting messages, unless another turn is under way.
func (r *Runner) TakeShortTurn() {
	if !r.turns.mutex.TryLock() {
		signalWakeup(r.runWakeup)
		return
	}
	defer r.turns.mutex.Unlock()
	if r.turns.ctx == nil || r.runTurnLocked(r.turns.ctx, func(*Executor, txn.Time) {}) != nil {
		signalWakeup(r.runWakeup)
	}
}

func (r *Runner) setTurnContext(ctx context.Context) {
	r.turns.mutex.Lock()
	defer r.turns.mutex.Unlock()
	r.turns.ctx = ctx
}

func (r *Runner) runTurn(ctx context.Context, handleEvent func(x *Executor, now txn.Time)) error {
	r.turns.mutex.Lock()
	defer r.turns.mutex.Unlock()
	return r.runTurnLocked(ctx, handleEvent)
}

// runTurnLocked handles one event and the waiting messages, executes what they make possible, and starts the resulting work.
// It returns the Executor's failure, in this turn or an earlier one.
func (r *Runner) runTurnLocked(ctx context.Context, handleEvent func(x *Executor, now txn.Time)) error {
	if r.failure != nil || ctx.Err() != nil {
		return r.failure
	}
	r.meters.consumer.StartTurn()
	defer r.meters.consumer.EndTurn()
	r.Update(func(x *Executor, now txn.Time) {
		handleEvent(x, now)
		for count := min(len(r.inbox), maxStepCount); count > 0 && r.failure == nil; count-- {
			r.failure = x.Step(now, <-r.inbox)
		}
		if r.failure == nil {
			r.failure = x.Run(now)
		}
		if r.failure == nil {
			r.startWork(ctx, x.TakeWork())
		}
		duration := min(ReadClock().Sub(now).Abs(), 4*maxShortTurnTime)
		r.turns.averageTime.Add((int64(duration) - r.turns.averageTime.Load()) / turnTimeWeight)
	})
	if len(r.inbox) > 0 {
		signalWakeup(r.runWakeup)
	}
	return r.failure
}

var xAll = os.Getenv("X_ALLTURNS") != ""

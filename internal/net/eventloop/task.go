package eventloop

import (
	"iter"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/prefetch"
)

// Scheduler decides where and when tasks run.
type Scheduler interface {
	// Schedule arranges one call of t.Run. It must not block, or make that call itself.
	Schedule(t *Task)
}

// The values of Task.state.
const (
	taskRunning int32 = iota
	// taskWoken is a task that is scheduled, or one that runs and whose next Park returns at once.
	taskWoken
	taskParked
)

// Hundreds of tasks take turns, so one that resumes finds none of its memory in the processor's cache. It prefetches
// its stack, and up to maxHotRangeCount other ranges (journal/event-loop.md).
const maxHotRangeCount = 6

// Task is a coroutine.
type Task struct {
	scheduler Scheduler
	state     atomic.Int32
	resume    func() (struct{}, bool)
	suspend   func(struct{}) bool

	// next and readyAt belong to the Loop that has the task in its queue.
	next    *Task
	readyAt time.Duration

	hotRanges     [maxHotRangeCount]prefetch.Range
	hotRangeCount int
}

// Start schedules a new task that calls body.
func Start(scheduler Scheduler, body func(*Task)) {
	t := &Task{scheduler: scheduler}
	t.resume, _ = iter.Pull(func(suspend func(struct{}) bool) {
		t.suspend = suspend
		body(t)
	})
	scheduler.Schedule(t)
}

// Run continues t on the caller's thread until it is parked or has finished. Only its Scheduler may call it.
func (t *Task) Run() {
	for _, hot := range t.hotRanges[:t.hotRangeCount] {
		hot.Prefetch()
	}
	for {
		_, isAlive := t.resume()
		if !isAlive || t.state.CompareAndSwap(taskRunning, taskParked) {
			return
		}
	}
}

// AddHotRange names memory that t uses after nearly every Park. Only t itself may call it. It does nothing if t is nil.
func (t *Task) AddHotRange(hot prefetch.Range) {
	if t != nil && t.hotRangeCount < maxHotRangeCount {
		t.hotRanges[t.hotRangeCount] = hot
		t.hotRangeCount++
	}
}

// Park suspends t until Wake, unless that was called since the last Park. Only t itself may call it. It may return for
// an unrelated Wake, so the caller checks its condition in a loop.
func (t *Task) Park() {
	if t.state.Load() != taskWoken {
		t.suspend(struct{}{})
		prefetch.GetStackRange().Prefetch()
	}
	// Unlike a store, the swap orders every Wake that it consumes before the caller's next check.
	t.state.Swap(taskRunning)
}

// Wake ends the current or the next Park of t. Any goroutine may call it. It does nothing if t is nil.
func (t *Task) Wake() {
	if t != nil && t.state.Swap(taskWoken) == taskParked {
		t.scheduler.Schedule(t)
	}
}

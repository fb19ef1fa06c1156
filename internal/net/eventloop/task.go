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

// QueueWait describes the wait of a ready task for a worker.
type QueueWait struct {
	Duration time.Duration
	// OtherTaskCount is the number of other tasks that ran or were ready at its end. Ready Background tasks do not count.
	OtherTaskCount int
}

// Task is a coroutine.
type Task struct {
	scheduler Scheduler
	state     atomic.Int32
	priority  Priority
	// isYielding is set during Yield.
	isYielding bool
	// step, if it is set, runs in place of the coroutine.
	step    func() (isDone bool)
	resume  func() (struct{}, bool)
	suspend func(struct{}) bool

	// These belong to the Loop that has the task in its queue. startedAt is the first readyAt.
	next               *Task
	readyAt, startedAt time.Duration
	wait               QueueWait

	hotRanges     [maxHotRangeCount]prefetch.Range
	hotRangeCount int
}

// Start schedules a new task that calls body.
func Start(scheduler Scheduler, body func(*Task)) { StartWithPriority(scheduler, Normal, body) }

// StartWithPriority is Start for any priority.
func StartWithPriority(scheduler Scheduler, priority Priority, body func(*Task)) {
	t := &Task{scheduler: scheduler, priority: priority}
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
		if t.step != nil {
			t.state.Swap(taskRunning)
			if t.step() {
				t.step = nil
				continue
			}
		} else if _, isAlive := t.resume(); !isAlive {
			return
		} else if t.step != nil {
			continue
		}
		if t.isYielding {
			t.isYielding = false
			t.state.Store(taskWoken)
			t.scheduler.Schedule(t)
			return
		} else if t.state.CompareAndSwap(taskRunning, taskParked) {
			return
		}
	}
}

// RunSteps calls step at once and after each Wake, until it returns true. The calls run on the worker's stack, which unlike that of t
// is in the processor's cache. Only t itself may call it, and step must not call Park.
func (t *Task) RunSteps(step func() (isDone bool)) {
	t.step = step
	t.suspend(struct{}{})
	prefetch.GetStackRange().Prefetch()
}

// SetPriority applies to the later wake-ups of t. Only t itself may call it. It does nothing if t is nil.
func (t *Task) SetPriority(priority Priority) {
	if t != nil {
		t.priority = priority
	}
}

// GetQueueWait returns the wait that preceded the current run of t. Only t itself may call it. It is zero if t is nil.
func (t *Task) GetQueueWait() QueueWait {
	if t == nil {
		return QueueWait{}
	}
	return t.wait
}

// RunBlocking calls run on another goroutine, and parks t meanwhile. Only t itself may call it. If t is nil, it calls run directly.
func (t *Task) RunBlocking(run func()) {
	if t == nil {
		run()
		return
	}
	var isDone atomic.Bool
	var recovered any
	go func() {
		defer func() {
			recovered = recover()
			isDone.Store(true)
			t.Wake()
		}()
		run()
	}()
	for !isDone.Load() {
		t.Park()
	}
	if recovered != nil {
		panic(recovered)
	}
}

// Yield lets the ready tasks of the same priority run first. Only t itself may call it.
func (t *Task) Yield() {
	t.isYielding = true
	t.suspend(struct{}{})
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

// Package eventloop polls for events and runs the coroutines that they wake, on as few threads as keep up with them.
//
// Waking a goroutine also wakes a thread, which costs more than a point read or a peer's message does. A Task is ordinary
// blocking code whose frequent waits go through Task.Park. The worker that has polled runs the ready tasks itself, one
// after another, and then polls again. That is one pass.
//
// A task may also block or compute for long in any other way. Another worker then takes over, so the Loop degrades to a
// goroutine for each request, and never to a stall (journal/event-loop.md).
package eventloop

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// maxQueueDelay is the wait of a ready task, or the run time of a task, from which the Loop adds a worker.
	maxQueueDelay = time.Millisecond
	// maxDrainTime is the expected time until the queue is empty from which the Loop adds one.
	maxDrainTime = 250 * time.Microsecond
	// maxPollInterval is the time after which a busy worker polls between two tasks.
	maxPollInterval = 100 * time.Microsecond
	// maxYieldInterval is the time after which a busy worker lets the runnable goroutines run between two tasks.
	maxYieldInterval = time.Millisecond
	// averageWeight is the number of samples over which Loop.runTime and Loop.waitTime are averaged.
	averageWeight = 32
	// maxIdleWorkerCount bounds the workers that are kept for the sake of their grown stacks.
	maxIdleWorkerCount = 16
	// activeWorkersPerProcessor bounds the workers of an overloaded Loop. The spare ones overlap short disk reads.
	activeWorkersPerProcessor = 4
	// maxShortWait is the mean wait for events below which the watchdog runs on during it. Its rare expiry then costs less than
	// two system calls for each pass.
	maxShortWait = maxQueueDelay / 3
)

// clockOrigin lets time.Since read only the monotonic clock.
var clockOrigin = time.Now()

func readClock() time.Duration { return time.Since(clockOrigin) }

// Source supplies the events of a Loop, which calls one method at a time.
type Source interface {
	// FetchEvents reports whether there are events. If mayWait is set, it returns false only once the Loop is to be closed.
	FetchEvents(mayWait bool) bool
	// DispatchEvents wakes the tasks of the fetched events.
	DispatchEvents()
}

// worker is a goroutine of a Loop.
type worker struct {
	// progressAt is when it last took a task, polled or was woken. isStarting is set from then until it runs.
	progressAt time.Duration
	isStarting bool
	// yieldedAt is when it last left its processor to other goroutines.
	yieldedAt time.Duration
	wakeup    chan struct{}
}

// Loop is the ready tasks and the workers that run them. Its methods are goroutine-safe.
type Loop struct {
	source         Source
	maxActiveCount int

	mutex sync.Mutex
	ready readyTasks
	// runningCount is the number of workers that are in a task.
	runningCount int
	// runTime is a moving average of the duration of Task.Run, and waitTime one of the waits for events.
	runTime, waitTime time.Duration
	// active holds the workers that the Loop relies on: those that neither wait nor have been in one task for long.
	active, idle []*worker
	// addedAt is when a worker last became active.
	addedAt, polledAt   time.Duration
	isPolling, isClosed bool
	pollEnded           sync.Cond
	watchdog            watchdog
}

// NewLoop starts a Loop.
func NewLoop(source Source) (*Loop, error) {
	l := &Loop{source: source, maxActiveCount: activeWorkersPerProcessor * runtime.GOMAXPROCS(0)}
	l.pollEnded.L, l.ready.freeBackgroundCount = &l.mutex, max(runtime.GOMAXPROCS(0)/2, 1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.watchdog.start(l.replaceBlockedWorkers); err != nil {
		return nil, err
	}
	l.addWorkerIfNeededLocked(readClock())
	return l, nil
}

// Close returns once the Loop has stopped using its Source, which must have ended its wait. Tasks still run afterwards, but
// one that blocks may stall the others.
func (l *Loop) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	l.watchdog.close()
	for _, w := range l.idle {
		close(w.wakeup)
	}
	for l.idle = nil; l.isPolling; {
		l.pollEnded.Wait()
	}
}

// IsRunning reports whether a pass is under way, in which a newly woken task would run without a thread's wake-up.
func (l *Loop) IsRunning() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.active) > 0
}

// Schedule implements Scheduler.
func (l *Loop) Schedule(t *Task) {
	now := readClock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	t.readyAt, t.startedAt = now, cmp.Or(t.startedAt, now)
	l.ready.push(t)
	l.addWorkerIfNeededLocked(now)
}

// MeasureQueueDelay returns the time for which the oldest Normal or NewRequest task has waited for a worker.
func (l *Loop) MeasureQueueDelay() time.Duration {
	now := readClock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return now - l.ready.findOldestReadyTime(now)
}

// replaceBlockedWorkers follows an expiry of the watchdog, and reports whether that is still open.
func (l *Loop) replaceBlockedWorkers() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := readClock()
	if l.addWorkerIfNeededLocked(now); len(l.active) > 0 {
		l.watchdog.postpone(now)
	}
	return !l.watchdog.isClosed
}

func (l *Loop) needsWorkerLocked(now time.Duration) bool {
	switch {
	case len(l.active) == 0:
		return !l.ready.isEmpty() || !l.isPolling && !l.isClosed
	case len(l.active) >= l.maxActiveCount || l.hasStartingWorkerLocked():
		return false
	default:
		return time.Duration(l.ready.countForeground())*l.runTime > time.Duration(len(l.active))*maxDrainTime ||
			now-max(l.ready.findOldestReadyTime(now), l.addedAt) > maxQueueDelay || l.ready.countBackground() > len(l.active)
	}
}

func (l *Loop) hasStartingWorkerLocked() bool {
	return slices.ContainsFunc(l.active, func(w *worker) bool { return w.isStarting })
}

func (l *Loop) addWorkerIfNeededLocked(now time.Duration) {
	l.active = slices.DeleteFunc(l.active, func(w *worker) bool { return !w.isStarting && now-w.progressAt > maxQueueDelay })
	if !l.needsWorkerLocked(now) {
		return
	}
	var w *worker
	if last := len(l.idle) - 1; last >= 0 {
		w, l.idle = l.idle[last], l.idle[:last]
	} else {
		w = &worker{wakeup: make(chan struct{}, 1)}
		go l.runWorker(w)
	}
	w.isStarting, l.active = true, append(l.active, w)
	w.wakeup <- struct{}{}
}

func (l *Loop) runWorker(w *worker) {
	for range w.wakeup {
		l.mutex.Lock()
		l.runPassesLocked(w)
		isKept := !l.isClosed && len(l.idle) < maxIdleWorkerCount
		if isKept {
			l.idle = append(l.idle, w)
		}
		if l.mutex.Unlock(); !isKept {
			return
		}
	}
}

// runPassesLocked returns once no task is ready and another worker polls, or once enough others have replaced w.
func (l *Loop) runPassesLocked(w *worker) {
	for now := readClock(); ; {
		isEmpty, mayPoll := l.ready.isEmpty(), !l.isPolling && !l.isClosed
		switch {
		case len(l.active) >= l.maxActiveCount && !slices.Contains(l.active, w):
			return
		case mayPoll && (isEmpty || now-l.polledAt > maxPollInterval):
			now = l.pollLocked(w, isEmpty, now)
		case isEmpty:
			l.deactivateLocked(w)
			return
		default:
			now = l.runTaskLocked(w, now)
		}
	}
}

func (l *Loop) activateLocked(w *worker, now time.Duration) {
	if w.isStarting {
		w.isStarting, w.yieldedAt, l.addedAt = false, now, now
	} else if !slices.Contains(l.active, w) {
		l.active, l.addedAt = append(l.active, w), now
	}
	w.progressAt = now
	l.watchdog.postpone(now)
}

func (l *Loop) deactivateLocked(w *worker) {
	w.isStarting = false
	if l.active = slices.DeleteFunc(l.active, func(other *worker) bool { return other == w }); len(l.active) == 0 && l.waitTime >= maxShortWait {
		l.watchdog.stop()
	}
}

// pollLocked releases the mutex meanwhile, and returns the time of its end.
func (l *Loop) pollLocked(w *worker, mayWait bool, startedAt time.Duration) time.Duration {
	if l.isPolling = true; mayWait {
		l.deactivateLocked(w)
	}
	l.mutex.Unlock()
	hasEvents := l.source.FetchEvents(mayWait)
	if hasEvents {
		fetchedAt := readClock()
		l.mutex.Lock()
		if l.activateLocked(w, fetchedAt); mayWait {
			if fetchedAt-startedAt > maxPollInterval {
				w.yieldedAt = fetchedAt
			}
			l.waitTime += (min(fetchedAt-startedAt, watchdogTimeout) - l.waitTime) / averageWeight
		}
		l.mutex.Unlock()
		l.source.DispatchEvents()
	}
	now := readClock()
	l.mutex.Lock()
	l.isPolling, l.polledAt, l.isClosed = false, now, l.isClosed || mayWait && !hasEvents
	l.pollEnded.Broadcast()
	return now
}

// runTaskLocked runs the first ready task. It releases the mutex meanwhile, and returns the time of its end.
func (l *Loop) runTaskLocked(w *worker, now time.Duration) time.Duration {
	t := l.ready.pop(now, l.runTime)
	isBackground, taskCount := t.priority == Background, l.runningCount+l.ready.countForeground()
	l.runningCount++
	l.activateLocked(w, now)
	l.addWorkerIfNeededLocked(now)
	hasStartingWorker := l.hasStartingWorkerLocked()
	l.mutex.Unlock()
	if hasStartingWorker || now-w.yieldedAt > maxYieldInterval {
		// The runtime reserves a woken goroutine for the thread that woke it, and any other sleeps for the timer
		// slack before it steals it. A goroutine that yields is taken at once.
		// The periodic yield lets the goroutines of the logs and the executor precede the tasks.
		runtime.Gosched()
		now = readClock()
		w.yieldedAt = now
	}
	t.wait = QueueWait{Duration: now - t.readyAt, OtherTaskCount: taskCount}
	t.Run()
	finishedAt := readClock()
	l.mutex.Lock()
	if l.runningCount--; isBackground {
		l.ready.finishBackground(finishedAt, finishedAt-now)
	} else {
		l.runTime += (min(finishedAt-now, maxQueueDelay) - l.runTime) / averageWeight
	}
	return finishedAt
}

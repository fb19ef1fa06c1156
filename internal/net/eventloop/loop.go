// Package eventloop runs many coroutines on as few threads as keep up with them.
//
// Waking a goroutine for each request spreads a batch of requests over all processors, and the hand-offs then cost more
// than a point read does. A Task is ordinary blocking code whose frequent waits go through Task.Park. A Loop runs the
// tasks that are ready one after another on one worker goroutine, without entering Go's scheduler.
//
// A task may also block or compute for long in any other way. The tasks behind it then get another worker, so the Loop
// degrades to a goroutine for each request, and never to a stall (journal/event-loop.md).
package eventloop

import (
	"runtime"
	"sync"
	"time"
)

const (
	// maxQueueDelay is the wait of a ready task, or the run time of a task, from which the Loop adds a worker.
	maxQueueDelay = time.Millisecond
	// maxDrainTime is the expected time until the queue is empty from which the Loop adds one.
	maxDrainTime = 250 * time.Microsecond
	// runTimeWeight is the number of tasks over which Loop.runTime is averaged.
	runTimeWeight = 32
	// watchdogInterval bounds the time until that is noticed if no other task becomes ready.
	watchdogInterval = 5 * time.Millisecond
)

// clockOrigin lets time.Since read only the monotonic clock.
var clockOrigin = time.Now()

// Loop is a queue of ready tasks and the workers that run them. It has no goroutine while no task is ready. The zero
// value is usable, and its methods are goroutine-safe.
type Loop struct {
	mutex       sync.Mutex
	first, last *Task
	readyCount  int
	// runTime is a moving average of the duration of Task.Run.
	runTime time.Duration
	// addedCount is the number of workers that have joined since one started on an idle Loop.
	addedCount int
	// newestWorker numbers the workers. Only the newest is relied on, since the others may be blocked in a task.
	newestWorker uint64
	state        workerState
	// startedAt is when the newest worker started, and dequeuedAt when any worker last took a task.
	startedAt, dequeuedAt time.Duration
	hasWatchdog           bool
}

type workerState uint8

const (
	workerFinished workerState = iota
	workerStarting
	workerRunning
)

// Schedule implements Scheduler.
func (l *Loop) Schedule(t *Task) {
	t.readyAt = time.Since(clockOrigin)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.first == nil {
		l.first = t
	} else {
		l.last.next = t
	}
	l.last, l.readyCount = t, l.readyCount+1
	l.addWorkerIfNeededLocked(t.readyAt)
	if !l.hasWatchdog {
		l.hasWatchdog = true
		time.AfterFunc(watchdogInterval, l.runWatchdog)
	}
}

func (l *Loop) runWatchdog() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addWorkerIfNeededLocked(time.Since(clockOrigin))
	l.hasWatchdog = l.first != nil
	if l.hasWatchdog {
		time.AfterFunc(watchdogInterval, l.runWatchdog)
	}
}

func (l *Loop) addWorkerIfNeededLocked(now time.Duration) {
	if l.first == nil || l.state == workerStarting {
		return
	}
	waitingSince := min(l.dequeuedAt, max(l.first.readyAt, l.startedAt))
	isBacklogged := l.state == workerRunning && time.Duration(l.readyCount)*l.runTime > time.Duration(l.addedCount+1)*maxDrainTime
	if l.state == workerFinished || isBacklogged || now-waitingSince > maxQueueDelay {
		l.addedCount++
		if l.state == workerFinished {
			l.addedCount = 0
		}
		l.newestWorker, l.state = l.newestWorker+1, workerStarting
		go l.runWorker(l.newestWorker)
	}
}

func (l *Loop) runWorker(worker uint64) {
	for now, runTime := time.Since(clockOrigin), time.Duration(0); ; now += runTime {
		t, hasStartingWorker := l.takeTask(worker, now, runTime)
		if t == nil {
			return
		}
		if hasStartingWorker {
			// The runtime reserves a new goroutine for the thread that created it, and any other sleeps for the timer
			// slack before it steals it. A goroutine that yields is taken at once.
			runtime.Gosched()
			now = time.Since(clockOrigin)
		}
		t.Run()
		runTime = time.Since(clockOrigin) - now
	}
}

// takeTask returns nil if no task is ready, and worker must then finish. runTime is that of its previous task, or 0.
func (l *Loop) takeTask(worker uint64, now, runTime time.Duration) (_ *Task, hasStartingWorker bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if runTime > 0 {
		l.runTime += (min(runTime, maxQueueDelay) - l.runTime) / runTimeWeight
	}
	t, isNewest := l.first, worker == l.newestWorker
	if t == nil {
		if isNewest {
			l.state = workerFinished
		}
		return nil, false
	}
	if isNewest && l.state == workerStarting {
		l.state, l.startedAt = workerRunning, now
	}
	l.first, t.next, l.readyCount, l.dequeuedAt = t.next, nil, l.readyCount-1, now
	l.addWorkerIfNeededLocked(now)
	return t, l.state == workerStarting
}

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
	"sync"
	"time"
)

const (
	// maxQueueDelay is the wait of a ready task, or the run time of a task, from which the Loop adds a worker.
	maxQueueDelay = time.Millisecond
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
	l.last = t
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
	if l.state == workerFinished || now-waitingSince > maxQueueDelay {
		l.newestWorker, l.state = l.newestWorker+1, workerStarting
		go l.runWorker(l.newestWorker)
	}
}

func (l *Loop) runWorker(worker uint64) {
	for t := l.takeTask(worker); t != nil; t = l.takeTask(worker) {
		t.Run()
	}
}

// takeTask returns nil if no task is ready, and worker must then finish.
func (l *Loop) takeTask(worker uint64) *Task {
	now := time.Since(clockOrigin)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	t, isNewest := l.first, worker == l.newestWorker
	if t == nil {
		if isNewest {
			l.state = workerFinished
		}
		return nil
	}
	if isNewest && l.state == workerStarting {
		l.state, l.startedAt = workerRunning, now
	}
	l.first, t.next, l.dequeuedAt = t.next, nil, now
	l.addWorkerIfNeededLocked(now)
	return t
}

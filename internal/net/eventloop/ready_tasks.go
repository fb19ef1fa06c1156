package eventloop

import (
	"container/heap"
	"time"
)

// Priority is the class of a ready task (journal/overload.md).
type Priority uint8

// The order is Urgent, Normal, NewRequest, Background. The last two have a minimum share against Normal.
const (
	// Normal is work that has been admitted.
	Normal Priority = iota
	// Urgent is work that another node waits for.
	Urgent
	// NewRequest tasks become Normal in batches, so that a callback still follows many of them.
	NewRequest
	// Background tasks run on a bounded number of workers, in the order of their Start. They must block only in Park.
	Background
)

const (
	// requestBatchTime is the expected run time of a batch of NewRequest tasks, which has at least minRequestBatchSize.
	requestBatchTime    = 2 * time.Millisecond
	minRequestBatchSize = 16
	// maxRequestBatchInterval is the time after which a batch no longer waits for the Normal tasks.
	maxRequestBatchInterval = 20 * time.Millisecond
	// A Background task precedes the Normal ones once backgroundPauseFactor times the run time of the last one has passed.
	backgroundPauseFactor = 4
	// maxBackgroundRunTime bounds that run time, which includes any wait for a processor.
	maxBackgroundRunTime = 5 * time.Millisecond
)

// readyTasks orders the tasks that wait for a worker.
type readyTasks struct {
	urgent, normal, requests taskQueue
	background               taskHeap
	// batchedAt is when requests last gave a batch to normal.
	batchedAt time.Duration
	// backgroundDueAt is when the next Background task precedes the Normal ones.
	backgroundDueAt time.Duration
	// freeBackgroundCount is the number of further Background tasks that may run at once.
	freeBackgroundCount int
}

func (r *readyTasks) push(t *Task) {
	switch t.priority {
	case Urgent:
		r.urgent.push(t)
	case Normal:
		r.normal.push(t)
	case NewRequest:
		r.requests.push(t)
	case Background:
		heap.Push(&r.background, t)
	}
}

// countForeground returns the number of tasks that are not Background.
func (r *readyTasks) countForeground() int {
	return r.urgent.length + r.normal.length + r.requests.length
}

// countBackground returns the number of Background tasks that may run now.
func (r *readyTasks) countBackground() int { return min(len(r.background), r.freeBackgroundCount) }

func (r *readyTasks) isEmpty() bool { return r.countForeground()+r.countBackground() == 0 }

// findOldestReadyTime returns the earliest readyAt at the head of the Normal and NewRequest queues, or now.
func (r *readyTasks) findOldestReadyTime(now time.Duration) time.Duration {
	for _, t := range [...]*Task{r.normal.first, r.requests.first} {
		if t != nil {
			now = min(now, t.readyAt)
		}
	}
	return now
}

// pop returns the next task, which must exist. runTime is that of an average task.
func (r *readyTasks) pop(now, runTime time.Duration) *Task {
	switch {
	case r.urgent.length > 0:
		return r.urgent.pop()
	case r.countBackground() > 0 && (now >= r.backgroundDueAt || r.countForeground() == 0):
		r.freeBackgroundCount, r.backgroundDueAt = r.freeBackgroundCount-1, now+backgroundPauseFactor*maxBackgroundRunTime
		return heap.Pop(&r.background).(*Task)
	case r.requests.length > 0 && (r.normal.length == 0 || now-max(r.batchedAt, r.requests.first.readyAt) > maxRequestBatchInterval):
		for range min(r.requests.length, max(minRequestBatchSize, int(requestBatchTime/max(runTime, 1)))) {
			r.normal.push(r.requests.pop())
		}
		r.batchedAt = now
	}
	return r.normal.pop()
}

// finishBackground follows the run of a Background task.
func (r *readyTasks) finishBackground(now, runTime time.Duration) {
	r.freeBackgroundCount, r.backgroundDueAt = r.freeBackgroundCount+1, now+backgroundPauseFactor*min(runTime, maxBackgroundRunTime)
}

// taskQueue is a list through Task.next, oldest first.
type taskQueue struct {
	first, last *Task
	length      int
}

func (q *taskQueue) push(t *Task) {
	if q.first == nil {
		q.first = t
	} else {
		q.last.next = t
	}
	q.last, q.length = t, q.length+1
}

// pop removes the first task, which must exist.
func (q *taskQueue) pop() *Task {
	t := q.first
	q.first, t.next, q.length = t.next, nil, q.length-1
	return t
}

// taskHeap is a heap.Interface, ordered by Task.startedAt.
type taskHeap []*Task

func (h taskHeap) Len() int           { return len(h) }
func (h taskHeap) Less(i, j int) bool { return h[i].startedAt < h[j].startedAt }
func (h taskHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *taskHeap) Push(t any)        { *h = append(*h, t.(*Task)) }

func (h *taskHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return t
}

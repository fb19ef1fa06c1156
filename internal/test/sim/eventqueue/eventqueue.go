// Package eventqueue orders the events of a simulation.
package eventqueue

import (
	"cmp"
	"container/heap"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Event is a function that runs at a simulated time.
type Event struct {
	Time txn.Time
	Run  func()
	// number orders the events of one time.
	number uint64
}

// Queue returns events by time, and those of one time in the order of their Push. The zero Queue is empty.
type Queue struct {
	events    eventHeap
	pushCount uint64
}

// Push adds an event.
func (q *Queue) Push(time txn.Time, run func()) {
	q.pushCount++
	heap.Push(&q.events, Event{Time: time, Run: run, number: q.pushCount})
}

// HasEventBy reports whether an event is due at or before end.
func (q *Queue) HasEventBy(end txn.Time) bool { return len(q.events) > 0 && q.events[0].Time <= end }

// Pop removes the first event. The Queue must not be empty.
func (q *Queue) Pop() Event { return heap.Pop(&q.events).(Event) }

type eventHeap []Event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(Event)) }

func (h eventHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].Time, h[j].Time), cmp.Compare(h[i].number, h[j].number)) < 0
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

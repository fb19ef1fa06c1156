package shard

import (
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

// maxReusedKeyCount is the size of a footprint above which its transaction's memory is not reused.
const maxReusedKeyCount = 64

// transactionBuffers is memory that a transaction passes on to the next that reuses it.
type transactionBuffers struct {
	decoder txn.RecordDecoder
	// intervalRows holds the inputs that are intervals.
	intervalRows   row.Row
	exchangeBuffer exchange
}

// pendingList is the unfinished transactions in the order of their arrival.
type pendingList struct {
	first, last *transaction
	count       int
}

// tracker is the part of an Engine that holds the transactions.
type tracker struct {
	pending pendingList
	// transactions holds the pending ones that a message or another log can name.
	transactions map[txn.Position]*transaction
	// finished holds those that can be reused once no parked read refers to them.
	finished, free []*transaction
}

func (t *transaction) isNamedElsewhere() bool { return t.exchange != nil || t.record.IsCrossBorder() }

// decodeTransaction returns a transaction that has only its record.
func (e *Engine) decodeTransaction(encoded []byte) (*transaction, error) {
	t := takeFree(&e.free)
	t.encoded = encoded
	return t, t.decoder.Decode(encoded, &t.record)
}

// reuse puts t, to which nothing refers, on the free list.
func (e *Engine) reuse(t *transaction) {
	if len(t.record.Footprint.Keys) > maxReusedKeyCount || len(t.record.Footprint.Spans) > 0 || t.exchangeBuffer.own.checksum != 0 ||
		cap(t.intervalRows)+cap(t.exchangeBuffer.own.payload) > maxBufferBytes {
		return
	}
	// A stale slice would keep its batch or its segment in memory.
	clear(t.record.Footprint.Keys)
	clear(t.inputs.Keys)
	clear(t.exchangeBuffer.received)
	t.exchangeBuffer.own.values, t.exchangeBuffer.downloads = nil, nil
	clear(t.values[:cap(t.values)])
	t.transactionState = transactionState{keys: t.keys[:0], inputs: workspace.Inputs{Keys: t.inputs.Keys[:0]}, localInputs: localInputs{values: t.values[:0]}}
	t.record.Program = nil
	t.intervalRows = t.intervalRows[:0]
	putFree(&e.free, t)
}

func (e *Engine) reuseFinished() {
	for _, t := range e.finished {
		e.reuse(t)
	}
	clear(e.finished)
	e.finished = e.finished[:0]
}

// track adds t to the pending set, and holds it in each home that has not installed it.
func (e *Engine) track(t *transaction) {
	if t.isNamedElsewhere() {
		e.transactions[t.position] = t
	}
	if t.previous = e.pending.last; t.previous == nil {
		e.pending.first = t
	} else {
		t.previous.next = t
	}
	e.pending.last = t
	e.pending.count++
	e.countWaiting(t, 1)
	for home := range (t.record.Homes &^ t.installed).All() {
		e.homes[home].held.push(t)
	}
}

// untrack removes t, which has finished, from the pending set.
func (e *Engine) untrack(t *transaction) {
	if t.isNamedElsewhere() {
		delete(e.transactions, t.position)
	}
	if t.previous == nil {
		e.pending.first = t.next
	} else {
		t.previous.next = t.next
	}
	if t.next == nil {
		e.pending.last = t.previous
	} else {
		t.next.previous = t.previous
	}
	t.previous, t.next = nil, nil
	e.countWaiting(t, -1)
	// Lists of the homes and of other transactions may still hold the others.
	if e.pending.count--; !t.record.IsCrossBorder() && !t.hasWaited && len(e.finished) < maxFreeCount {
		e.finished = append(e.finished, t)
	}
}

// iteratePending yields the pending transactions, none of which may finish meanwhile.
func (e *Engine) iteratePending(yield func(*transaction) bool) {
	for t := e.pending.first; t != nil; t = t.next {
		if !yield(t) {
			return
		}
	}
}

// transactionHeap is a min-heap by position. It holds the positions, so that it touches no transaction.
type transactionHeap []heldTransaction

type heldTransaction struct {
	position    txn.Position
	transaction *transaction
}

func (h *transactionHeap) push(t *transaction) {
	heap, index := append(*h, heldTransaction{}), len(*h)
	for ; index > 0 && t.position.Less(heap[(index-1)/2].position); index = (index - 1) / 2 {
		heap[index] = heap[(index-1)/2]
	}
	heap[index], *h = heldTransaction{t.position, t}, heap
}

func (h *transactionHeap) pop() *transaction {
	heap, count := *h, len(*h)-1
	lowest, moved, index := heap[0].transaction, heap[count], 0
	for child := 1; child < count; index, child = child, 2*child+1 {
		if child+1 < count && heap[child+1].position.Less(heap[child].position) {
			child++
		}
		if !heap[child].position.Less(moved.position) {
			break
		}
		heap[index] = heap[child]
	}
	heap[index] = moved
	heap[count], *h = heldTransaction{}, heap[:count]
	return lowest
}

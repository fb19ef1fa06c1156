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
	decoder   txn.RecordDecoder
	keyInputs []workspace.KeyInput
	// intervalRows holds the inputs that are intervals.
	intervalRows row.Row
	// exchangeBuffer is nil until the first planExchange.
	exchangeBuffer *exchange
}

// pendingList is the unfinished transactions in the order of their arrival.
type pendingList struct {
	first, last *transaction
	count       int
}

// tracker is the part of a scheduler that holds the transactions.
type tracker struct {
	pending pendingList
	// distributedEras is indexed by home.
	distributedEras []eraCounts

	// finished holds those that can be reused at the end of the Run or turn.
	finished, free []*transaction
}

// decodeTransaction returns a transaction that has only its record.
func (e *scheduler) decodeTransaction(encoded []byte) (*transaction, error) {
	t := takeFree(&e.free)
	t.encoded = encoded
	return t, t.decoder.Decode(encoded, &t.record)
}

// reuse puts t, to which nothing refers, on the free list.
func (e *scheduler) reuse(t *transaction) {
	if len(t.record.Footprint.Keys) > maxReusedKeyCount || len(t.record.Footprint.Spans) > 0 || cap(t.intervalRows) > maxBufferBytes {
		return
	}
	// A stale slice would keep its batch or its segment in memory.
	if buffer := t.exchangeBuffer; buffer != nil {
		if buffer.own.checksum != 0 || cap(t.intervalRows)+cap(buffer.own.payload) > maxBufferBytes {
			return
		}
		clear(buffer.received)
		buffer.own.values, buffer.downloads = nil, nil
	}
	if !t.isSharingRecord() {
		clear(t.record.Footprint.Keys)
	}
	clear(t.keyInputs)
	clear(t.values[:cap(t.values)])
	clear(t.parts)
	t.transactionState = transactionState{
		keys: t.keys[:0], localInputs: localInputs{values: t.values[:0]}, distributedState: distributedState{parts: t.parts[:0]},
	}
	t.record.Footprint, t.record.Program = txn.Footprint{}, nil
	t.intervalRows = t.intervalRows[:0]
	putFree(&e.free, t)
}

// reuseFinished ends a Run or a turn.
func (e *scheduler) reuseFinished() {
	// This would keep the rows of the last transaction in memory.
	e.replay.Release()
	for _, t := range e.finished {
		e.reuse(t)
	}
	clear(e.finished)
	e.finished = e.finished[:0]
}

// track adds t to the pending set.
func (e *scheduler) track(t *transaction) {
	if t.previous = e.pending.last; t.previous == nil {
		e.pending.first = t
	} else {
		t.previous.next = t
	}
	e.pending.last = t
	e.pending.count++
	e.countEra(t, 1)
	if t.part == nil {
		e.statistics.PendingCount++
	}
}

// untrack removes t, which has finished, from the pending set.
func (e *scheduler) untrack(t *transaction) {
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
	e.pending.count--
	e.countEra(t, -1)
	if t.part == nil {
		e.statistics.PendingCount--
	}
	if !t.mayBeListed() && len(e.finished) < maxFreeCount {
		e.finished = append(e.finished, t)
	}
}

// mayBeListed reports whether a list of a scheduler or of another transaction may still hold t, which has finished.
func (t *transaction) mayBeListed() bool { return t.hasWaited || t.uncertified != 0 }

// iteratePending yields the pending transactions. Only the one that it has yielded may finish meanwhile.
func (e *scheduler) iteratePending(yield func(*transaction) bool) {
	e.scannedCount.Add(uint64(e.pending.count))
	for t := e.pending.first; t != nil; {
		next := t.next
		if !yield(t) {
			return
		}
		t = next
	}
}

// transactionHeap is a min-heap by position. It holds the positions, so that it touches no transaction.
type transactionHeap []heldTransaction

type heldTransaction struct {
	position    txn.Position
	keyCount    int
	transaction *transaction
}

func (h *transactionHeap) push(t *transaction) {
	heap, index := append(*h, heldTransaction{}), len(*h)
	for ; index > 0 && t.position.Less(heap[(index-1)/2].position); index = (index - 1) / 2 {
		heap[index] = heap[(index-1)/2]
	}
	heap[index], *h = heldTransaction{t.position, len(t.keys), t}, heap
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

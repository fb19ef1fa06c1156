package shard

import (
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// largeInputLedger accounts for the memory of the large inputs that a node exchanges. It is goroutine-safe.
type largeInputLedger struct {
	mutex sync.Mutex
	// holders is the pending transactions that admitLargeInputs has accepted.
	holders map[*transaction]largeInputs
	// retained is those in the outbox, apart from laggingBytes that only one replica of their writers still needs.
	// Those postpone nothing, or that replica would stall the two other zones.
	retained     []largeInputs
	laggingBytes int
}

// largeInputs is memory that the transaction at position takes or has been promised.
type largeInputs struct {
	position  txn.Position
	byteCount int
}

// updateHolder records the memory of t: the rows that a part has gathered, or the payloads of an exchange.
func (l *largeInputLedger) updateHolder(t *transaction) {
	inputs := largeInputs{t.position, t.localSize.KeyBytes}
	if t.exchange != nil {
		inputs.byteCount = len(t.exchange.own.payload) + measureInputs(t.exchange.received)
		for i := range t.exchange.downloads {
			inputs.byteCount += t.exchange.downloads[i].length
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.holders == nil {
		l.holders = map[*transaction]largeInputs{}
	}
	l.holders[t], t.holdsLargeInputs = inputs, true
}

func (l *largeInputLedger) removeHolder(t *transaction) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.holders, t)
	t.holdsLargeInputs = false
}

// updateRetained must follow each change of outbox.large.
func (l *largeInputLedger) updateRetained(outbox *outboxChunks, isRecoverable func(*outboxEntry) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.retained, l.laggingBytes = l.retained[:0], 0
	for i := range outbox.large {
		inputs := &outbox.large[i].inputs
		if isRecoverable(&outbox.large[i]) {
			l.laggingBytes += len(inputs.payload)
		} else {
			l.retained = append(l.retained, largeInputs{inputs.position, len(inputs.payload)})
		}
	}
}

func (l *largeInputLedger) getLaggingBytes() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.laggingBytes
}

// measureBelow returns the memory of the transactions below position.
func (l *largeInputLedger) measureBelow(position txn.Position) (heldBytes, retainedBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sumBelow := func(all iter.Seq[largeInputs]) (byteCount int) {
		for inputs := range all {
			if inputs.position.Less(position) {
				byteCount += inputs.byteCount
			}
		}
		return byteCount
	}
	return sumBelow(maps.Values(l.holders)), sumBelow(slices.Values(l.retained))
}

// admitLargeInputs reports whether t, whose record has an exchange, may take memory for large inputs now. Otherwise it
// postpones t. Only the memory of lower positions counts, so these waits form no cycle across nodes.
func (e *scheduler) admitLargeInputs(t *transaction) bool {
	if heldBytes, retainedBytes := e.largeInputs.measureBelow(t.position); heldBytes+retainedBytes > e.OutboxBytes {
		e.postpone(t)
		return false
	}
	e.largeInputs.updateHolder(t)
	return true
}

package shard

import (
	"math/bits"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A transaction needs a slot for its jobs and slices, which bounds their processors and memory. It releases the slot
// before it waits for another transaction or node, so slots form no cycle of waits. Each class of cost has its own
// slots, and no home gets them all, so a transaction queues neither behind far longer ones nor behind one other home.

type slotClass uint8

const (
	noSlot slotClass = iota
	shortSlot
	mediumSlot
	longSlot
	slotClassCount
)

// homeSlotCounts holds, by class, the slots that one home may have. A node has twice as many.
var homeSlotCounts = [slotClassCount]int{shortSlot: 8, mediumSlot: 2, longSlot: 1}

const (
	// These are the highest results of Config.EstimateStepCount for a program without a Job, and for two classes.
	maxInlineStepCount, maxShortStepCount, maxMediumStepCount = 1 << 11, 1 << 15, 1 << 19
	// maxMediumBytes bounds the record and the inputs of a transaction with a mediumSlot.
	maxMediumBytes = 4 << 20
	// maxWaitingBytes is the homeSlots.waitingBytes above which IsWorkBehind.
	maxWaitingBytes = 64 << 20
	// transactionOverheadBytes is the memory of a pending transaction apart from its record.
	transactionOverheadBytes = 1 << 10
)

// homeSlots accounts for the pending transactions whose lowest home is one home.
type homeSlots struct {
	usedCounts [slotClassCount]int
	queues     [slotClassCount][]*transaction
	// waitingBytes is the memory of those that have no slot.
	waitingBytes int
}

func (t *transaction) getLowestHome() int { return bits.TrailingZeros64(uint64(t.record.Homes)) }

// countWaiting adds t to the waitingBytes of its home if sign is 1, and removes it if sign is -1.
func (e *Engine) countWaiting(t *transaction, sign int) {
	e.homes[t.getLowestHome()].slots.waitingBytes += sign * (len(t.encoded) + transactionOverheadBytes)
}

// IsWorkBehind reports whether so many records of home have accumulated behind jobs or slices that the caller should
// append no more for now.
func (e *Engine) IsWorkBehind(home txn.Home) bool {
	slots := &e.homes[home].slots
	return slots.waitingBytes > maxWaitingBytes && slots.usedCounts != [slotClassCount]int{}
}

// classifyCost returns the slot that t needs for its inputs so far and its program, or noSlot if they are small.
func (e *Engine) classifyCost(t *transaction) slotClass {
	stepCount, byteCount := 0, len(t.encoded)+t.localSize.KeyBytes+t.localSize.SpanBytes
	if e.EstimateStepCount != nil && !t.record.IsResolved {
		stepCount = e.EstimateStepCount(t.record.Program)
	}
	if t.exchange != nil {
		byteCount += measureInputs(t.exchange.received)
	}
	switch {
	case stepCount > maxMediumStepCount || byteCount > maxMediumBytes:
		return longSlot
	case stepCount > maxShortStepCount || byteCount > maxMediumBytes/4 || e.hasManyKeys(t) || e.isStreamed(t):
		return mediumSlot
	case stepCount > maxInlineStepCount:
		return shortSlot
	default:
		return noSlot
	}
}

func (e *Engine) hasManyKeys(t *transaction) bool { return len(t.keys) > e.InlineKeyCount }

// acquireSlot reports whether t has a slot of class or higher. Otherwise it suspends t until it has.
func (e *Engine) acquireSlot(t *transaction, class slotClass) bool {
	if t.slot >= class {
		return true
	}
	e.releaseSlot(t)
	if e.hasFreeSlot(t.getLowestHome(), class) {
		e.assignSlot(t, class)
		return true
	}
	queue := &e.homes[t.getLowestHome()].slots.queues[class]
	*queue = append(*queue, t)
	t.suspend()
	return false
}

func (e *Engine) hasFreeSlot(home int, class slotClass) bool {
	usedCount := 0
	for other := range e.homes {
		usedCount += e.homes[other].slots.usedCounts[class]
	}
	return e.homes[home].slots.usedCounts[class] < homeSlotCounts[class] && usedCount < 2*homeSlotCounts[class]
}

func (e *Engine) assignSlot(t *transaction, class slotClass) {
	t.slot = class
	e.homes[t.getLowestHome()].slots.usedCounts[class]++
	e.countWaiting(t, -1)
}

// releaseSlot passes the slot of t, if it has one, to a waiting transaction. The homes take turns.
func (e *Engine) releaseSlot(t *transaction) {
	class := t.slot
	if class == noSlot {
		return
	}
	t.slot = noSlot
	e.homes[t.getLowestHome()].slots.usedCounts[class]--
	e.countWaiting(t, 1)
	for offset := range e.homes {
		home := (t.getLowestHome() + 1 + offset) % len(e.homes)
		for queue := &e.homes[home].slots.queues[class]; len(*queue) > 0 && e.hasFreeSlot(home, class); {
			next := (*queue)[0]
			(*queue)[0], *queue = nil, (*queue)[1:]
			if !next.isFinished {
				e.assignSlot(next, class)
				e.resume(next)
			}
		}
	}
}

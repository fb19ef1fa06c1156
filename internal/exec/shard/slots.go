package shard

import (
	"math/bits"
	"sync"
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
)

// classifyCost returns the slot that t needs for its inputs so far and its program, or noSlot if they are small.
func (e *nodeState) classifyCost(t *transaction) slotClass {
	stepCount, byteCount := 0, len(t.encoded)+t.localSize.KeyBytes+t.localSize.SpanBytes
	if e.EstimateStepCount != nil && !t.record.IsResolved && !t.isValidated {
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

func (e *nodeState) hasManyKeys(t *transaction) bool { return len(t.keys) > e.InlineKeyCount }

// slotTable is the slots of a node. Its mutex also guards slotClient.granted.
type slotTable struct {
	mutex      sync.Mutex
	homes      []homeSlots
	usedCounts [slotClassCount]int
}

// homeSlots accounts for the transactions whose getHome is one home.
type homeSlots struct {
	usedCounts [slotClassCount]int
	queues     [slotClassCount][]slotRequest
}

// slotRequest is a suspended transaction, which only the scheduler of client may touch.
type slotRequest struct {
	client      *slotClient
	transaction *transaction
	class       slotClass
}

// slotClient is the part of a scheduler that waits for slots. If another scheduler grants one, it notices by the next Tick.
type slotClient struct {
	requestCount int
	granted      []slotRequest
}

// getHome returns the home in which t is, or the lowest home of a transaction of the Engine.
func (t *transaction) getHome() int {
	if t.part != nil {
		return int(t.part.home)
	}
	return bits.TrailingZeros64(uint64(t.record.Homes))
}

func (s *slotTable) tryTakeLocked(home int, class slotClass) bool {
	if s.homes[home].usedCounts[class] >= homeSlotCounts[class] || s.usedCounts[class] >= 2*homeSlotCounts[class] {
		return false
	}
	s.homes[home].usedCounts[class]++
	s.usedCounts[class]++
	return true
}

// takeOrEnqueue reports whether request has its slot now.
func (s *slotTable) takeOrEnqueue(home int, request slotRequest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tryTakeLocked(home, request.class) {
		return true
	}
	queue := &s.homes[home].queues[request.class]
	*queue = append(*queue, request)
	return false
}

// release passes a slot of previousHome to a waiting request. The homes take turns.
func (s *slotTable) release(previousHome int, class slotClass) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.homes[previousHome].usedCounts[class]--
	s.usedCounts[class]--
	for offset := range s.homes {
		home := (previousHome + 1 + offset) % len(s.homes)
		for queue := &s.homes[home].queues[class]; len(*queue) > 0 && s.tryTakeLocked(home, class); {
			next := (*queue)[0]
			(*queue)[0], *queue = slotRequest{}, (*queue)[1:]
			next.client.granted = append(next.client.granted, next)
		}
	}
}

func (s *slotTable) takeGranted(client *slotClient) (granted []slotRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	granted, client.granted = client.granted, nil
	return granted
}

// acquireSlot reports whether t has a slot of class or higher. Otherwise it suspends t until it has.
func (e *scheduler) acquireSlot(t *transaction, class slotClass) bool {
	if t.slot >= class {
		return true
	}
	e.releaseSlot(t)
	if e.slots.takeOrEnqueue(t.getHome(), slotRequest{&e.slotClient, t, class}) {
		t.slot = class
		return true
	}
	e.requestCount++
	t.suspend(pausedForSlot)
	return false
}

// releaseSlot gives up the slot of t, if it has one.
func (e *scheduler) releaseSlot(t *transaction) {
	if class := t.slot; class != noSlot {
		t.slot = noSlot
		e.slots.release(t.getHome(), class)
		e.claimGrantedSlots()
	}
}

// claimGrantedSlots resumes the transactions that have got their slots.
func (e *scheduler) claimGrantedSlots() {
	if e.requestCount == 0 {
		return
	}
	for _, request := range e.slots.takeGranted(&e.slotClient) {
		t := request.transaction
		e.requestCount, t.slot = e.requestCount-1, request.class
		t.setPause(notPaused)
		if t.isConcluded() {
			e.releaseSlot(t)
		} else {
			e.schedule(t)
		}
	}
}

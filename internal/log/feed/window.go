package feed

import "sync/atomic"

// mirrorWindowBytes is the window of a whole subscription: two seconds of a log with 120,000 records a second. It is constant, because
// one that follows the round trip turns a link's new delay into a backlog (journal/long-cuts-at-peak.md). catchUpPace spaces a backlog.
const mirrorWindowBytes = 64 << 20

// sentMessage is an unacknowledged message.
type sentMessage struct {
	lastSequence uint64
	// cost is that of the whole batches, until the sendWindow has read slicedCost. That is 0 until a Worker has sliced them.
	cost       int
	slicedCost atomic.Int64
}

// sendWindow is the flow control of one subscription.
type sendWindow struct {
	// messages is in the order of sending. The first settledCount have their final cost.
	messages     []*sentMessage
	settledCount int
	// inFlightCost is the sum for messages.
	inFlightCost int
}

func (w *sendWindow) addMessage(lastSequence uint64, cost int) *sentMessage {
	sent := &sentMessage{lastSequence: lastSequence, cost: cost}
	w.messages, w.inFlightCost = append(w.messages, sent), w.inFlightCost+cost
	return sent
}

// measureInFlightCost returns an upper bound on the cost of the unacknowledged messages.
func (w *sendWindow) measureInFlightCost() int {
	for ; w.settledCount < len(w.messages); w.settledCount++ {
		sent := w.messages[w.settledCount]
		cost := int(sent.slicedCost.Load())
		if cost == 0 {
			break
		}
		w.inFlightCost, sent.cost = w.inFlightCost+cost-sent.cost, cost
	}
	return w.inFlightCost
}

// acknowledgeMessages removes the messages whose batches are all below nextSequence.
func (w *sendWindow) acknowledgeMessages(nextSequence uint64) {
	for len(w.messages) > 0 && w.messages[0].lastSequence < nextSequence {
		w.inFlightCost -= w.messages[0].cost
		w.messages, w.settledCount = w.messages[1:], max(w.settledCount-1, 0)
	}
}

package feed

import (
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A mirror's window is windowGain times the bandwidth-delay product that its acknowledgements show, between windowBytes and
// maxWindowBytes. So it doubles in each round trip while it limits the rate, and stops growing once messages only queue on the link.
const (
	windowGain     = 2
	maxWindowBytes = 64 << 20
	// roundTripLifetime is how long the lowest round trip stands for the link's delay.
	roundTripLifetime = 5 * time.Second
)

// sentMessage is an unacknowledged message.
type sentMessage struct {
	lastSequence uint64
	sentAt       txn.Time
	// acknowledgedCost is that of the sendWindow at sentAt.
	acknowledgedCost int
	// cost is that of the whole batches, until the sendWindow has read slicedCost. That is 0 until a Worker has sliced them.
	cost       int
	slicedCost atomic.Int64
}

// sendWindow is the flow control of one subscription.
type sendWindow struct {
	// messages is in the order of sending. The first settledCount have their final cost.
	messages     []*sentMessage
	settledCount int
	// inFlightCost is the sum for messages, and acknowledgedCost that for all earlier ones.
	inFlightCost, acknowledgedCost int

	minRoundTrip        time.Duration
	minRoundTripAt      txn.Time
	bandwidthDelayBytes int
}

func (w *sendWindow) addMessage(now txn.Time, lastSequence uint64, cost int) *sentMessage {
	sent := &sentMessage{lastSequence: lastSequence, sentAt: now, acknowledgedCost: w.acknowledgedCost, cost: cost}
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
func (w *sendWindow) acknowledgeMessages(now txn.Time, nextSequence uint64, showsRoundTrip bool) {
	var newest *sentMessage
	for len(w.messages) > 0 && w.messages[0].lastSequence < nextSequence {
		newest, w.messages, w.settledCount = w.messages[0], w.messages[1:], max(w.settledCount-1, 0)
		w.inFlightCost, w.acknowledgedCost = w.inFlightCost-newest.cost, w.acknowledgedCost+newest.cost
	}
	if newest == nil || !showsRoundTrip || now <= newest.sentAt {
		return
	}
	roundTrip := now.Sub(newest.sentAt)
	if roundTrip <= w.minRoundTrip || now.HasElapsed(w.minRoundTripAt, roundTripLifetime) {
		w.minRoundTrip, w.minRoundTripAt = roundTrip, now
	}
	w.bandwidthDelayBytes = int(float64(w.acknowledgedCost-newest.acknowledgedCost) * w.minRoundTrip.Seconds() / roundTrip.Seconds())
}

// computeMirrorLimit returns the window of a whole subscription.
func (w *sendWindow) computeMirrorLimit() int {
	return min(max(windowGain*w.bandwidthDelayBytes, windowBytes), maxWindowBytes)
}

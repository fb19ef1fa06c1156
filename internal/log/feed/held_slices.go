package feed

import "slices"

// Executors that are behind open their windows at different times, and each would have the same batches read and sliced again. So the
// first one's message is sliced for the others too, and the publisher holds their slices until their windows open.

// maxHeldCost bounds the cost of the whole batches whose slices are held for one subscription.
const maxHeldCost = 32 << 20

// heldSlices is one subscriber's slices of the batches from startSequence up to endSequence.
type heldSlices struct {
	startSequence, endSequence uint64
	wholeCost                  int
	// batches belongs to Publisher.SliceWorker.
	batches []EncodedBatch
}

// heldQueue holds consecutive slices.
type heldQueue struct {
	elements  []*heldSlices
	wholeCost int
}

// takeSlices returns the slices that start at sequence. If those are not the next ones, it empties q and returns nil.
func (q *heldQueue) takeSlices(sequence uint64) *heldSlices {
	if len(q.elements) == 0 || q.elements[0].startSequence != sequence {
		*q = heldQueue{}
		return nil
	}
	first := q.elements[0]
	q.elements[0], q.elements, q.wholeCost = nil, q.elements[1:], q.wholeCost-first.wholeCost
	return first
}

// addHolders returns responses with one more after each for every subscription that will need its batches next.
func (p *Publisher) addHolders(responses []outgoingResponse) []outgoingResponse {
	for i := len(responses) - 1; i >= 0; i-- {
		shared := responses[i]
		if len(shared.batches) == 0 || i > 0 && shared.hasSameBatches(&responses[i-1].response) {
			continue
		}
		for _, s := range p.subscriptions {
			if s.canHoldSlices(shared.startSequence) && !shared.withPersonal {
				held := &heldSlices{startSequence: shared.startSequence, endSequence: shared.sent.lastSequence + 1, wholeCost: shared.computeCost()}
				s.held = heldQueue{elements: append(s.held.elements, held), wholeCost: s.held.wholeCost + held.wholeCost}
				responses = slices.Insert(responses, i+1, outgoingResponse{response: shared.response, recipient: s.subscriber, held: held})
			}
		}
	}
	return responses
}

// canHoldSlices excludes the stream's home, where a purge must reach every personal section, and the global log, whose batches a
// recovery may replace.
func (s *subscription) canHoldSlices(startSequence uint64) bool {
	nextSequence := s.nextSequence
	if count := len(s.held.elements); count > 0 {
		nextSequence = s.held.elements[count-1].endSequence
	}
	return s.isForeignSlice && !s.isGlobal && nextSequence == startSequence && s.held.wholeCost < maxHeldCost
}

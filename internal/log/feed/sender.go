package feed

import (
	"math"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Worker runs tasks one after another, in the order of the calls, on any goroutine.
type Worker interface {
	// ScheduleTask takes a task that processes about byteCount bytes. It returns the error of that or an earlier task, if it is known.
	ScheduleTask(byteCount int, task func() error) error
}

// outgoingResponse is a response that still has whole, uncompressed batches.
type outgoingResponse struct {
	response
	recipient txn.NodeID
	// sent is nil for a heartbeat, and for a response that only fills held. Otherwise held, unless nil, has the batches.
	sent *sentMessage
	held *heldSlices
}

// scheduleResponses takes responses of one kind of subscription. Those with the same batches should be adjacent.
func (p *Publisher) scheduleResponses(responses []outgoingResponse, isSliced bool) error {
	if len(responses) == 0 {
		return nil
	}
	worker, task := p.SliceWorker, func() error { return p.sendResponses(responses, true) }
	if !isSliced {
		neededSequence := p.findLowestMirrorSequence()
		worker, task = p.MirrorWorker, func() error {
			defer p.compressor.dropFrames(neededSequence)
			return p.sendResponses(responses, false)
		}
	}
	if worker == nil {
		return task()
	}
	byteCount := 0
	for i := range responses {
		byteCount = max(byteCount, responses[i].computeCost())
	}
	return worker.ScheduleTask(byteCount, task)
}

// findLowestMirrorSequence returns the lowest sequence that some mirror has not been sent.
func (p *Publisher) findLowestMirrorSequence() uint64 {
	sequence := uint64(math.MaxUint64)
	for _, s := range p.subscriptions {
		if !s.isSliced {
			sequence = min(sequence, s.nextSequence)
		}
	}
	return sequence
}

// sendResponses uses no mutable field of p but slicer, if isSliced is set, or else compressor.
func (p *Publisher) sendResponses(responses []outgoingResponse, isSliced bool) error {
	for len(responses) > 0 {
		count := 1
		for count < len(responses) && responses[0].hasSameBatches(&responses[count].response) {
			count++
		}
		if isSliced && len(responses[0].batches) > 0 {
			if err := p.slicer.replaceBatches(responses[:count]); err != nil {
				return err
			}
		}
		for i := range responses[:count] {
			p.sendResponse(&responses[i], isSliced, &p.compressor)
		}
		responses = responses[count:]
	}
	return nil
}

func (p *Publisher) sendResponse(outgoing *outgoingResponse, isSliced bool, compressor *compressor) {
	if outgoing.held != nil && outgoing.sent == nil {
		outgoing.held.batches = outgoing.batches
		return
	}
	if outgoing.held != nil {
		outgoing.batches = outgoing.held.batches
	}
	if !isSliced && p.ShouldCompress != nil && p.ShouldCompress(outgoing.recipient) {
		compressor.addFrames(&outgoing.response)
	}
	if outgoing.sent != nil {
		outgoing.sent.slicedCost.Store(int64(outgoing.computeCost()))
	}
	p.send(outgoing.encode(outgoing.recipient, isSliced))
}

// hasSameBatches reports whether p and other share one result of Source.ReadBatches.
func (p *response) hasSameBatches(other *response) bool {
	return len(p.batches) > 0 && len(p.batches) == len(other.batches) && &p.batches[0] == &other.batches[0]
}

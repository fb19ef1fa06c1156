package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// ListPendingHeaders returns the headers of the unfinished cross-border records, without their Buckets.
func (e *Engine) ListPendingHeaders() (headers []txn.Header) {
	for t := range e.iteratePending {
		if header := t.record.Header; header.IsCrossBorder() {
			header.Buckets = nil
			headers = append(headers, header)
		}
	}
	for _, record := range e.deferred.records {
		if header := record.header; header.IsCrossBorder() {
			header.Buckets = nil
			headers = append(headers, header)
		}
	}
	return headers
}

// DiscardReceivedInputs drops the inputs that no transaction has used yet. A request round gets them again. Their
// senders may have executed batches that a recovery is about to give up.
func (e *exchanger) DiscardReceivedInputs() {
	clear(e.earlyInputs)
	e.earlyBytes = 0
	for t := range e.iteratePending {
		if x := t.exchange; x != nil && !x.hasUsedInputs {
			x.received, x.downloads = nil, nil
		}
	}
}

// ProbeDiscardedInputs returns the nodes that are known to have discarded inputs of a waiting transaction. It also requests the
// received inputs again, so that the next call covers those that DiscardReceivedInputs would drop.
func (e *exchanger) ProbeDiscardedInputs() (discardingNodes []txn.NodeID) {
	for t := range e.sampleAwaiting() {
		if x := t.exchange; x.wasWaiting && !x.hasUsedInputs {
			for i := range x.received {
				e.addInputsRequests(t, e.getPeer(x.received[i].from))
			}
		}
	}
	for t := range e.iteratePending {
		if e.needsInputs(t) && !t.exchange.hasUsedInputs {
			discardingNodes = append(discardingNodes, t.exchange.discardingNodes...)
		}
	}
	slices.Sort(discardingNodes)
	return slices.Compact(discardingNodes)
}

// markInputsUsed precedes each execution of t.
func (e *exchanger) markInputsUsed(t *transaction) {
	t.exchange.hasUsedInputs = true
	for i := range t.exchange.received {
		e.Dependencies.inheritDependencies(t.exchange.received[i].dependencies, t.position)
	}
}

package shard

import (
	"iter"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// maxRoundCost bounds the work of a request round. A transaction costs 1, and repeating its requests adds repeatedRequestCost.
	maxRoundCost, repeatedRequestCost = 8192, 8
	// maxSampledCount is the number of transactions from which ListAwaitedReaders and AvoidPeer take the missing inputs.
	maxSampledCount = 512
)

// awaitingTransaction is a committed transaction that this node executes on other nodes' inputs, unless it has finished.
type awaitingTransaction struct {
	position txn.Position
	// wasRequested is set once a round has asked for inputs.
	wasRequested bool
}

// markCommitted follows the commit rule, or the release of a transaction with one home.
func (e *exchanger) markCommitted(t *transaction) {
	t.setPhase(phaseExecuting)
	if t.exchange != nil && !t.isValidated && slices.Contains(t.exchange.writers, e.Self) {
		e.awaiting = append(e.awaiting, awaitingTransaction{position: t.position})
	}
}

// visitAwaiting calls requestOverdueInputs for the next transactions of e.awaiting, up to maxRoundCost.
func (e *exchanger) visitAwaiting() {
	for count, cost := len(e.awaiting), 0; count > 0 && cost < maxRoundCost; count-- {
		next := e.awaiting[0]
		t := e.transactions[next.position]
		if e.awaiting = e.awaiting[1:]; t == nil || t.isConcluded() {
			continue
		}
		e.scannedCount.Add(1)
		isRequested := e.requestOverdueInputs(t)
		if cost++; isRequested && next.wasRequested {
			cost += repeatedRequestCost
		}
		e.awaiting = append(e.awaiting, awaitingTransaction{next.position, next.wasRequested || isRequested})
	}
}

// sampleAwaiting yields those of the first few transactions of e.awaiting for which needsInputs holds.
func (e *exchanger) sampleAwaiting() iter.Seq[*transaction] {
	for len(e.awaiting) > 0 && e.transactions[e.awaiting[0].position] == nil {
		e.awaiting = e.awaiting[1:]
	}
	return func(yield func(*transaction) bool) {
		for _, next := range e.awaiting[:min(len(e.awaiting), maxSampledCount)] {
			if t := e.transactions[next.position]; t != nil && e.needsInputs(t) && !yield(t) {
				return
			}
		}
	}
}

package shard

import (
	"iter"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// maxRoundCost bounds the work of a request round. A transaction costs 1, and repeating its requests adds repeatedRequestCost.
	maxRoundCost, repeatedRequestCost = 8192, 8
	// maxSampledCount is the number of transactions from which ListAwaitedReaders and AvoidPeer take the missing inputs.
	maxSampledCount = 512
	// minPassedTime exceeds the distance between the nodes of a zone that keep up.
	minPassedTime = 500 * time.Millisecond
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
		e.requestPassedInputs(t)
	}
}

// receivePeerInputs is receiveInputs for those that node has sent.
func (e *exchanger) receivePeerInputs(node txn.NodeID, inputs sharedInputs) (isFirst bool) {
	peer := e.getPeer(node)
	for home := range (inputs.homes & e.localHomes).All() {
		peer.sharedTimes[home] = max(peer.sharedTimes[home], inputs.position.Time)
	}
	return e.receiveInputs(inputs)
}

// requestPassedInputs asks for the missing inputs of t at once, from one replica of each reader that is far beyond t. A node that is
// behind its zone has dropped or missed them. If it waited for a request round, each bound's worth of transactions would take two rounds.
func (e *exchanger) requestPassedInputs(t *transaction) {
	for _, reader := range t.exchange.readers {
		if reader == e.Self || findInputs(t.exchange.received, reader) >= 0 {
			continue
		}
		source := e.getPeer(reader)
		for replicas := source.replicas; !source.hasPassed(t) && len(replicas) > 0; replicas = replicas[1:] {
			source = e.getPeer(replicas[0])
		}
		if source.hasPassed(t) {
			e.openBatches(source.node).requests.addPosition(t.position, t.record.Homes)
		}
	}
}

// hasPassed reports whether p has sent inputs that are minPassedTime above t, in each of its homes.
func (p *peerState) hasPassed(t *transaction) bool {
	for home := range t.record.Homes.All() {
		if p.sharedTimes[home].Sub(t.position.Time) < minPassedTime {
			return false
		}
	}
	return true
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

package shard

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A read at a position has one answer on every replica, and every replica's interval for a bounded add
// contains the exact row. So a writer executes on the inputs of whichever replica of a reader delivers
// first, and a node that is down, paused or behind does not stall its zone.

const (
	// inputsRequestInterval is how long a writer waits for a peer's inputs before it asks for them.
	inputsRequestInterval = 100 * time.Millisecond
	// subscriptionRoundCount is the number of request rounds that one InputsSubscription lasts.
	subscriptionRoundCount = 5
	// maxDiscardedRoundCount is how many request rounds the other replicas get to supply inputs that
	// one has discarded.
	maxDiscardedRoundCount = 5
)

// requestMissingInputs asks every replica of a reader for inputs that are overdue, and subscribes to the
// replicas of the readers that are bypassed, so that later transactions need no request. It also repeats
// the outcomes that are unacknowledged.
func (e *exchanger) requestMissingInputs(now txn.Time) {
	if !now.HasElapsed(e.requestedAt, inputsRequestInterval) {
		return
	}
	e.requestedAt = now
	for peer := range e.iteratePeers {
		e.retryOutcomes(peer)
		if peer.subscribedRoundCount = max(peer.subscribedRoundCount-1, 0); peer.isBypassed && !e.isDropped(peer) {
			for _, replica := range peer.replicas {
				e.Send(message.Message{To: replica, Kind: message.InputsSubscription})
			}
		}
	}
	if e.getZoneSize() > 1 {
		e.visitAwaiting()
	}
}

// requestOverdueInputs is the part of a request round for t.
func (e *exchanger) requestOverdueInputs(t *transaction) (isRequested bool) {
	if !e.needsInputs(t) {
		return false
	}
	for _, reader := range t.exchange.readers {
		if t.exchange.wasWaiting && reader != e.Self && t.exchange.isMissingInputs(reader) {
			e.requestInputs(t, e.getPeer(reader))
			isRequested = true
		}
	}
	t.exchange.wasWaiting = true
	e.retryDownloads(t)
	return isRequested
}

// needsInputs reports whether this node executes t as soon as it has the inputs of the other readers.
func (e *exchanger) needsInputs(t *transaction) bool {
	return t.exchange != nil && t.isCommitted() && !t.isConcluded() && slices.Contains(t.exchange.writers, e.Self) && e.isInstalledIn(t.record.Homes, t.position)
}

func (x *exchange) isMissingInputs(reader txn.NodeID) bool {
	return findInputs(x.received, reader) < 0 && x.findDownload(reader).isStalled()
}

// isOverdue reports whether further batches of every home of t have followed its own.
func (e *exchanger) isOverdue(t *transaction) bool {
	return e.isInstalledIn(t.record.Homes, txn.Position{Era: t.position.Era, Time: t.position.Time.Add(2 * txn.LoadedAppendInterval)})
}

// ListAwaitedReaders returns the nodes whose inputs are overdue.
func (e *exchanger) ListAwaitedReaders() (readers []txn.NodeID) {
	if e.getZoneSize() == 1 {
		return nil
	}
	for t := range e.sampleAwaiting() {
		if !t.exchange.wasWaiting && !e.isOverdue(t) {
			continue
		}
		for _, reader := range t.exchange.readers {
			if reader != e.Self && t.exchange.isMissingInputs(reader) && !slices.Contains(readers, reader) {
				readers = append(readers, reader)
			}
		}
	}
	return readers
}

func (e *exchanger) addInputsRequests(t *transaction, reader *peerState) {
	e.openBatches(reader.node).requests.addPosition(t.position, t.record.Homes)
	for _, replica := range reader.replicas {
		e.openBatches(replica).requests.addPosition(t.position, t.record.Homes)
	}
}

func (e *exchanger) requestInputs(t *transaction, reader *peerState) {
	e.addInputsRequests(t, reader)
	if t.exchange.discardedBy == reader.node {
		t.exchange.discardedRoundCount++
		e.hasLostInputs = e.hasLostInputs || t.exchange.discardedRoundCount > maxDiscardedRoundCount
	}
}

// findOwnInputs returns the inputs that this node has shared for the transaction at position.
func (e *exchanger) findOwnInputs(position txn.Position) (inputs sharedInputs, isFound bool) {
	if t := e.transactions[position]; t == nil {
		inputs, isFound = e.outbox.find(position)
		inputs.values = e.outboxValues[position]
	} else if t.exchange != nil && t.exchange.sent != nil {
		return *t.exchange.sent, true
	}
	return inputs, isFound
}

// answerInputsRequest sends this node's inputs of a committed transaction, or reports that it has
// discarded them. It sends nothing if it has yet to gather them, or if a copy from another region is replacing the
// transaction: all replicas of the writer may have declined that copy's round, and none could send the others a snapshot.
func (e *exchanger) answerInputsRequest(from txn.NodeID, position txn.Position, homes txn.HomeSet) {
	if inputs, isFound := e.findOwnInputs(position); isFound {
		e.sendInputs(from, &inputs)
		return
	}
	if e.transactions[position] == nil && e.isInstalledIn(homes, position) && !e.isImportingAny(homes) {
		e.openBatches(from).discards.addPosition(position, homes)
	}
}

// isImportingAny reports whether the frontier of one of homes is below the seal given to Engine.SetReadableFrom.
func (e *exchanger) isImportingAny(homes txn.HomeSet) bool {
	for home := range homes.All() {
		if e.IsImporting(home) {
			return true
		}
	}
	return false
}

// isInstalledIn reports whether the frontiers of all homes cover position.
func (e *exchanger) isInstalledIn(homes txn.HomeSet, position txn.Position) bool {
	for home := range homes.All() {
		if !e.GetFrontier(home).Covers(position) {
			return false
		}
	}
	return true
}

func (e *exchanger) noteDiscardedInputs(sender txn.NodeID, position txn.Position) {
	t := e.transactions[position]
	if t == nil || t.exchange == nil {
		return
	}
	if !slices.Contains(t.exchange.discardingNodes, sender) {
		t.exchange.discardingNodes = append(t.exchange.discardingNodes, sender)
	}
	if reader := e.findLocalReplica(sender); findInputs(t.exchange.received, reader) < 0 {
		t.exchange.discardedBy = reader
	}
}

// HasLostInputs reports whether a transaction needs inputs that have been discarded. The node can then
// continue only from a replica's snapshot.
func (e *exchanger) HasLostInputs() bool { return e.hasLostInputs }

// RetractCheckpoint tells the peers that this node has no usable checkpoint, so that they retain the
// inputs that will follow its snapshot. The caller repeats it in place of Tick and Run.
func (e *Engine) RetractCheckpoint(now txn.Time) {
	e.getPeer(e.Self).notice = checkpointNotice{}
	e.maintainOutbox(now)
}

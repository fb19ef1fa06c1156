package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

const (
	// noticeInterval is the time between repeats of a checkpoint notice, and between outbox sweeps.
	noticeInterval = 500 * time.Millisecond
	// maxSilentSweepCount is the number of sweeps without a notice after which a node counts as down.
	maxSilentSweepCount = 6
	// Above laggingOutboxFactor times Config.OutboxBytes, inputs are not retained for a lagging node
	// either. Above fullOutboxFactor times, the node takes no batches.
	laggingOutboxFactor, fullOutboxFactor = 4, 8
	// Every chunk of the outbox is examined at least once in this many sweeps, and in each if there are fewer.
	outboxSweepPeriod = 16
	// outboxValueLifetime is how long an entry keeps personal values, which only an outcome needs.
	outboxValueLifetime = 30 * time.Second
)

type outboxState struct {
	outbox outboxChunks
	// outboxValues holds the personal values of the few entries that have any.
	outboxValues    map[txn.Position]personal.Values
	sweptAt         txn.Time
	sweepCount      int
	isRebuildSource bool
}

func (e *exchanger) retainInputs(t *transaction) {
	if t.exchange.sent == nil {
		return
	}
	var buffer [8]int
	entry := outboxEntry{inputs: *t.exchange.sent, writers: buffer[:0]}
	for _, writer := range t.exchange.writers {
		if writer != e.Self {
			entry.writers = append(entry.writers, e.Topology.GetLocation(writer).Index)
		}
	}
	if len(entry.writers) == 0 {
		return
	}
	e.outbox.add(&entry)
	if entry.inputs.checksum != 0 {
		e.largeInputs.updateRetained(&e.outbox, e.isRecoverable)
	}
	if len(t.exchange.sent.values) > 0 {
		e.outboxValues[t.position] = t.exchange.sent.values
	}
}

// IsOutboxFull reports whether the caller should stop appending batches, because two replicas of some
// buckets have stopped checkpointing and the inputs that they need cannot be discarded.
func (e *exchanger) IsOutboxFull() bool {
	return e.outbox.measureBytes() > fullOutboxFactor*e.OutboxBytes
}

// maintainOutbox repeats this node's notice, and drops the entries that need not be retained.
func (e *exchanger) maintainOutbox(now txn.Time) {
	if !now.HasElapsed(e.sweptAt, noticeInterval) || e.getZoneSize() == 1 && e.outbox.entryCount == 0 {
		return
	}
	e.sweptAt = now
	e.addPeers(e.getZoneSize())
	notice := e.getPeer(e.Self).notice.takeNextRepeat()
	for peer := range e.iteratePeers {
		if e.findLocalReplica(peer.node) != e.Self && !e.isDropped(peer) {
			peer.silentSweepCount++
			e.Send(message.Message{To: peer.node, Kind: message.CheckpointNotice, Public: notice})
		}
	}
	maps.DeleteFunc(e.outboxValues, func(position txn.Position, _ personal.Values) bool {
		return now.Sub(position.Time) > outboxValueLifetime
	})
	e.sweepCount++
	isSmall := len(e.outbox.chunks) < outboxSweepPeriod
	// The oldest go first, so a node that installs a recent snapshot finds the inputs that follow it.
	e.outbox.sweep(func(chunkIndex int) bool { return isSmall || (chunkIndex+e.sweepCount)%outboxSweepPeriod == 0 }, func(entry *outboxEntry) bool {
		return e.isRebuildSource && e.outbox.measureBytes() <= laggingOutboxFactor*e.OutboxBytes ||
			slices.ContainsFunc(entry.writers, func(index int) bool { return e.isRetainedFor(index, &entry.inputs) })
	})
	e.largeInputs.updateRetained(&e.outbox, e.isRecoverable)
}

// isRecoverable reports whether two zones have checkpointed the result at each writer of entry.
func (e *exchanger) isRecoverable(entry *outboxEntry) bool {
	return !slices.ContainsFunc(entry.writers, func(index int) bool {
		_, finishedCount := e.findUnfinishedWriter(index, &entry.inputs)
		return finishedCount < 2
	})
}

// findUnfinishedWriter returns a node at index in its zone that has not checkpointed the result of inputs, or nil, and
// the number of those that have.
func (e *exchanger) findUnfinishedWriter(index int, inputs *sharedInputs) (unfinished *peerState, finishedCount int) {
	e.addPeers(index + 1)
	for _, zone := range e.peerStates {
		switch {
		case zone == nil:
		case zone[index].notice.hasFinished(inputs) || e.isDropped(&zone[index]):
			finishedCount++
		default:
			unfinished = &zone[index]
		}
	}
	return unfinished, finishedCount
}

// isRetainedFor reports whether inputs must be kept for the writers at index in their zones. A large
// outbox does without one of them if the other two have checkpointed the result, because that one can
// then take a snapshot even if another zone loses its disks.
func (e *exchanger) isRetainedFor(index int, inputs *sharedInputs) bool {
	unfinished, finishedCount := e.findUnfinishedWriter(index, inputs)
	if unfinished == nil || finishedCount < 2 {
		return unfinished != nil
	}
	if unfinished.silentSweepCount > maxSilentSweepCount {
		return e.outbox.measureBytes() <= e.OutboxBytes
	}
	return e.outbox.measureBytes() <= laggingOutboxFactor*e.OutboxBytes
}

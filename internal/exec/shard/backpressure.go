package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A sequenced record cannot be refused, so a node that falls behind leaves the records of that home in their log.
// It pauses a stream only while it waits for something that needs no further batch of it, so no pause is permanent.

// A home's leading streams are paused while more than maxHeldCount records lie above its frontier, or while those
// that it has not decoded exceed maxUndecodedBytes.
const maxHeldCount, maxUndecodedBytes = 200_000, 16 << 20

const (
	// These estimate the memory of a pending transaction beyond its record, and of each key that it declares.
	pendingTransactionBytes, pendingKeyBytes = 1 << 10, 192
	// minPendingCount is the number of transactions, of any size, that fit in Limits.PendingBytes. So a large one
	// does not by itself pause the transactions that need none of its rows.
	minPendingCount = 8
)

// pendingMemory is the sums of transaction.chargedBytes in one home, above its frontier and below.
type pendingMemory struct{ heldBytes, installedBytes int }

// estimatePendingBytes returns what a record of recordBytes with keyCount keys counts toward Limits.PendingBytes.
func (e *nodeState) estimatePendingBytes(recordBytes, keyCount int) int {
	return min(pendingTransactionBytes+recordBytes+pendingKeyBytes*keyCount, e.PendingBytes/minPendingCount)
}

// add changes the sum that covers t by byteCount.
func (m *pendingMemory) add(t *transaction, byteCount int) {
	if t.isInstalled() {
		m.installedBytes += byteCount
	} else {
		m.heldBytes += byteCount
	}
}

// IsBacklogged reports whether the caller should stop appending batches of stream for now, because
// they would only add to records that wait for their home, for another partition or for an era.
func (e *Engine) IsBacklogged(stream txn.Stream) bool {
	link := &e.links[stream.Home]
	heldBytes := link.summary.heldBytes + link.acceptedBytes + e.deferred.byteCounts[stream.Home]
	for _, d := range e.decodings {
		if d.home == stream.Home {
			heldBytes += e.estimatePendingBytes(len(d.encoded)+len(d.section), 0)
		}
	}
	isOverfull := link.countAboveFrontier() > maxHeldCount || link.sentBytes-link.summary.admittedBytes > maxUndecodedBytes || heldBytes > e.PendingBytes
	return isOverfull && e.GetFrontier(stream.Home).Less(link.seals[stream.Partition])
}

// IsExecutionBehind reports whether the caller should stop appending batches of home for now, because the unfinished
// transactions below its frontier exceed Limits.PendingBytes, and one of them will advance without another batch.
// quarantines is those of the zone, which bound the transactions that do need one.
func (e *Engine) IsExecutionBehind(home txn.Home, quarantines []*Quarantine) bool {
	return e.links[home].summary.installedBytes > e.PendingBytes && (e.slots.hasRequests(home) || e.hasUnblockedDistributed(home, quarantines))
}

// hasUnblockedDistributed reports whether a distributed transaction of home has a slot, or waits only for the work of the zone.
// That work may need this node's inputs for any lower transaction, so none of those may be undecided here.
func (e *Engine) hasUnblockedDistributed(home txn.Home, quarantines []*Quarantine) bool {
	e.surveyDistributed()
	lowest := e.lowestCommitted[home]
	return e.homesWithSlots.Contains(home) || lowest.Less(e.lowestUndecided) && !isQuarantined(quarantines, lowest)
}

func isQuarantined(quarantines []*Quarantine, position txn.Position) bool {
	return slices.ContainsFunc(quarantines, func(q *Quarantine) bool { return q.ContainsPosition(position) })
}

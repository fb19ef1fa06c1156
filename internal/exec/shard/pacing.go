package shard

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A node that is behind has batches of several homes at hand. If one home ran ahead, its cross-border transactions would wait
// for the others, and ever more of its local ones would wait for those. So homes that share transactions advance together.
// A home waits only while it has many unfinished transactions.

const (
	// maxHomeLead is how far the batches of a home may be ahead of a frontier that they need. It exceeds the differences
	// between the delays of the regions.
	maxHomeLead = 250 * time.Millisecond
	// maxExecutionLead is how far they may be ahead of a committed transaction, which usually waits for another node.
	maxExecutionLead = time.Second
	// pacingTimeout is how long a home waits while none of its transactions finishes. They may need a later batch, so they
	// may then grow by stalledGrowthBytes.
	pacingTimeout      = 250 * time.Millisecond
	stalledGrowthBytes = 2 << 20
	// A home is paced once its unfinished transactions exceed Limits.PendingBytes divided by one of these. The first applies
	// if its next batch is older than minLateAge, so that no client expects it within the usual latency.
	latePendingDivisor, currentPendingDivisor = 128, 8
	minLateAge                                = 500 * time.Millisecond
)

// homePace is the part of a homeLink that IsAheadOfExecution uses.
type homePace struct {
	// sharedAt holds, by home, the seal time of the newest batch of this home that had a transaction with that one.
	sharedAt [txn.Global]txn.Time
	// allowedBytes is the size of the unfinished transactions up to which the home does not wait.
	allowedBytes int
	isWaiting    bool
	// advancedAt is when the home began to wait, or when its unfinished transactions last shrank from previousBytes.
	advancedAt    txn.Time
	previousBytes int
}

// notePacedRecord records that the log of home has a distributed transaction of homes.
func (e *Engine) notePacedRecord(home txn.Home, homes txn.HomeSet) {
	sealTime := e.evidence.GetFrontier(home).Time
	for other := range homes.All() {
		e.links[home].pace.sharedAt[other] = sealTime
	}
}

// IsAheadOfExecution reports whether the caller should delay the next batch of home, which has sealTime, and ask again after
// a later Run. backlogged is the homes of which further batches are available.
func (e *Engine) IsAheadOfExecution(now txn.Time, home txn.Home, sealTime txn.Time, backlogged txn.HomeSet) bool {
	link, maxBytes := &e.links[home], e.PendingBytes/currentPendingDivisor
	if now.Sub(sealTime) > minLateAge {
		maxBytes = e.PendingBytes / latePendingDivisor
	}
	pace, byteCount := &link.pace, link.summary.installedBytes+link.countAboveFrontier()*queuedRecordBytes
	pace.allowedBytes = min(pace.allowedBytes, byteCount+stalledGrowthBytes)
	isAhead := byteCount > max(maxBytes, pace.allowedBytes) && e.exceedsLead(home, backlogged)
	switch {
	case !isAhead || !pace.isWaiting || byteCount < pace.previousBytes:
	case now.HasElapsed(pace.advancedAt, pacingTimeout):
		pace.allowedBytes, isAhead = byteCount+stalledGrowthBytes, false
	default:
		pace.previousBytes = byteCount
		return true
	}
	pace.isWaiting, pace.advancedAt, pace.previousBytes = isAhead, now, byteCount
	return isAhead
}

// exceedsLead reports whether the appended batches of home are too far ahead of work that they may need.
func (e *Engine) exceedsLead(home txn.Home, backlogged txn.HomeSet) bool {
	pace, appendedTime := &e.links[home].pace, e.evidence.GetFrontier(home).Time
	pace.sharedAt[home] = appendedTime
	for other := range e.localHomes.All() {
		frontierTime := e.GetFrontier(other).Time
		hasBacklog := backlogged.Contains(other) || e.findFrontierInKnownEra(other).Time.Sub(frontierTime) > maxHomeLead/2
		if hasBacklog && frontierTime < pace.sharedAt[other].Add(-maxHomeLead) {
			return true
		}
	}
	e.surveyDistributed()
	// A transaction behind one that is in doubt waits for another region, which must not delay the others.
	lowest := e.lowestCommitted[home]
	return lowest.Time < appendedTime.Add(-maxExecutionLead) && lowest.Less(e.lowestUndecided) && (e.quarantine == nil || !e.quarantine.ContainsPosition(lowest))
}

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
	// pacingTimeout is how long a home waits for work that does not advance. That may need a later batch, so the
	// unfinished transactions may then grow by stalledGrowthBytes in each further pacingTimeout.
	pacingTimeout      = 500 * time.Millisecond
	stalledGrowthBytes = 4 << 20
	// A home is paced once its unfinished transactions exceed Limits.PendingBytes divided by one of these. The first applies
	// if its next batch is older than minLateAge, so that no client expects it within the usual latency.
	latePendingDivisor, currentPendingDivisor = 128, 8
	minLateAge                                = 500 * time.Millisecond
)

// progressMark is a position time, and when it last changed.
type progressMark struct{ time, advancedAt txn.Time }

func (m *progressMark) update(now, positionTime txn.Time) {
	if positionTime != m.time {
		m.time, m.advancedAt = positionTime, now
	}
}

// homePace is the part of a homeLink that IsAheadOfExecution uses.
type homePace struct {
	// sharedAt holds, by home, the seal time of the newest batch of this home that had a transaction with that one.
	sharedAt [txn.Global]txn.Time
	// oldestCommitted is the lowest committed distributed transaction that is not concluded, or txn.NoDeadline.
	frontier, oldestCommitted progressMark
	// allowedBytes bounds the unfinished transactions while the awaited work is stalled. It was set at allowedAt.
	allowedBytes int
	allowedAt    txn.Time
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
	if byteCount <= maxBytes {
		pace.allowedBytes = 0
		return false
	}
	isAhead, isAdvancing := e.compareProgress(now, home, backlogged)
	if !isAhead || isAdvancing {
		return isAhead
	}
	if pace.allowedBytes == 0 || now.HasElapsed(pace.allowedAt, pacingTimeout) {
		pace.allowedBytes, pace.allowedAt = byteCount+stalledGrowthBytes, now
	}
	return byteCount > pace.allowedBytes
}

// compareProgress reports whether the appended batches of home are too far ahead of work that they may need, and whether
// any such work is advancing.
func (e *Engine) compareProgress(now txn.Time, home txn.Home, backlogged txn.HomeSet) (isAhead, isAdvancing bool) {
	compare := func(mark *progressMark, sealTime txn.Time, maxLead time.Duration) {
		if mark.time < sealTime.Add(-maxLead) {
			isAhead, isAdvancing = true, isAdvancing || !now.HasElapsed(mark.advancedAt, pacingTimeout)
		}
	}
	pace, appendedTime := &e.links[home].pace, e.evidence.GetFrontier(home).Time
	pace.sharedAt[home] = appendedTime
	for other := range e.localHomes.All() {
		frontier := &e.links[other].pace.frontier
		frontier.update(now, e.GetFrontier(other).Time)
		if backlogged.Contains(other) || e.findFrontierInKnownEra(other).Time.Sub(frontier.time) > maxHomeLead/2 {
			compare(frontier, pace.sharedAt[other], maxHomeLead)
		}
	}
	if !isAdvancing {
		e.surveyDistributed()
		compare(&pace.oldestCommitted, appendedTime, maxExecutionLead)
	}
	return isAhead, isAdvancing
}

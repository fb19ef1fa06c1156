package shard

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Periodic work that scans the pending transactions must not grow with them, or a backlog would leave no time to finish
// them. So each such scan is repeated less often the longer it is, and its last result is used meanwhile.

const (
	// A scan of up to maxUnlimitedScanCount transactions is always due. A longer one is due after scanInterval for each.
	maxUnlimitedScanCount = 1024
	scanInterval          = 20 * time.Microsecond
	keyScanFactor         = 4
)

// scanLimiter bounds the transactions that one periodic scan visits in a second.
type scanLimiter struct {
	scannedAt txn.Time
	// visitsKeys is set if the scan also visits the keys of each transaction, which costs keyScanFactor times as much.
	visitsKeys bool
}

// tryStartScan reports whether a scan of the transactions of e is due.
func (l *scanLimiter) tryStartScan(now txn.Time, e *scheduler) bool {
	interval := time.Duration(e.pending.count) * scanInterval
	if l.visitsKeys {
		interval *= keyScanFactor
	}
	if e.pending.count > maxUnlimitedScanCount && !now.HasElapsed(l.scannedAt, interval) {
		return false
	}
	l.scannedAt = now
	return true
}

// surveyState holds the limiters of the Engine's scans, and their last results.
type surveyState struct {
	// ranAt is the time of the last Run.
	ranAt txn.Time
	// newestTrackedTime is the highest position time of any distributed transaction so far.
	newestTrackedTime txn.Time

	surveyLimiter, blockedLimiter scanLimiter
	// lowestUnblocked holds, by home, the lowest transaction that is neither blocked nor concluded, or noPosition.
	lowestUnblocked [txn.Global]txn.Position
	blockedTimes    []txn.Time
	laggingHomes    txn.HomeSet
	blocked         blockedSet
	// rootCandidates is in the order of arrival.
	rootCandidates []rootCandidate
	segments       quarantineSegments
}

// noPosition is above every position.
var noPosition = txn.Position{Era: ^txn.Era(0), Time: txn.NoDeadline}

// surveyDistributed updates lowestUnblocked, if that is due.
func (e *Engine) surveyDistributed() {
	if !e.surveyLimiter.tryStartScan(e.ranAt, &e.scheduler) {
		return
	}
	for home := range e.links {
		e.lowestUnblocked[home] = noPosition
	}
	for t := range e.iteratePending {
		for home := range t.record.Homes.All() {
			if t.position.Less(e.lowestUnblocked[home]) && !t.isConcluded() && !e.blocked.containsDistributed(t.position) {
				e.lowestUnblocked[home] = t.position
			}
		}
	}
}

// findLowestInstalled returns a lower bound of the positions of the transactions that are installed, or will be.
func (e *homeEngine) findLowestInstalled() txn.Position {
	if e.installedLimiter.tryStartScan(e.now, &e.scheduler) {
		e.lowestInstalled = e.frontier.GetLastPosition()
		for t := range e.iteratePending {
			if t.isInstalled() {
				e.lowestInstalled = txn.MinPosition(e.lowestInstalled, t.position)
			}
		}
	}
	return e.lowestInstalled
}

// mayCollectVersions reports whether findCollectedPins would have nothing to scan, or is due.
func (e *homeEngine) mayCollectVersions() bool {
	// A checkpoint scans the same transactions. Without a collection after each, the versions would grow with the interval of pinLimiter.
	hasNewCheckpoint := e.collectedEpoch != e.rows.durableEpoch
	e.pinLimiter.visitsKeys, e.collectedEpoch = true, e.rows.durableEpoch
	return hasNewCheckpoint || !e.mayReadCollected(e.lowestInstalled) || !e.mayReadCollected(e.findLowestInstalled()) || e.pinLimiter.tryStartScan(e.now, &e.scheduler)
}

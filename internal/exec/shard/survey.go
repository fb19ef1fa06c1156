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

	surveyLimiter, blockedLimiter, quarantineLimiter scanLimiter
	// lowestUndecided is the lowest transaction that is neither committed nor concluded, or noPosition.
	lowestUndecided txn.Position
	// lowestCommitted holds, by home, the lowest one that is committed and not concluded, or noPosition.
	lowestCommitted [txn.Global]txn.Position
	// homesWithSlots is the homes of the transactions that have a slot.
	homesWithSlots txn.HomeSet
	blockedTimes   []txn.Time
	laggingHomes   txn.HomeSet
	quarantine     *Quarantine
}

// noPosition is above every position.
var noPosition = txn.Position{Era: ^txn.Era(0), Time: txn.NoDeadline}

// surveyDistributed updates lowestUndecided, lowestCommitted and homesWithSlots, if that is due.
func (e *Engine) surveyDistributed() {
	if !e.surveyLimiter.tryStartScan(e.ranAt, &e.scheduler) {
		return
	}
	e.lowestUndecided, e.homesWithSlots = noPosition, 0
	for home := range e.links {
		e.lowestCommitted[home] = noPosition
	}
	for t := range e.iteratePending {
		if t.slot != noSlot {
			e.homesWithSlots |= t.record.Homes
		}
		switch {
		case t.isConcluded():
		case !t.isCommitted():
			e.lowestUndecided = txn.MinPosition(e.lowestUndecided, t.position)
		default:
			for home := range t.record.Homes.All() {
				e.lowestCommitted[home] = txn.MinPosition(e.lowestCommitted[home], t.position)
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

package shard

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
)

const (
	// minVersionRetention is how long a superseded version stays readable when no snapshot is known
	// to need it. It must exceed the time that a node takes to learn of a peer's snapshot.
	minVersionRetention = 3 * time.Second
	// MaxSnapshotAge is how long an open snapshot holds back the collection of versions.
	MaxSnapshotAge = 60 * time.Second
	// maxHomeTickInterval is how long the ticks of a home may wait for a turn that it takes anyway.
	maxHomeTickInterval = 60 * time.Millisecond
)

// homeTick is a home's part of Engine.Tick.
type homeTick struct {
	isDue          bool
	oldestSnapshot txn.Time
	// minHorizon is the time through which no snapshot is protected.
	minHorizon    txn.Time
	capacityBytes int
}

// Tick does the work that depends on time. oldestSnapshot is the time of the oldest snapshot open
// in this region, or 0. The caller then calls Run.
func (e *Engine) Tick(now, oldestSnapshot txn.Time) {
	// Cleaning this many bytes of the version log takes as long as executing one key.
	const cleanedKeyBytes = 512
	e.collectOutputs()
	e.requestMissingInputs(now)
	e.maintainOutbox(now)
	e.resumePostponed()
	e.limitHistory()
	e.divideCache()
	for home := range e.localHomes.All() {
		link := &e.links[home]
		link.tick = homeTick{isDue: true, oldestSnapshot: oldestSnapshot, minHorizon: e.minHorizons[home], capacityBytes: link.capacityBytes}
		link.turnKeyCount += link.growthBytes / cleanedKeyBytes
		isUrgent := link.summary.needsTick || link.summary.statistics.CacheBytes > link.capacityBytes
		link.needsTurn = link.needsTurn || isUrgent || now.HasElapsed(link.tickedAt, maxHomeTickInterval)
	}
}

func (e *homeEngine) tick(tick homeTick) {
	e.countLate()
	e.resumePostponed()
	if e.mayCollectVersions() {
		e.collectVersions(tick)
	}
	e.advanceEraHorizon(tick.oldestSnapshot)
	e.advanceOldestEra()
}

// mayReadCollected reports whether a transaction at position may need a version that is superseded at or below collectedTime.
func (e *homeEngine) mayReadCollected(position txn.Position) bool {
	return position.Time <= e.rows.collectedTime || position.Era < e.frontier.Era
}

// findStaleSnapshotTime returns the oldest time at which a read in mode stale may still need a home
// that has reached frontier. It reads all its homes at the lowest of their frontiers.
func (e *homeEngine) findStaleSnapshotTime(frontier txn.Time) txn.Time {
	oldest := frontier
	for _, home := range e.homes {
		if other := home.publishedFrontier.Load().Time; frontier.Sub(other) <= MaxSnapshotAge {
			oldest = min(oldest, other)
		}
	}
	return oldest
}

// findHorizon returns the time above which snapshots are protected.
func (e *homeEngine) findHorizon(oldestSnapshot txn.Time) txn.Time {
	frontier := e.frontier.Time
	horizon := e.findStaleSnapshotTime(frontier).Add(-minVersionRetention)
	if oldestSnapshot != 0 {
		horizon = min(horizon, max(oldestSnapshot-1, frontier.Add(-MaxSnapshotAge)))
	}
	return e.transfer.limitHorizon(horizon)
}

// collectVersions drops the versions that neither a snapshot nor a pending transaction needs, and evicts
// rows that are in a durable checkpoint.
func (e *homeEngine) collectVersions(tick homeTick) {
	e.rows.latch.beginWrite()
	defer e.rows.latch.endWrite()
	rows := e.rows
	e.collectGenerations(tick)
	rows.collectImpliedRuns()
	rows.applyFills()
	rows.log.SetCapacity(tick.capacityBytes)
	uncleanedBytes := rows.log.GetByteCount()
	rows.log.Clean(e.now, rows.durableEpoch, func() *versionlog.Retention {
		var large []*transaction
		retention := &versionlog.Retention{
			Pins:                 e.findCollectedPins(&large),
			ListReaders:          (&readerIndex{home: e}).listReaders,
			OnDropBetweenReaders: func() { rows.foldedTime = max(rows.foldedTime, rows.collectedTime) },
			OnSegmentCleaned:     rows.latch.admitReaders,
			IsDiscarded:          func(key txn.Key) bool { return rows.openRelation(key).isDiscarded },
			OnEvictDeletion: func(key txn.Key, position txn.Position) {
				relation := rows.openRelation(key)
				relation.tombstone = txn.MaxPosition(relation.tombstone, position)
			},
		}
		if large != nil {
			retention.FindOtherPin = func(key txn.Key) (txn.Position, bool) { return e.findPin(large, key) }
		}
		retention.Horizons = slices.Repeat([]txn.Time{rows.collectedTime}, len(e.homes))
		return retention
	})
	e.cleanedBytes += uncleanedBytes - rows.log.GetByteCount()
}

// collectGenerations drops the oldest generations whose rows storage has and no snapshot needs. Behind many pending
// transactions it runs less often than checkpoints seal generations, so it must drop all of them.
func (e *homeEngine) collectGenerations(tick homeTick) {
	rows, now := e.rows, e.now
	horizon := max(e.findHorizon(tick.oldestSnapshot), e.transfer.limitHorizon(tick.minHorizon))
	if len(rows.sealed) == 0 {
		if rows.current.relations == nil {
			rows.collectedTime = max(rows.collectedTime, horizon)
		}
		return
	}
	for i := len(rows.sealed) - 1; i >= 0 && rows.sealed[i].seenAt == 0; i-- {
		rows.sealed[i].seenAt = now
	}
	droppedCount := 0
	for _, oldest := range rows.sealed {
		isRecent := oldest.newestTime > tick.minHorizon && !now.HasElapsed(oldest.seenAt, minVersionRetention)
		if oldest.epoch > rows.durableEpoch || oldest.newestTime > horizon || isRecent {
			break
		}
		rows.collectedTime, droppedCount = max(rows.collectedTime, oldest.newestTime), droppedCount+1
	}
	if droppedCount == 0 {
		return
	}
	pins := e.findCollectedPins(nil)
	for range droppedCount {
		rows.dropOldestGeneration()
	}
	e.foldAdds()
	for key := range pins {
		rows.listKey(txn.Key(key))
	}
	for _, c := range rows.chains {
		rows.listKey(c.key)
	}
}

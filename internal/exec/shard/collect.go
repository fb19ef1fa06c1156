package shard

import (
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
)

// Tick does the work that depends on time. oldestSnapshot is the time of the oldest snapshot open
// in this region, or 0. The caller then calls Run.
func (e *Engine) Tick(now, oldestSnapshot txn.Time) {
	e.requestMissingInputs(now)
	e.maintainOutbox(now)
	e.resumePostponed()
	e.limitHistory()
	e.collectVersions(now, oldestSnapshot)
	e.advanceEraHorizons(oldestSnapshot)
}

// mayReadCollected reports whether t may need a version that is superseded at or below a collectedTime.
func (e *Engine) mayReadCollected(t *transaction) bool {
	for home := range t.installed.All() {
		if t.position.Time <= e.rows.homes[home].collectedTime || t.position.Era < e.homes[home].frontier.Era {
			return true
		}
	}
	return false
}

// findStaleSnapshotTime returns the oldest time at which a read in mode stale may still need a home
// that has reached frontier. It reads all its homes at the lowest of their frontiers.
func (e *Engine) findStaleSnapshotTime(frontier txn.Time) txn.Time {
	oldest := frontier
	for home := range e.homes {
		if other := e.homes[home].frontier.Time; frontier.Sub(other) <= MaxSnapshotAge {
			oldest = min(oldest, other)
		}
	}
	return oldest
}

// findHorizon returns the time above which snapshots of home are protected.
func (e *Engine) findHorizon(home txn.Home, oldestSnapshot txn.Time) txn.Time {
	frontier := e.homes[home].frontier.Time
	horizon := e.findStaleSnapshotTime(frontier).Add(-minVersionRetention)
	if oldestSnapshot != 0 {
		horizon = min(horizon, max(oldestSnapshot-1, frontier.Add(-MaxSnapshotAge)))
	}
	return e.homes[home].transfer.limitHorizon(horizon)
}

// collectVersions drops the versions that neither a snapshot nor a pending transaction needs, and evicts
// rows that are in a durable checkpoint.
func (e *Engine) collectVersions(now, oldestSnapshot txn.Time) {
	e.rows.latch.beginWrite()
	defer e.rows.latch.endWrite()
	rows := e.rows
	for home := range e.homes {
		minHorizon := e.homes[home].transfer.limitHorizon(e.minHorizons[home])
		e.collectGeneration(txn.Home(home), now, max(e.findHorizon(txn.Home(home), oldestSnapshot), minHorizon))
	}
	rows.applyFills()
	rows.log.Clean(now, rows.durableEpoch, func() *versionlog.Retention {
		var large []*transaction
		retention := &versionlog.Retention{
			Pins:             e.findPinsUnlatched(e.mayReadCollected, &large),
			OnSegmentCleaned: rows.latch.admitReaders,
			IsDiscarded:      func(key txn.Key) bool { return rows.openRelation(key).isDiscarded },
			OnEvictDeletion: func(key txn.Key, position txn.Position) {
				relation := rows.openRelation(key)
				relation.tombstone = txn.MaxPosition(relation.tombstone, position)
			},
		}
		if large != nil {
			retention.FindOtherPin = func(key txn.Key) (txn.Position, bool) { return e.findPin(large, key) }
		}
		for home := range rows.homes {
			retention.Horizons = append(retention.Horizons, rows.homes[home].collectedTime)
		}
		return retention
	})
}

// collectGeneration drops the oldest generation of home if storage has its rows and they lie below horizon.
func (e *Engine) collectGeneration(home txn.Home, now, horizon txn.Time) {
	rows := e.rows
	state := &rows.homes[home]
	if len(state.sealed) == 0 {
		if state.current.relations == nil {
			state.collectedTime = max(state.collectedTime, horizon)
		}
		return
	}
	for i := len(state.sealed) - 1; i >= 0 && state.sealed[i].seenAt == 0; i-- {
		state.sealed[i].seenAt = now
	}
	oldest := &state.sealed[0]
	isRecent := oldest.newestTime > e.minHorizons[home] && !now.HasElapsed(oldest.seenAt, minVersionRetention)
	if oldest.epoch > rows.durableEpoch || oldest.newestTime > horizon || isRecent {
		return
	}
	state.collectedTime = max(state.collectedTime, oldest.newestTime)
	pins := e.findPinsUnlatched(func(t *transaction) bool { return t.installed.Contains(home) && e.mayReadCollected(t) }, nil)
	state.dropOldestGeneration()
	e.foldAdds(home)
	for key := range pins {
		if txn.Home(key[0]) == home {
			rows.listKey(txn.Key(key))
		}
	}
	for _, c := range rows.chains {
		if c.key.GetHome() == home {
			rows.listKey(c.key)
		}
	}
}

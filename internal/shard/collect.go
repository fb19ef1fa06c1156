package shard

import (
	"time"

	"github.com/domicile-db/domicile/internal/txn"
)

const (
	// minVersionRetention is how long a superseded version stays readable when no snapshot is known
	// to need it. It must exceed the time that a node takes to learn of a peer's snapshot.
	minVersionRetention = 3 * time.Second
	// MaxSnapshotAge is how long an open snapshot holds back the collection of versions.
	MaxSnapshotAge = 60 * time.Second
	// A Tick visits minCollectedPerTick chains plus one in collectionTickCount of all chains. That
	// spreads the chains of one checkpoint over many short pauses.
	collectionTickCount = 400
	minCollectedPerTick = 300
)

// Tick does the work that depends on time. oldestSnapshot is the time of the oldest snapshot open
// in this region, or 0. The caller then calls Run.
func (e *Engine) Tick(now, oldestSnapshot txn.Time) {
	e.requestMissingInputs(now)
	e.maintainOutbox(now)
	e.collectVersions(now, oldestSnapshot)
	e.advanceEraHorizons(oldestSnapshot)
}

// visitPinnedChains calls visit for each chain that an installed transaction may still read, with
// the position at which it reads. A chain can be visited more than once.
func (e *Engine) visitPinnedChains(visit func(*chain, txn.Position)) {
	for t := range e.iteratePending {
		if t.installed == 0 {
			continue
		}
		position := t.position.Previous()
		for _, access := range t.record.Footprint.Keys {
			if c := e.rows.chains[string(access.Key)]; c != nil {
				visit(c, position)
			}
		}
		for _, access := range t.record.Footprint.Spans {
			e.rows.visitChains(access.Span, func(c *chain) { visit(c, position) })
		}
	}
}

// findPins returns, for each chain that a pending transaction may still read, the index of the
// oldest version that one of them needs.
func (e *Engine) findPins() (pins map[*chain]int, order []*chain) {
	pins = map[*chain]int{}
	e.visitPinnedChains(func(c *chain, position txn.Position) {
		needed, isPinned := pins[c]
		if !isPinned {
			needed, order = c.resolvedCount-1, append(order, c)
		}
		pins[c] = min(needed, c.findVersion(position))
	})
	return pins, order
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
	return horizon
}

// collectVersions drops the versions that neither a snapshot nor a pending transaction needs, and
// evicts the chains whose one remaining version is in a durable checkpoint.
func (e *Engine) collectVersions(now, oldestSnapshot txn.Time) {
	rows := e.rows
	isDue := func() bool {
		return len(rows.collectionQueue) > 0 && rows.collectionQueue[0].epoch <= rows.durableEpoch &&
			now.HasElapsed(rows.collectionQueue[0].queuedAt, minVersionRetention)
	}
	if !isDue() {
		return
	}
	pins, _ := e.findPins()
	for count := minCollectedPerTick + len(rows.chains)/collectionTickCount; count > 0 && isDue(); count-- {
		c := rows.collectionQueue[0].chain
		rows.collectionQueue[0], rows.collectionQueue = queuedChain{}, rows.collectionQueue[1:]

		horizon := e.findHorizon(c.key.Home(), oldestSnapshot)
		limit, isPinned := pins[c]
		if !isPinned {
			limit = c.resolvedCount - 1
		}
		obsoleteCount := 0
		for obsoleteCount < limit && c.versions[obsoleteCount+1].Position.Time <= horizon {
			obsoleteCount++
		}
		c.dropOldest(obsoleteCount)

		if len(c.versions) > 1 || c.dirtyEpoch > rows.durableEpoch {
			rows.queueChain(c, now)
			continue
		}
		rows.removeChain(c)
		if c.versions[0].Row == nil {
			relation := relationKey(c.key)
			rows.tombstones[relation] = txn.MaxPosition(rows.tombstones[relation], c.validFrom)
		}
	}
}

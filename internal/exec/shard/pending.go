package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// SelectExecutingBucket returns a bucket whose owner, under any placement, is among the writers that
// planExchange assigns to a record with footprint.
func SelectExecutingBucket(footprint *txn.Footprint) txn.Bucket {
	for _, access := range footprint.Keys {
		if access.Mode != txn.Read {
			return access.Key.GetBucket()
		}
	}
	for _, access := range footprint.Spans {
		if access.Mode != txn.Read {
			return access.Start.GetBucket()
		}
	}
	if len(footprint.Keys) > 0 {
		return footprint.Keys[0].Key.GetBucket()
	}
	if len(footprint.Spans) > 0 {
		if bucket, isSingle := footprint.Spans[0].GetBucket(); isSingle {
			return bucket
		}
	}
	return 0
}

// A record counts as unfinished until OnExecuted has learned of it.

// IsPending reports whether the record with header has been appended and is unfinished on this node.
func (e *Engine) IsPending(header *txn.Header) bool {
	if header.IsCrossBorder() {
		return e.transactions[header.Position] != nil || e.deferred.byPosition[header.Position] != nil
	}
	for home := range e.iterateLockedHomes(header.Homes) {
		if home.hasRecord(header.ID) {
			return true
		}
	}
	return e.hasPending(func(t *transaction) bool { return t.record.ID == header.ID }) ||
		slices.ContainsFunc(e.deferred.records, func(record *deferredRecord) bool { return record.header.ID == header.ID }) ||
		slices.ContainsFunc(e.decodings, func(d *decoding) bool { return d.header.ID == header.ID })
}

func (e *scheduler) hasPending(isSelected func(*transaction) bool) bool {
	for t := range e.iteratePending {
		if isSelected(t) {
			return true
		}
	}
	return false
}

// hasRecord reports whether e or its mailbox has the record with id. The Engine calls it, with e.mutex, so neither side changes the mailbox.
func (e *homeEngine) hasRecord(id txn.ID) bool {
	for _, batch := range slices.Concat(e.arrivals, e.mailbox.input.arrivals) {
		for i := range batch.records {
			r := codec.NewReader(batch.records[i].encoded)
			if txn.DecodeID(&r) == id {
				return true
			}
		}
	}
	return e.hasPending(func(t *transaction) bool { return t.record.ID == id }) ||
		slices.ContainsFunc(e.queue.listRecords(), func(record queuedRecord) bool { return record.id == id }) ||
		slices.ContainsFunc(e.mailbox.output.executions, func(executed execution) bool { return executed.header.ID == id })
}

// HasFinishedThrough reports whether every transaction of home at or below seal is finished on this node, and its rows and
// digest at seal are complete. From the era of a switch of buckets on, that needs the end of the handoff.
func (e *Engine) HasFinishedThrough(home txn.Home, seal txn.Seal) bool {
	isCovered := func(t *transaction) bool { return t.record.Homes.Contains(home) && seal.Covers(t.position) }
	if e.GetFrontier(home).Less(seal) || e.hasPending(isCovered) {
		return false
	}
	engine := e.lockHome(home)
	defer engine.mutex.Unlock()
	return (engine.handoff.era == 0 || seal.Era < engine.handoff.era) && !engine.hasPending(isCovered) &&
		!slices.ContainsFunc(engine.mailbox.output.executions, func(executed execution) bool { return seal.Covers(executed.outcome.Position) })
}

// CountPendingThrough returns the number of committed, unfinished transactions that seals, indexed by
// home, cover in all their homes. One counts once in each home. So does every record of a home that is still installing those.
func (e *Engine) CountPendingThrough(seals []txn.Seal) (count int) {
	for engine := range e.iterateLockedHomes(e.localHomes) {
		if link := &e.links[engine.home]; engine.frontier.Less(txn.MinSeal(link.released, seals[engine.home])) {
			count += link.sentCount - engine.admittedCount + engine.countHeld()
		}
		for t := range engine.iteratePending {
			if t.isCommittedThrough(seals) {
				count++
			}
		}
	}
	return count
}

func (t *transaction) isCommittedThrough(seals []txn.Seal) bool {
	isCovered := t.isCommitted()
	for home := range t.record.Homes.All() {
		isCovered = isCovered && seals[home].Covers(t.position)
	}
	return isCovered
}

// IsExecutingThrough reports whether a transaction that CountPendingThrough counts has a slot or waits for one. It
// then advances without any other node.
func (e *Engine) IsExecutingThrough(seals []txn.Seal) bool {
	isExecuting := false
	visit := func(t *transaction) bool {
		isExecuting = isExecuting || (t.slot != noSlot || t.pause == pausedForSlot) && t.isCommittedThrough(seals)
		return !isExecuting
	}
	e.iteratePending(visit)
	for engine := range e.iterateLockedHomes(e.localHomes) {
		engine.iteratePending(visit)
	}
	return isExecuting
}

// FindOldestUnsettled returns the lowest position time of a transaction that is in doubt or waits for
// one that is, or txn.NoDeadline. A single-home record above its home's frontier is neither.
func (e *Engine) FindOldestUnsettled() txn.Time {
	oldest := txn.NoDeadline
	for t := range e.iteratePending {
		if t.record.IsCrossBorder() {
			oldest = min(oldest, t.position.Time)
		}
	}
	for home := range e.iterateLockedHomes(e.localHomes) {
		for t := range home.iteratePending {
			if t.isInstalled() {
				oldest = min(oldest, t.position.Time)
			}
		}
	}
	return oldest
}

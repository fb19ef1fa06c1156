package shard

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
)

// This file is the source's side of a move of buckets. A copy reads the newest version of each row, whatever its position,
// and reads a row again if it has changed since. So it pins no version, however long it takes.

// These bound the results of TrackChanges and TrackDeadValues.
const maxChangedKeyCount, maxDeadValueKeyCount = 1 << 20, 1 << 17

// ChangeTracker lists the keys of some buckets of one home that have been written. The home's mutex guards it.
type ChangeTracker struct {
	engine  *homeEngine
	buckets *placement.BucketSet
	// keys is in the order of their first writes.
	keys          []txn.Key
	isListed      map[string]bool
	hasOverflowed bool
	maxKeyCount   int
	// isForDeadValues omits the writes that keep every reference of their row.
	isForDeadValues bool
}

// TrackChanges returns a tracker of the later writes to buckets in home. The caller must close it.
func (e *Engine) TrackChanges(home txn.Home, buckets *placement.BucketSet) *ChangeTracker {
	return e.startTracker(home, &ChangeTracker{buckets: buckets, maxKeyCount: maxChangedKeyCount})
}

// TrackDeadValues is TrackChanges for the writes that remove a personal value from a row of the region's home.
func (e *Engine) TrackDeadValues(buckets *placement.BucketSet) *ChangeTracker {
	return e.startTracker(e.region, &ChangeTracker{buckets: buckets, maxKeyCount: maxDeadValueKeyCount, isForDeadValues: true})
}

func (e *Engine) startTracker(home txn.Home, c *ChangeTracker) *ChangeTracker {
	engine := e.lockHome(home)
	defer engine.mutex.Unlock()
	c.engine, c.isListed = engine, map[string]bool{}
	if e.Defect != SkipChangedRows {
		engine.rows.changeTrackers = append(engine.rows.changeTrackers, c)
	}
	return c
}

// Close ends the tracking.
func (c *ChangeTracker) Close() {
	c.engine.mutex.Lock()
	defer c.engine.mutex.Unlock()
	c.engine.rows.changeTrackers = slices.DeleteFunc(c.engine.rows.changeTrackers, func(other *ChangeTracker) bool { return other == c })
}

// addWrite precedes the write of next to key.
func (c *ChangeTracker) addWrite(key txn.Key, hash versionlog.Hash, next row.Row) {
	if c.hasOverflowed || !c.buckets.Contains(key.GetBucket()) || c.isListed[key.ViewString()] ||
		c.isForDeadValues && !mayRemoveReference(c.engine.rows.log.Find(key, hash), next) {
		return
	}
	if c.hasOverflowed = len(c.keys) >= c.maxKeyCount; c.hasOverflowed {
		c.keys, c.isListed = nil, nil
		return
	}
	key = bytes.Clone(key)
	c.keys, c.isListed[key.ViewString()] = append(c.keys, key), true
}

// mayRemoveReference reports whether next may lack a reference of previous, which is nil if it is not cached.
func mayRemoveReference(previous *versionlog.Entry, next row.Row) bool {
	if previous == nil {
		return true
	}
	for reference := range previous.GetSharedVersion().Row.IterateReferences() {
		if !next.RefersTo(reference) {
			return true
		}
	}
	return false
}

// Changes is the result of ChangeTracker.TakeChanges.
type Changes struct {
	Keys []txn.Key
	// HasOverflowed means that the tracker has missed writes. IsExhaustive means that it has no key left.
	HasOverflowed, IsExhaustive bool
	// ErasedThrough is the seal through which every erasure had executed.
	ErasedThrough txn.Seal
	// PendingSpans is where the installed transactions below the given era may still write. It is sorted and disjoint.
	PendingSpans []txn.Span
}

// TakeChanges removes the first maxKeyCount keys, and describes the home at that instant.
func (c *ChangeTracker) TakeChanges(maxKeyCount int, era txn.Era) Changes {
	c.engine.mutex.Lock()
	defer c.engine.mutex.Unlock()
	count, point := min(len(c.keys), maxKeyCount), c.engine.buildPurgePoint()
	changes := Changes{Keys: slices.Clone(c.keys[:count]), HasOverflowed: c.hasOverflowed, IsExhaustive: count == len(c.keys), ErasedThrough: point.Through}
	c.keys = c.keys[count:]
	for _, key := range changes.Keys {
		delete(c.isListed, key.ViewString())
	}
	if len(point.Pending) > 0 {
		changes.ErasedThrough = txn.MinSeal(point.Through, getPrecedingSeal(point.Pending[0]))
	}
	if changes.IsExhaustive && era > 0 {
		changes.PendingSpans = MergeSpans(c.engine.listPendingSpans(SelectBucketRows(c.engine.home, *c.buckets), era, false))
	}
	return changes
}

// ListDeclaredSpans returns where the unfinished transactions of home below era may read or write rows of buckets. The home's frontier has entered era.
func (e *Engine) ListDeclaredSpans(home txn.Home, buckets placement.BucketSet, era txn.Era) []txn.Span {
	engine := e.lockHome(home)
	defer engine.mutex.Unlock()
	selected := SelectBucketRows(home, buckets)
	return append(e.listPendingSpans(selected, era, true), engine.listPendingSpans(selected, era, true)...)
}

// ListWrittenSpans returns where the unfinished transactions of home below era may write. The home's frontier has entered era.
func (e *Engine) ListWrittenSpans(home txn.Home, era txn.Era) []txn.Span {
	engine := e.lockHome(home)
	defer engine.mutex.Unlock()
	selected := SelectBucketRows(home, placement.GetAllBuckets())
	return append(e.listPendingSpans(selected, era, false), engine.listPendingSpans(selected, era, false)...)
}

func (e *scheduler) listPendingSpans(selected RowSelection, era txn.Era, withReads bool) (spans []txn.Span) {
	for t := range e.iteratePending {
		if t.position.Era >= era {
			continue
		}
		for _, access := range t.record.Footprint.Keys {
			if (withReads || access.Mode != txn.Read) && selected.Overlaps(txn.Span{Start: access.Key}) {
				spans = append(spans, txn.Span{Start: bytes.Clone(access.Key), End: access.Key.GetSuccessor()})
			}
		}
		for _, access := range t.record.Footprint.Spans {
			if (withReads || access.Mode != txn.Read) && selected.Overlaps(access.Span) {
				spans = append(spans, txn.Span{Start: bytes.Clone(access.Start), End: bytes.Clone(access.End)})
			}
		}
	}
	return spans
}

// MergeSpans returns sorted, disjoint spans that cover spans. If those are many, it returns one for each relation.
func MergeSpans(spans []txn.Span) (merged []txn.Span) {
	const maxExactSpanCount = 16 << 10
	slices.SortFunc(spans, func(a, b txn.Span) int { return bytes.Compare(a.Start, b.Start) })
	for _, span := range spans {
		last := len(merged) - 1
		switch {
		case last < 0 || bytes.Compare(merged[last].End, span.Start) < 0 &&
			(len(spans) <= maxExactSpanCount || getRelationKey(merged[last].Start) != getRelationKey(span.Start)):
			merged = append(merged, span)
		case bytes.Compare(merged[last].End, span.End) < 0:
			merged[last].End = span.End
		}
	}
	return merged
}

// HasFinishedEras reports whether every transaction of home in the eras below era is finished on this node.
func (e *Engine) HasFinishedEras(home txn.Home, era txn.Era) bool {
	return e.HasFinishedThrough(home, txn.Seal{Era: era - 1, Time: txn.NoDeadline})
}

// ReadNewestVersion returns the newest resolved version of key. Any goroutine may call it at any time.
func (e *Engine) ReadNewestVersion(key txn.Key) (version storage.Version, err error) {
	rows := e.homes[key.GetHome()].rows
	err = rows.readLatched(&ReadRequest{Span: txn.Span{Start: key}, WithPersonal: true}, func(stored *storedPage) bool {
		switch newest := rows.log.Find(key, rows.log.ComputeHash(key)); {
		case newest != nil:
			version = newest.GetVersion()
		case stored != nil:
			version = stored.rows[0].Version
		default:
			return false
		}
		return true
	})
	return version, err
}

// ScanNewestRows examines at most maxKeyCount keys at the start of selection. It returns the newest resolved versions of the
// selected rows among them, and the rest of selection. Any goroutine may call it at any time.
func (e *Engine) ScanNewestRows(selection RowSelection, withPersonal bool, maxKeyCount int) (rows []storage.KeyVersion, rest RowSelection, _ error) {
	first := selection.Spans[0]
	engine := e.homes[first.Start.GetHome()]
	span, err := engine.findFirstRelation(first)
	if first.Start = span.End; err == nil && !span.IsEmpty() {
		request := ReadRequest{Span: span, Mode: ReadGuessing, WithPersonal: withPersonal, Limit: maxKeyCount}
		err = engine.rows.readLatched(&request, func(stored *storedPage) bool {
			if stored != nil {
				rows, first.Start = engine.rows.mergeNewestRows(stored, selection.Buckets, maxKeyCount)
			}
			return stored != nil
		})
	}
	if selection.Spans = selection.Spans[1:]; !first.IsEmpty() {
		selection.Spans = append([]txn.Span{first}, selection.Spans...)
	}
	return rows, selection, err
}

// mergeNewestRows returns the first rows of buckets in stored.span, and the key up to which they are complete.
func (s *versionStore) mergeNewestRows(stored *storedPage, buckets *placement.BucketSet, maxKeyCount int) (rows []storage.KeyVersion, end txn.Key) {
	end = stored.span.End
	keyCount, byteCount := 0, 0
	addRow := func(newest *versionlog.Entry, found storage.KeyVersion) bool {
		if keyCount++; keyCount > maxKeyCount || byteCount >= maxPageBytes || bytes.Equal(found.Key, stored.resume) {
			end = bytes.Clone(found.Key)
			return false
		}
		if !buckets.Contains(found.Key.GetBucket()) {
			return true
		}
		if newest != nil {
			found.Version = newest.GetVersion()
		}
		if found.Row != nil {
			rows, byteCount = append(rows, found), byteCount+len(found.Row)+len(found.Personal)
		}
		return true
	}
	merger := s.openMerger(stored.span, false)
	for i := range stored.rows {
		if !merger.visitThrough(stored.rows[i], addRow) {
			return rows, end
		}
	}
	merger.visitRest(addRow)
	return rows, end
}

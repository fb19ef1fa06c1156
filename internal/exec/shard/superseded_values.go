package shard

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
)

// The versions that a transaction supersedes stay in memory until a checkpoint has all its writes, and no limit counts their
// personal values. Beyond Limits.HistoryBytes no snapshot is protected, so further ones are loaded without those values.

// omitsSupersededValues reports whether writes has superseded that many.
func (e *nodeState) omitsSupersededValues(writes *writeSet) bool {
	return writes.supersededValueBytes > e.HistoryBytes
}

// supersededLoader loads the versions that the writes of one slice supersede.
type supersededLoader struct {
	home     *homeEngine
	writer   *transaction
	writes   *writeSet
	sliceEnd int
	// lower is the transactions below writer that may read a key of the slice, once hasLower is set.
	lower    []*transaction
	hasLower bool
}

// load precedes the write of a whole row at key. The caller holds the latch until that write, so that no reader finds a newest
// version without its values.
func (l *supersededLoader) load(key txn.Key, hash versionlog.Hash) error {
	rows := l.home.rows
	if l.home.home != l.home.region || key.IsOrderedChange() {
		return nil
	}
	if l.home.omitsSupersededValues(l.writes) && rows.log.Find(key, hash) == nil && !l.isReadByLower(key) {
		stored, err := rows.storage.GetShared(key)
		if err == nil {
			rows.fill(key, hash, &stored)
			rows.omittedValuesPosition = txn.MaxPosition(rows.omittedValuesPosition, l.writer.position)
		}
		return err
	}
	superseded, err := rows.load(key, hash)
	if err == nil {
		l.writes.supersededValueBytes += len(superseded.ViewPersonal())
	}
	return err
}

// isReadByLower reports whether a pending transaction may still copy the values that the writer supersedes at key.
func (l *supersededLoader) isReadByLower(key txn.Key) bool {
	if !l.hasLower {
		span := txn.Span{Start: key, End: key.GetSuccessor()}
		for _, missing := range l.home.listMissingBases(l.writer, l.writes, l.sliceEnd) {
			if bytes.Compare(missing.Key, span.Start) < 0 {
				span.Start = missing.Key
			} else if !span.Contains(missing.Key) {
				span.End = missing.Key.GetSuccessor()
			}
		}
		for t := range l.home.iteratePending {
			if t.position.Less(l.writer.position) && t.declaresPartOf(span) {
				l.lower = append(l.lower, t)
			}
		}
		l.hasLower = true
	}
	return slices.ContainsFunc(l.lower, func(t *transaction) bool { return t.declaresKey(key) })
}

func (t *transaction) declaresPartOf(span txn.Span) bool {
	f := &t.record.Footprint
	keyIndex, _ := f.FindKey(span.Start)
	spanIndex, _ := f.FindSpan(span.Start)
	return keyIndex < len(f.Keys) && span.Contains(f.Keys[keyIndex].Key) || spanIndex < len(f.Spans) && span.Overlaps(f.Spans[spanIndex].Span)
}

// mayOmitValues reports whether supersededLoader may have loaded version, which a snapshot at position has read below newest.
func (s *versionStore) mayOmitValues(newest *versionlog.Entry, version *storage.Version, position txn.Position) bool {
	return position.Less(newest.GetPosition()) && position.Less(s.omittedValuesPosition) && len(version.Personal) == 0 && version.Row.HasReference()
}

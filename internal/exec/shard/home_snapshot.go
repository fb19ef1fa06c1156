package shard

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

// captureKeyCount bounds the keys that one call of HomeSnapshot.Advance examines.
const captureKeyCount = 4096

var errVersionsCollected = errors.New("the versions at the snapshot's seal have been collected")

// HomeSnapshot is this node's rows of one home at one seal, without personal values. It consists of a stored
// checkpoint that includes the seal, and of the rows at the seal of the keys that had changed by then. Once it
// is complete it needs no version in the Engine, so its memory does not grow with its age.
type HomeSnapshot struct {
	node     *Engine
	engine   *homeEngine
	position txn.Position
	filter   rowFilter
	// epoch is the first checkpoint that has every write at or below position.
	epoch uint64
	// stored is nil until that checkpoint is durable.
	stored storage.RowSnapshot
	// uncaptured is the spans, of one relation each, that may have keys which changedRows lacks.
	uncaptured []txn.Span
	// changedRows overrides stored. It is in key order, and an absent row has a nil Row.
	changedRows []storage.KeyVersion
}

// StartHomeSnapshot returns an incomplete snapshot at a seal for which HasFinishedThrough holds. The caller
// keeps the versions at seal pinned until it is complete, and closes it.
func (e *Engine) StartHomeSnapshot(home txn.Home, seal txn.Seal) *HomeSnapshot {
	filter := rowFilter{owners: e.getZoneMap(seal.Era), self: e.Self}
	return &HomeSnapshot{node: e, filter: filter, engine: e.homes[home], position: seal.GetLastPosition(), epoch: e.snapshotCount + 1}
}

// IsCheckpointAwaited reports whether s needs a checkpoint that has not started yet.
func (s *HomeSnapshot) IsCheckpointAwaited() bool { return s.node.snapshotCount < s.epoch }

// IsComplete reports whether ReadPage may be called.
func (s *HomeSnapshot) IsComplete() bool { return s.stored != nil && len(s.uncaptured) == 0 }

// Advance does a bounded part of the work that completes s. After an error, s can only be closed.
func (s *HomeSnapshot) Advance() (err error) {
	s.engine.lock()
	defer s.engine.mutex.Unlock()
	rows := s.engine.rows
	if s.stored == nil && rows.durableEpoch >= s.epoch {
		if o := s.node.ownership.Load(); s.filter.owners != o.newest && (s.filter.owners != o.retained || s.engine.lacksRetainedRows.Load()) {
			return errVersionsCollected
		}
		s.stored, err = rows.storage.OpenSnapshot()
		if err != nil {
			return err
		}
		for _, relation := range slices.Sorted(maps.Keys(rows.relations)) {
			s.uncaptured = append(s.uncaptured, txn.NewPrefixSpan(relation.buildPrefix()))
		}
	}
	for keyCount := 0; len(s.uncaptured) > 0; s.uncaptured = s.uncaptured[1:] {
		span := &s.uncaptured[0]
		if s.position.Less(rows.getTombstone(span.Start)) {
			return errVersionsCollected
		}
		for cursor := rows.openCursor(*span, false); cursor.current != nil; cursor.advance() {
			if keyCount == captureKeyCount {
				span.Start = bytes.Clone(cursor.current.GetKey())
				return nil
			}
			keyCount++
			if !s.position.Less(cursor.current.GetPosition()) {
				continue
			}
			version, isKnown := rows.readSnapshot(cursor.current, s.position)
			if !isKnown {
				return errVersionsCollected
			}
			// The copies keep the version log's segments from being retained.
			s.changedRows = append(s.changedRows, storage.KeyVersion{
				Key: bytes.Clone(cursor.current.GetKey()), Version: storage.Version{Position: version.Position, Row: bytes.Clone(version.Row)},
			})
		}
	}
	return nil
}

// ReadPage returns the first rows of span, at most maxRowCount >= 1, and the key up to which they are complete.
func (s *HomeSnapshot) ReadPage(span txn.Span, maxRowCount int) (rows []storage.KeyVersion, end txn.Key, err error) {
	byteCount := 0
	addRow := func(next storage.KeyVersion) {
		switch {
		case end != nil || next.Row == nil || s.filter.isForeign(next.Key):
		case len(rows) == maxRowCount || byteCount >= maxPageBytes:
			end = next.Key
		default:
			rows, byteCount = append(rows, next), byteCount+len(next.Key)+len(next.Row)
		}
	}
	firstIndex, _ := slices.BinarySearchFunc(s.changedRows, span.Start, func(changed storage.KeyVersion, key txn.Key) int {
		return bytes.Compare(changed.Key, key)
	})
	changedRows := s.changedRows[firstIndex:]
	addChangedRowsBelow := func(key txn.Key) {
		for ; end == nil && len(changedRows) > 0 && bytes.Compare(changedRows[0].Key, key) < 0; changedRows = changedRows[1:] {
			addRow(changedRows[0])
		}
	}
	err = s.stored.Scan(span, func(stored storage.KeyVersion) bool {
		addChangedRowsBelow(stored.Key)
		if len(changedRows) == 0 || !bytes.Equal(changedRows[0].Key, stored.Key) {
			addRow(stored)
		}
		return end == nil
	})
	addChangedRowsBelow(span.End)
	if end == nil {
		end = span.End
	}
	if slices.ContainsFunc(rows, func(found storage.KeyVersion) bool { return s.position.Less(found.Position) }) {
		return nil, nil, errVersionsCollected
	}
	return rows, end, err
}

// Close releases the stored checkpoint.
func (s *HomeSnapshot) Close() {
	if s.stored != nil {
		s.stored.Close()
	}
}

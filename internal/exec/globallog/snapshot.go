package globallog

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

// Snapshot is the rows of the Global home after some transaction. It is immutable and safe for
// concurrent use. It implements workspace.Source.
type Snapshot struct {
	rows       *btree.Map[string, row.Row]
	modifiedAt map[txn.RelationID]txn.Position
	digest     uint64
	changes    txn.GlobalChanges
	// These are those of its snapshotBuilder.
	supersededBytes, rowBytes int
}

// NewEmptySnapshot returns a Snapshot without rows.
func NewEmptySnapshot() *Snapshot { return &Snapshot{rows: new(btree.Map[string, row.Row])} }

// NewHomedAccessError returns the error of a global transaction that touches a homed table.
func NewHomedAccessError() error {
	return sqlerr.New(sqlerr.FeatureNotSupported, "a transaction that runs DDL or writes a global table cannot touch a homed table").
		WithHint("Use separate transactions.")
}

// Get implements workspace.Source.
func (s *Snapshot) Get(key txn.Key, _ kv.Flags) (row.Row, error) {
	if key.GetHome() != txn.Global {
		return nil, NewHomedAccessError()
	}
	value, _ := s.rows.Get(string(key))
	return value, nil
}

// Scan implements workspace.Source.
func (s *Snapshot) Scan(span txn.Span, flags kv.Flags, visit workspace.Visitor) (err error) {
	if span.Start.GetHome() != txn.Global {
		return NewHomedAccessError()
	}
	start, end := string(span.Start), string(span.End)
	step := func(key string, value row.Row) (proceed bool) {
		if key < start || key >= end {
			// A descending scan starts at end itself, which is excluded.
			return key == end && flags&kv.Reverse != 0
		}
		proceed, err = visit(txn.Key(key), value)
		return proceed && err == nil
	}
	if flags&kv.Reverse != 0 {
		s.rows.Descend(end, step)
	} else {
		s.rows.Ascend(start, step)
	}
	return err
}

// GetModifiedAt returns the position of the newest write to relation.
func (s *Snapshot) GetModifiedAt(relation txn.RelationID) txn.Position { return s.modifiedAt[relation] }

// GetChanges returns the eras in which the rows of s have last changed. It returns nil if s is nil.
func (s *Snapshot) GetChanges() *txn.GlobalChanges {
	if s == nil {
		return nil
	}
	return &s.changes
}

// GetDigest returns the sum of the hashes of all rows, which does not depend on the writes that led to them.
func (s *Snapshot) GetDigest() uint64 { return s.digest }

// GetRowBytes returns the sum of EstimateRowBytes over all rows.
func (s *Snapshot) GetRowBytes() int { return s.rowBytes }

// EstimateRowBytes returns the memory of a row in a Snapshot, or 0 for an absent one.
func EstimateRowBytes(key txn.Key, stored row.Row) int {
	const slotBytes = 80
	if stored == nil {
		return 0
	}
	return slotBytes + len(key) + len(stored)
}

// hashRow returns 0 for an absent row.
func hashRow(key txn.Key, stored row.Row) uint64 {
	if stored == nil {
		return 0
	}
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(slices.Clip(key), xxhash.Sum64(stored)))
}

// change is one write of a global transaction.
type change struct {
	workspace.Write
	position txn.Position
}

// snapshotBuilder is the mutable tree that snapshots are copied from. Copies share their nodes.
type snapshotBuilder struct {
	rows       btree.Map[string, row.Row]
	modifiedAt map[txn.RelationID]txn.Position
	digest     uint64
	changes    txn.GlobalChanges
	// supersededBytes estimates the memory that all earlier snapshots would take beside the newest.
	supersededBytes int
	// rowBytes is the sum of EstimateRowBytes over rows.
	rowBytes int
}

// These estimate the memory of a change beyond its key and row, and that of the tree nodes that a snapshot copies.
const changeOverheadBytes, snapshotOverheadBytes = 128, 4 << 10

// estimateCopiedLeafBytes returns the size of the slots that a change of key copies beyond those that a change of
// previousKey has copied: one for each row between the two keys, up to a whole leaf, and one for each leaf between them, up to a whole inner node.
func (b *snapshotBuilder) estimateCopiedLeafBytes(previousKey, key string) int {
	// A leaf has up to 64 slots of 40 bytes, and may be half empty.
	const leafRowCount, bytesPerRow = 32, 80
	const innerRowCount, bytesPerLeaf = leafRowCount * leafRowCount, 96
	start, end, rowCount := min(previousKey, key), max(previousKey, key), 0
	b.rows.Ascend(start, func(visitedKey string, _ row.Row) bool {
		if start < visitedKey && visitedKey < end {
			rowCount++
		}
		return visitedKey < end && rowCount < innerRowCount
	})
	return min(rowCount, leafRowCount)*bytesPerRow + rowCount/leafRowCount*bytesPerLeaf
}

// apply makes changes and returns the resulting snapshot.
func (b *snapshotBuilder) apply(changes []change) *Snapshot {
	modifiedAt := map[txn.RelationID]txn.Position{}
	maps.Copy(modifiedAt, b.modifiedAt)
	for i, c := range changes {
		if i > 0 {
			b.supersededBytes += b.estimateCopiedLeafBytes(string(changes[i-1].Key), string(c.Key))
		}
		modifiedAt[c.Key.GetRelation()] = c.position
		b.changes.RecordChange(c.Key, c.position.Era)
		var previous row.Row
		if c.Row == nil {
			previous, _ = b.rows.Delete(string(c.Key))
		} else {
			previous, _ = b.rows.Set(string(c.Key), c.Row)
		}
		b.supersededBytes += changeOverheadBytes + len(c.Key) + len(previous)
		b.rowBytes += EstimateRowBytes(c.Key, c.Row) - EstimateRowBytes(c.Key, previous)
		b.digest += hashRow(c.Key, c.Row) - hashRow(c.Key, previous)
	}
	b.modifiedAt = modifiedAt
	b.supersededBytes += snapshotOverheadBytes
	return &Snapshot{rows: b.rows.Copy(), modifiedAt: modifiedAt, digest: b.digest, changes: b.changes, supersededBytes: b.supersededBytes, rowBytes: b.rowBytes}
}

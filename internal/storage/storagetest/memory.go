// Package storagetest provides an in-memory checkpoint store for tests and the simulation.
package storagetest

import (
	"fmt"

	"github.com/tidwall/btree"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

// Memory is a storage.Reader whose checkpoints are atomic. The zero value is empty.
type Memory struct {
	rows btree.Map[string, storage.Version]
	// State and PersonalState are those of the newest checkpoint.
	State, PersonalState []byte
}

// CheckInsertions returns an error if checkpoint sets IsInserted for a stored row with personal values, whose slot a Store would never zero.
func (m *Memory) CheckInsertions(checkpoint storage.Checkpoint) error {
	for index, written := range checkpoint.Rows {
		if index < len(checkpoint.IsInserted) && checkpoint.IsInserted[index] {
			if stored, _ := m.rows.Get(string(written.Key)); len(stored.Personal) > 0 {
				return fmt.Errorf("storagetest: IsInserted is set for the stored row %x", []byte(written.Key))
			}
		}
	}
	return nil
}

// WriteCheckpoint stores checkpoint. It panics if CheckInsertions fails.
func (m *Memory) WriteCheckpoint(checkpoint storage.Checkpoint) {
	if err := m.CheckInsertions(checkpoint); err != nil {
		panic(err)
	}
	for _, written := range checkpoint.Rows {
		if written.Row == nil {
			m.rows.Delete(string(written.Key))
		} else {
			m.rows.Set(string(written.Key), written.Version)
		}
	}
	m.State, m.PersonalState = checkpoint.State, checkpoint.PersonalState
}

// Clone returns an independent copy.
func (m *Memory) Clone() Memory {
	return Memory{rows: *m.rows.Copy(), State: m.State, PersonalState: m.PersonalState}
}

// Get implements storage.Reader.
func (m *Memory) Get(key txn.Key) (storage.Version, error) {
	version, _ := m.rows.Get(string(key))
	return version, nil
}

// Scan implements storage.Reader.
func (m *Memory) Scan(span txn.Span, reverse, withPersonal bool, visit func(storage.KeyVersion) bool) error {
	step := func(key string, version storage.Version) bool {
		if !span.Contains(txn.Key(key)) {
			return reverse && key == string(span.End)
		}
		if !withPersonal {
			version.Personal = nil
		}
		return visit(storage.KeyVersion{Key: txn.Key(key), Version: version})
	}
	if reverse {
		m.rows.Descend(string(span.End), step)
	} else {
		m.rows.Ascend(string(span.Start), step)
	}
	return nil
}

// GetShared implements storage.Reader.
func (m *Memory) GetShared(key txn.Key) (storage.Version, error) {
	version, err := m.Get(key)
	version.Personal = nil
	return version, err
}

// EstimateBytes implements storage.Reader.
func (m *Memory) EstimateBytes(span txn.Span) (byteCount int, err error) {
	err = m.Scan(span, false, true, func(stored storage.KeyVersion) bool {
		byteCount += len(stored.Key) + len(stored.Row) + len(stored.Personal)
		return true
	})
	return byteCount, err
}

// IsReadingDisk implements storage.Reader.
func (*Memory) IsReadingDisk() bool { return false }

// OpenSnapshot implements storage.Reader.
func (m *Memory) OpenSnapshot() (storage.RowSnapshot, error) { return &memorySnapshot{m.Clone()}, nil }

type memorySnapshot struct{ rows Memory }

func (s *memorySnapshot) Scan(span txn.Span, visit func(storage.KeyVersion) bool) error {
	return s.rows.Scan(span, false, false, visit)
}

func (*memorySnapshot) Close() {}

package storage

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/lsm"
)

// RowSnapshot is the rows of one checkpoint, without personal values. It costs disk space and no memory.
type RowSnapshot interface {
	// Scan calls visit for the rows in span, in key order, until visit returns false. span may cover several relations.
	Scan(span txn.Span, visit func(KeyVersion) bool) error
	// Close releases the snapshot.
	Close()
}

type storedSnapshot struct{ *lsm.Snapshot }

func (s storedSnapshot) Scan(span txn.Span, visit func(KeyVersion) bool) error {
	return s.Snapshot.Scan(span.Start, span.End, func(key, value []byte) (bool, error) {
		data := slices.Concat(key, value)
		version, _, err := decodeStoredVersion(key, data[len(key):])
		return err == nil && visit(KeyVersion{Key: data[:len(key):len(key)], Version: version}), err
	})
}

// OpenSnapshot implements Reader.
func (s *Store) OpenSnapshot() (RowSnapshot, error) {
	snapshot, err := s.rows.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	return storedSnapshot{snapshot}, nil
}

// OpenSnapshot implements Reader. The snapshot's scans fail after Reset.
func (s *ReplaceableStore) OpenSnapshot() (RowSnapshot, error) {
	store := s.store.Load()
	if store == nil {
		return nil, ErrCorrupt
	}
	return store.OpenSnapshot()
}

package lsm

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// Snapshot is a Store as of one instant. It costs disk space and no memory: compactions keep the entries
// that it sees. Closing the Store closes it too.
type Snapshot struct {
	store    *Store
	snapshot *pebble.Snapshot
}

// OpenSnapshot returns the current state of s. The caller must close it.
func (s *Store) OpenSnapshot() (*Snapshot, error) {
	if err := s.beginOperation(); err != nil {
		return nil, err
	}
	defer s.endOperation()
	opened := &Snapshot{store: s, snapshot: s.database.NewSnapshot()}
	s.snapshots.Store(opened, struct{}{})
	return opened, nil
}

// Scan is Store.Scan in ascending order. It must not run concurrently with Close.
func (s *Snapshot) Scan(start, end []byte, visit func(key, value []byte) (bool, error)) error {
	if err := s.store.beginOperation(); err != nil {
		return err
	}
	defer s.store.endOperation()
	iterator, err := s.snapshot.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	return errors.Join(visitEntries(iterator, false, visit), iterator.Close())
}

// Close releases s.
func (s *Snapshot) Close() {
	if s.store.beginOperation() == nil {
		defer s.store.endOperation()
		s.release()
	}
}

func (s *Snapshot) release() {
	if _, isOpen := s.store.snapshots.LoadAndDelete(s); isOpen {
		_ = s.snapshot.Close() // it cannot fail
	}
}

func (s *Store) releaseSnapshots() {
	for opened := range s.snapshots.Range {
		opened.(*Snapshot).release()
	}
}

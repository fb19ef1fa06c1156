package storage

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxWatchedKeyCount bounds the keys that a Watcher holds.
const maxWatchedKeyCount = 1 << 21

// ErrTooManyChanges is returned by Watcher.TakeKeys if keys were lost.
var ErrTooManyChanges = errors.New("too many rows have changed")

// WatchOptions selects the changes that a Watcher collects.
type WatchOptions struct {
	Homes txn.HomeSet
	// IsDeadValuesOnly selects only the rows that lose a personal value.
	IsDeadValuesOnly bool
	// KeepsSnapshot enables Watcher.ScanSnapshot.
	KeepsSnapshot bool
}

// Watcher collects the keys that checkpoints write. It belongs to one Store, so after
// ReplaceableStore.Reset its reads fail and never return the rows of a partial snapshot.
type Watcher struct {
	owner    *ReplaceableStore
	store    *Store
	options  WatchOptions
	snapshot RowSnapshot

	mutex sync.Mutex
	// keys is nil after an overflow.
	keys            map[string]struct{}
	checkpointCount int
}

// Watch returns a Watcher of the checkpoints after the current one. The caller must close it.
func (s *ReplaceableStore) Watch(options WatchOptions) (*Watcher, error) {
	store := s.store.Load()
	if store == nil {
		return nil, ErrCorrupt
	}
	store.checkpointMutex.Lock()
	defer store.checkpointMutex.Unlock()
	w := &Watcher{owner: s, store: store, options: options, keys: map[string]struct{}{}}
	if options.KeepsSnapshot {
		var err error
		if w.snapshot, err = store.OpenSnapshot(); err != nil {
			return nil, err
		}
	}
	store.watchers = append(store.watchers, w)
	return w, nil
}

// losesValue reports whether next lacks a reference of previous.
func losesValue(previous, next row.Row) bool {
	for reference := range previous.IterateReferences() {
		if !next.RefersTo(reference) {
			return true
		}
	}
	return false
}

// recordCheckpoint is called once the rows are readable. deadKeys is those that have lost a personal value.
func (w *Watcher) recordCheckpoint(rows []KeyVersion, deadKeys []txn.Key) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.checkpointCount++
	addKey := func(key txn.Key) {
		if len(w.keys) == maxWatchedKeyCount {
			w.keys = nil
		} else if w.keys != nil && w.options.Homes.Contains(key.GetHome()) {
			w.keys[string(key)] = struct{}{}
		}
	}
	if w.options.IsDeadValuesOnly {
		for _, key := range deadKeys {
			addKey(key)
		}
		return
	}
	for i := range rows {
		addKey(rows[i].Key)
	}
}

// GetCheckpointCount returns the number of checkpoints that w has seen.
func (w *Watcher) GetCheckpointCount() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.checkpointCount
}

// TakeKeys returns the keys collected since the previous call, in order.
func (w *Watcher) TakeKeys() ([]txn.Key, error) {
	w.mutex.Lock()
	collected := w.keys
	w.keys = map[string]struct{}{}
	w.mutex.Unlock()
	if collected == nil {
		return nil, ErrTooManyChanges
	}
	keys := make([]txn.Key, 0, len(collected))
	for _, key := range slices.Sorted(maps.Keys(collected)) {
		keys = append(keys, txn.Key(key))
	}
	return keys, nil
}

// IsCurrent reports whether s still uses the Store of w.
func (w *Watcher) IsCurrent(s *ReplaceableStore) bool { return s.store.Load() == w.store }

// Get returns the version at key in the newest checkpoint, with its personal values.
func (w *Watcher) Get(key txn.Key) (Version, error) {
	version, err := w.store.Get(key)
	if w.IsCurrent(w.owner) {
		err = w.owner.classifyError(err)
	}
	return version, err
}

// GetRow returns the row at key in the newest checkpoint, or nil.
func (w *Watcher) GetRow(key txn.Key) (row.Row, error) {
	version, _, err := w.store.readRow(key)
	return version.Row, err
}

// ScanSnapshot returns the first rows of span as they were when w was created, without personal values.
// span may cover several relations. The result is empty only if span has no rows.
func (w *Watcher) ScanSnapshot(span txn.Span, maxBytes int) (rows []KeyVersion, err error) {
	err = w.snapshot.Scan(span, func(stored KeyVersion) bool {
		rows, maxBytes = append(rows, stored), maxBytes-len(stored.Key)-len(stored.Row)
		return maxBytes > 0
	})
	return rows, err
}

// StopCollecting makes w ignore later checkpoints. Its reads go on working.
func (w *Watcher) StopCollecting() {
	w.store.checkpointMutex.Lock()
	defer w.store.checkpointMutex.Unlock()
	w.store.watchers = slices.DeleteFunc(w.store.watchers, func(other *Watcher) bool { return other == w })
}

// Close releases w.
func (w *Watcher) Close() {
	if w.StopCollecting(); w.snapshot != nil {
		w.snapshot.Close()
	}
}

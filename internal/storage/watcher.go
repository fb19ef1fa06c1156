package storage

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// maxWatchedKeyCount bounds the keys that a Watcher holds.
const maxWatchedKeyCount = 1 << 21

// maxReplacedBytes bounds the personal values that a Watcher holds.
const maxReplacedBytes = 256 << 20

// ErrTooManyChanges is returned by Watcher.TakeKeys if keys were lost.
var ErrTooManyChanges = errors.New("too many rows have changed")

// WatchOptions selects the changes that a Watcher collects.
type WatchOptions struct {
	Homes txn.HomeSet
	// KeepsReplacedValues collects the personal values that checkpoints remove, instead of keys.
	KeepsReplacedValues bool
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
	// replacedValues is by key, and is nil after an overflow.
	replacedValues map[string]personal.Values
	replacedBytes  int
}

// Watch returns a Watcher of the checkpoints after the current one. The caller must close it.
func (s *ReplaceableStore) Watch(options WatchOptions) (*Watcher, error) {
	store := s.store.Load()
	if store == nil {
		return nil, ErrCorrupt
	}
	store.checkpointMutex.Lock()
	defer store.checkpointMutex.Unlock()
	w := &Watcher{owner: s, store: store, options: options, keys: map[string]struct{}{}, replacedValues: map[string]personal.Values{}}
	if options.KeepsSnapshot {
		var err error
		if w.snapshot, err = store.OpenSnapshot(); err != nil {
			return nil, err
		}
	}
	store.watchers = append(store.watchers, w)
	return w, nil
}

// keepReplacedValues gives the watchers that want them the stored values of changed.Key that changed lacks.
func (s *Store) keepReplacedValues(changed *KeyVersion) error {
	for _, w := range s.watchers {
		if !w.options.KeepsReplacedValues {
			continue
		}
		previous, err := s.readVersion(changed.Key)
		if err != nil {
			return err
		}
		w.mutex.Lock()
		for reference, value := range previous.Personal.All() {
			if _, isKept := changed.Personal.Find(reference); w.replacedValues != nil && (!isKept || !changed.Row.RefersTo(reference)) {
				added := personal.Values{}.Append(reference, value)
				w.replacedValues[string(changed.Key)] = append(w.replacedValues[string(changed.Key)], added...)
				w.replacedBytes += len(added)
			}
		}
		if w.replacedBytes > maxReplacedBytes {
			w.replacedValues = nil
		}
		w.mutex.Unlock()
	}
	return nil
}

// ListReplacedKeys returns the keys for which TakeReplacedValues has a result, in order.
func (w *Watcher) ListReplacedKeys() ([]txn.Key, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return sortWatchedKeys(w.replacedValues)
}

// TakeReplacedValues returns the values that checkpoints have removed from the row at key, or are about to, and forgets them.
func (w *Watcher) TakeReplacedValues(key txn.Key) personal.Values {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	values := w.replacedValues[string(key)]
	delete(w.replacedValues, string(key))
	w.replacedBytes -= len(values)
	return values
}

// recordCheckpoint is called once the rows are readable.
func (w *Watcher) recordCheckpoint(rows []KeyVersion) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.checkpointCount++
	for i := 0; i < len(rows) && w.keys != nil && !w.options.KeepsReplacedValues; i++ {
		if len(w.keys) == maxWatchedKeyCount {
			w.keys = nil
		} else if w.options.Homes.Contains(rows[i].Key.GetHome()) {
			w.keys[string(rows[i].Key)] = struct{}{}
		}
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
	return sortWatchedKeys(collected)
}

func sortWatchedKeys[T any](collected map[string]T) ([]txn.Key, error) {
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
	return version, w.classifyError(err)
}

func (w *Watcher) classifyError(err error) error {
	if w.IsCurrent(w.owner) {
		return w.owner.classifyError(err)
	}
	return err
}

// VersionReader is Watcher.Get for ascending keys, whose values often share a read of their file. It is not safe for concurrent use.
type VersionReader struct {
	watcher *Watcher
	values  *personal.Scanner
}

// OpenVersionReader returns a VersionReader, which the caller must close.
func (w *Watcher) OpenVersionReader() *VersionReader {
	return &VersionReader{w, w.store.personal.OpenScanner(false)}
}

// Get is Watcher.Get.
func (r *VersionReader) Get(key txn.Key) (Version, error) {
	version, err := r.watcher.store.readVersionWith(r.values.Get, key)
	return version, r.watcher.classifyError(err)
}

// Close zeroes the values that r has read ahead.
func (r *VersionReader) Close() { r.values.Close() }

// ScanSnapshot returns the first rows of span as they were when w was created, without personal values.
// span may cover several relations. The result is empty only if span has no rows.
func (w *Watcher) ScanSnapshot(span txn.Span, maxBytes int) (rows []KeyVersion, err error) {
	const typicalRowBytes, maxInitialCount = 64, 4096
	rows = make([]KeyVersion, 0, min(maxBytes/typicalRowBytes, maxInitialCount))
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

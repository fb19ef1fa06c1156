package shard

import (
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	// maxUncheckedKeyCount bounds the keys that wait for StartFetch.
	maxUncheckedKeyCount = 1 << 20
	// prefetchKeyCount is the number of keys whose cache misses overlap.
	prefetchKeyCount = 64
	// maxQueuedFillCount bounds the rows that reads leave for the next Run to cache.
	maxQueuedFillCount = 4096
	// maxFetchedBytes bounds the rows that fetches and reads have loaded and the log does not have yet.
	maxFetchedBytes = 32 << 20
	// maxFetchingCount is the number of a home's records that may wait for a Fetch before IsFetchBehind.
	maxFetchingCount = 1024
)

// fillQueue holds the rows that concurrent reads took from storage, since they cannot change the log.
type fillQueue struct {
	mutex     sync.Mutex
	rows      []storage.KeyVersion
	byteCount int
}

// queueFill has the stored version of a key that the log does not have cached later. The caller holds the latch.
func (s *versionStore) queueFill(stored *storage.KeyVersion) {
	if s.log.IsFull() {
		return
	}
	s.fills.mutex.Lock()
	defer s.fills.mutex.Unlock()
	if len(s.fills.rows) < maxQueuedFillCount && s.fills.byteCount < maxFetchedBytes {
		s.fills.byteCount += len(stored.Row) + len(stored.Personal)
		s.fills.rows = append(s.fills.rows, storage.KeyVersion{Key: slices.Clone(stored.Key), Version: stored.Version})
	}
}

// applyFills must precede every eviction: a queued row is current only if its key is still not in the log.
func (s *versionStore) applyFills() {
	s.latch.beginWrite()
	defer s.latch.endWrite()
	for i := range s.fills.rows {
		s.fillIfMissing(&s.fills.rows[i])
	}
	clear(s.fills.rows)
	s.fills.rows, s.fills.byteCount = s.fills.rows[:0], 0
}

func (s *versionStore) fillIfMissing(stored *storage.KeyVersion) {
	if hash := s.log.ComputeHash(stored.Key); s.log.Find(stored.Key, hash) == nil {
		s.fill(stored.Key, hash, &stored.Version)
	}
}

// fetcher is the part of an Engine that loads rows ahead of their transactions.
type fetcher struct {
	// unchecked and uncheckedHashes are the local keys of the records appended since the last StartFetch or Run.
	unchecked       []uncheckedKey
	uncheckedHashes []versionlog.Hash
	fetches         []*Fetch
	// covered and coveredHashes are the buffers of takeCovered.
	covered       []*transaction
	coveredHashes []versionlog.Hash
}

type uncheckedKey struct {
	transaction *transaction
	index       int
}

func (e *Engine) noteUncheckedKeys(t *transaction) {
	if e.hasManyKeys(t) {
		return // fetchKeySlice loads them without holding back the frontier
	}
	for i := range t.keys {
		if t.keys[i].owner == e.Self && !t.keys[i].hasLoggedInput && len(e.unchecked) < maxUncheckedKeyCount {
			e.unchecked, e.uncheckedHashes = append(e.unchecked, uncheckedKey{t, i}), append(e.uncheckedHashes, t.keys[i].hash)
		}
	}
}

func (f *fetcher) forgetUncheckedKeys() {
	clear(f.unchecked)
	f.unchecked, f.uncheckedHashes = f.unchecked[:0], f.uncheckedHashes[:0]
}

// Fetch is rows that appended records need from storage. Until FinishFetch, each home's frontier stays
// below the first of those records, so that Run does not wait for the disk.
type Fetch struct {
	store *versionStore
	rows  []storage.KeyVersion
	// epoch is the checkpoint that was next at the start. A row written since then stays in the log until
	// that is durable.
	epoch uint64
	// limits holds, for each of homes, the highest frontier that does not cover a record that waits.
	homes  txn.HomeSet
	limits []txn.Seal
	// waiter is set, and homes is empty, if the rows are for a slice of one installed transaction.
	waiter *transaction
}

// StartFetch returns the rows that the records appended since the last Run lack, or nil if there are none.
// Without it, Run reads them one by one.
func (e *Engine) StartFetch() (fetch *Fetch) {
	log := e.rows.log
	for i, unchecked := range e.unchecked {
		if i%prefetchKeyCount == 0 {
			log.Prefetch(e.uncheckedHashes[i:min(i+prefetchKeyCount, len(e.unchecked))])
		}
		t := unchecked.transaction
		key := t.record.Footprint.Keys[unchecked.index].Key
		if log.Use(key, e.uncheckedHashes[i]) != nil {
			continue
		}
		if fetch == nil {
			fetch = &Fetch{store: e.rows, epoch: log.GetEpoch(), limits: make([]txn.Seal, len(e.homes))}
			e.fetches = append(e.fetches, fetch)
		}
		home, limit := key.GetHome(), t.getPrecedingSeal()
		if !fetch.homes.Contains(home) || limit.Less(fetch.limits[home]) {
			fetch.homes, fetch.limits[home] = fetch.homes.With(home), limit
		}
		fetch.rows = append(fetch.rows, storage.KeyVersion{Key: key})
	}
	e.forgetUncheckedKeys()
	return fetch
}

// GetRowCount returns the number of rows in f.
func (f *Fetch) GetRowCount() int { return len(f.rows) }

// Load reads the row with index. It does not touch the Engine, so it may run on any goroutine. After an
// error Run reads the row again, and reports that. Run also reads the rows beyond maxFetchedBytes.
func (f *Fetch) Load(index int) {
	stored := &f.rows[index]
	if f.store.fetchedBytes.Load() >= maxFetchedBytes {
		stored.Key = nil
		return
	}
	var err error
	if stored.Version, err = f.store.storage.Get(stored.Key); err != nil {
		stored.Key = nil
	}
	f.store.fetchedBytes.Add(int64(len(stored.Row) + len(stored.Personal)))
}

// FinishFetch takes a Fetch whose rows have all been loaded. Run then executes what has become possible.
func (e *Engine) FinishFetch(fetch *Fetch) {
	if fetch.store != e.rows {
		return
	}
	e.fetches = slices.DeleteFunc(e.fetches, func(other *Fetch) bool { return other == fetch })
	if fetch.waiter != nil {
		e.resume(fetch.waiter)
		defer e.countSlicedGrowth(e.measureUnsaved())
	}
	byteCount := 0
	for i := range fetch.rows {
		byteCount += len(fetch.rows[i].Row) + len(fetch.rows[i].Personal)
		if fetch.rows[i].Key != nil && e.rows.durableEpoch < fetch.epoch {
			e.rows.fillIfMissing(&fetch.rows[i])
		}
	}
	e.rows.fetchedBytes.Add(-int64(byteCount))
}

// IsFetchBehind reports whether so many records of home wait for storage that the caller should append no
// more for now. Appending is much faster than loading, and every Fetch waits behind the earlier ones.
func (e *Engine) IsFetchBehind(home txn.Home) bool {
	return len(e.homes[home].held) > maxFetchingCount && slices.ContainsFunc(e.fetches, func(fetch *Fetch) bool { return fetch.homes.Contains(home) })
}

// takeCovered removes the next few transactions that frontier covers from held, and brings their rows into
// the processor's cache. The result is valid until the next call.
func (e *Engine) takeCovered(held *transactionHeap, frontier txn.Seal) []*transaction {
	clear(e.covered)
	e.covered, e.coveredHashes = e.covered[:0], e.coveredHashes[:0]
	for len(*held) > 0 && frontier.Covers((*held)[0].position) && len(e.coveredHashes) < prefetchKeyCount {
		t := held.pop()
		e.covered = append(e.covered, t)
		for i := range min(len(t.keys), prefetchKeyCount) {
			if t.keys[i].owner == e.Self {
				e.coveredHashes = append(e.coveredHashes, t.keys[i].hash)
			}
		}
	}
	e.rows.log.Prefetch(e.coveredHashes)
	return e.covered
}

// limitFrontier returns the highest seal up to frontier that home can reach without a Fetch or a decoding in progress.
func (e *Engine) limitFrontier(home txn.Home, frontier txn.Seal) txn.Seal {
	for _, fetch := range e.fetches {
		if fetch.homes.Contains(home) {
			frontier = txn.MinSeal(frontier, txn.MaxSeal(fetch.limits[home], e.homes[home].frontier))
		}
	}
	return e.limitFrontierByDecodings(home, frontier)
}

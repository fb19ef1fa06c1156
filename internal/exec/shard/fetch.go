package shard

import (
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	// maxUncheckedKeyCount bounds the keys that wait for fetchUncheckedKeys.
	maxUncheckedKeyCount = 1 << 20
	// prefetchKeyCount is the number of keys whose cache misses overlap.
	prefetchKeyCount = 64
	// maxQueuedFillCount bounds the rows that reads leave for the next turn to cache, and maxQueuedFillBytes their size.
	maxQueuedFillCount, maxQueuedFillBytes = 4096, 4 << 20
	// maxFetchedBytes bounds the rows that fetches have loaded and the logs do not have yet.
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
	if len(s.fills.rows) < maxQueuedFillCount && s.fills.byteCount < maxQueuedFillBytes {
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

// fetcher is the part of a homeEngine that loads rows ahead of their transactions.
type fetcher struct {
	// unchecked and uncheckedHashes are the local keys of the records that this turn has admitted.
	unchecked       []uncheckedKey
	uncheckedHashes []versionlog.Hash
	fetches         []*Fetch
	// covered is the buffer of takeCovered.
	covered []*transaction
}

type uncheckedKey struct {
	key txn.Key
	// limit is the highest frontier that does not cover the record of key.
	limit txn.Seal
}

func (e *homeEngine) noteUncheckedKeys(t *transaction) {
	if e.hasManyKeys(t) {
		return // fetchKeySlice loads them without holding back the frontier
	}
	// A record with the verdict of this home is probably validated, and then reads no row.
	skipsReads := t.verdicts.Homes.Contains(e.home)
	for i, access := range t.record.Footprint.Keys {
		switch {
		case t.keys[i].owner != e.Self || t.keys[i].hasLoggedInput:
		case skipsReads && access.Mode == txn.Read:
			t.hasUnfetchedReads = true
		default:
			e.noteUncheckedKey(access.Key, t.keys[i].hash, t.position)
		}
	}
}

// tryFetchReads reports whether it has suspended t, which is replayed, until the rows that noteUncheckedKeys skipped are loaded.
func (e *homeEngine) tryFetchReads(t *transaction) bool {
	t.hasUnfetchedReads = false
	missing := e.listMissingKeys(t, 0, len(t.keys))
	if missing == nil || e.LoadRows == nil {
		return false
	}
	e.awaitSlice(t, missing)
	return true
}

func (f *fetcher) noteUncheckedKey(key txn.Key, hash versionlog.Hash, position txn.Position) {
	if len(f.unchecked) < maxUncheckedKeyCount {
		f.unchecked, f.uncheckedHashes = append(f.unchecked, uncheckedKey{key, getPrecedingSeal(position)}), append(f.uncheckedHashes, hash)
	}
}

func (f *fetcher) forgetUncheckedKeys() {
	clear(f.unchecked)
	f.unchecked, f.uncheckedHashes = f.unchecked[:0], f.uncheckedHashes[:0]
}

// Fetch is rows that records of one home need from storage. Until FinishFetch, the home's frontier stays
// below the first of those records, so that no turn waits for the disk.
type Fetch struct {
	home *homeEngine
	rows []storage.KeyVersion
	// epoch is the checkpoint that was next at the start. A row written since then stays in the log until
	// that is durable.
	epoch uint64
	// limit is the highest frontier that does not cover a record that waits.
	limit txn.Seal
	// waiter is set, and limit is unused, if the rows are for a slice of one installed transaction.
	waiter *transaction
}

// fetchUncheckedKeys starts a Fetch of the rows that the new records lack. Without Driver.LoadRows, those are read one by one.
func (e *homeEngine) fetchUncheckedKeys() {
	defer e.forgetUncheckedKeys()
	if e.LoadRows == nil {
		return
	}
	var fetch *Fetch
	for i, unchecked := range e.unchecked {
		if i%prefetchKeyCount == 0 {
			e.rows.log.Prefetch(e.uncheckedHashes[i:min(i+prefetchKeyCount, len(e.unchecked))])
		}
		key, limit := unchecked.key, unchecked.limit
		if e.rows.log.Use(key, e.uncheckedHashes[i]) != nil {
			continue
		}
		if fetch == nil {
			fetch = &Fetch{limit: limit}
		}
		fetch.limit, fetch.rows = txn.MinSeal(fetch.limit, limit), append(fetch.rows, storage.KeyVersion{Key: key})
	}
	if fetch != nil {
		e.fetches = append(e.fetches, fetch)
		e.startFetch(fetch)
	}
}

func (e *homeEngine) startFetch(fetch *Fetch) {
	fetch.home, fetch.epoch = e, e.rows.log.GetEpoch()
	if e.LoadRows(fetch) {
		e.finishFetch(fetch)
	}
}

// GetRowCount returns the number of rows in f.
func (f *Fetch) GetRowCount() int { return len(f.rows) }

// Load reads the row with index. It does not touch the Engine, so it may run on any goroutine. After an
// error the home reads the row again, and reports that. It also reads the rows beyond maxFetchedBytes.
func (f *Fetch) Load(index int) {
	stored := &f.rows[index]
	if f.home.fetchedBytes.Load() >= maxFetchedBytes {
		stored.Key = nil
		return
	}
	var err error
	if stored.Version, err = f.home.Storage.Get(stored.Key); err != nil {
		stored.Key = nil
	}
	f.home.fetchedBytes.Add(int64(len(stored.Row) + len(stored.Personal)))
}

// FinishFetch takes a Fetch whose rows have all been loaded. Run then executes what has become possible.
func (e *Engine) FinishFetch(fetch *Fetch) {
	if fetch.home.nodeState != e.nodeState {
		return
	}
	summary := &e.links[fetch.home.home].summary
	if fetch.waiter == nil {
		summary.fetchCount--
	}
	e.sendCommand(fetch.home.home, len(fetch.rows)+summary.heldCount, func(home *homeEngine) error {
		home.finishFetch(fetch)
		return nil
	})
}

func (e *homeEngine) finishFetch(fetch *Fetch) {
	e.fetches = slices.DeleteFunc(e.fetches, func(other *Fetch) bool { return other == fetch })
	if fetch.waiter != nil {
		e.yielded = append(e.yielded, fetch.waiter)
		defer e.countSlicedGrowth(e.measureUnsaved())
	}
	byteCount := 0
	for i := range fetch.rows {
		byteCount += len(fetch.rows[i].Row) + len(fetch.rows[i].Personal)
		if fetch.rows[i].Key != nil && e.rows.durableEpoch < fetch.epoch {
			e.rows.fillIfMissing(&fetch.rows[i])
		}
	}
	e.fetchedBytes.Add(-int64(byteCount))
}

// IsFetchBehind reports whether so many records of home wait for storage that the caller should append no
// more for now. Appending is much faster than loading, and every Fetch waits behind the earlier ones.
func (e *Engine) IsFetchBehind(home txn.Home) bool {
	return e.links[home].countAboveFrontier() > maxFetchingCount && e.links[home].summary.fetchCount > 0
}

// takeCovered removes the next few transactions that frontier covers from held, and brings their rows into
// the processor's cache. The result is valid until the next call.
func (e *homeEngine) takeCovered(frontier txn.Seal) []*transaction {
	clear(e.covered)
	e.covered = e.covered[:0]
	for keyCount := 0; len(e.held) > 0 && frontier.Covers(e.held[0].position) && keyCount < prefetchKeyCount; {
		keyCount += e.held[0].keyCount
		e.covered = append(e.covered, e.held.pop())
	}
	e.prefetchWithRows(e.covered)
	return e.covered
}

package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	// maxFreeCount bounds each list of objects that wait to be reused.
	maxFreeCount = 1024
	// maxBufferBytes bounds each buffer that is reused.
	maxBufferBytes = 16 << 10
)

// versionStore is the rows of one home on a node. The log overrides storage for every key that it has. An absent row
// that was loaded from storage has the zero position.
type versionStore struct {
	latch   latch
	storage storage.Reader
	log     *versionlog.Log
	// chains holds the keys that the log marks as pending.
	chains     map[string]*chain
	freeChains []*chain
	relations  map[relationKey]*relationState
	generations
	impliedVersions
	durableEpoch uint64
	fills        fillQueue
	deleted      deletedSpans
	rowBuffer    row.Row
	// recorder is nil unless the home has a change feed or a continuous backup.
	recorder       *changelog.Recorder
	changeTrackers []*ChangeTracker
	erasures       erasureTrace
}

func newVersionStore(reader storage.Reader, limits Limits, listReaders func(txn.Key) []txn.Position) *versionStore {
	return &versionStore{
		storage: reader, log: versionlog.New(limits.CacheBytes), chains: map[string]*chain{},
		relations:       map[relationKey]*relationState{},
		impliedVersions: impliedVersions{impliedRuns: map[string][]impliedRun{}, maxCopiedBytes: limits.UnsavedBytes / resolvedAddsDivisor, listReaders: listReaders},
	}
}

// load returns the newest resolved version of key, from storage if the log has none.
func (s *versionStore) load(key txn.Key, hash versionlog.Hash) (*versionlog.Entry, error) {
	if newest := s.log.Find(key, hash); newest != nil {
		return newest, nil
	}
	stored, err := s.storage.Get(key)
	if err != nil {
		return nil, err
	}
	return s.fill(key, hash, &stored), nil
}

// fill is versionlog.Log.Fill under the latch.
func (s *versionStore) fill(key txn.Key, hash versionlog.Hash, stored *storage.Version) *versionlog.Entry {
	s.latch.beginWrite()
	defer s.latch.endWrite()
	return s.log.Fill(key, hash, stored)
}

// readResolved returns the version that a transaction reads at position, where its key is not pending.
func (s *versionStore) readResolved(newest *versionlog.Entry, position txn.Position) storage.Version {
	if position.Less(newest.GetPosition()) {
		newest, _ = s.log.FindVersion(newest.GetKey(), position)
	}
	return newest.GetVersion()
}

// readSnapshot is readResolved for a read that pins nothing. It fails if the version has been collected.
// One that only awaits the cleaner counts as collected, because an erasure would not find it.
func (s *versionStore) readSnapshot(newest *versionlog.Entry, position txn.Position) (_ storage.Version, isKnown bool) {
	if !position.Less(newest.GetPosition()) {
		return newest.GetVersion(), true
	}
	found, successor := s.log.FindVersion(newest.GetKey(), position)
	if position.Less(found.GetPosition()) || successor.GetPosition().Time <= s.collectedTime {
		return found.GetVersion(), false
	}
	return s.applyImpliedAdds(newest.GetKey(), found.GetVersion(), position), true
}

// write appends version, which it copies. The log has key.
func (s *versionStore) write(key txn.Key, hash versionlog.Hash, version *storage.Version) {
	s.latch.beginWrite()
	defer s.latch.endWrite()
	s.deleted.removeKey(key)
	for _, tracker := range s.changeTrackers {
		tracker.addWrite(key, hash, version.Row)
	}
	if s.log.Write(key, hash, version) {
		s.listKey(key)
	}
	if s.noteWriteTime(version.Position.Time); version.Row == nil {
		s.deleted.runs.addKey(key)
		relation := s.openRelation(key)
		relation.deletion = txn.MaxPosition(relation.deletion, version.Position)
	}
}

// add records an executed bounded add. It does not retain deltas.
func (s *versionStore) add(key txn.Key, hash versionlog.Hash, position txn.Position, deltas []row.Delta) error {
	s.latch.beginWrite()
	defer s.latch.endWrite()
	newest, err := s.load(key, hash)
	if err != nil {
		return err
	}
	if c := s.findChain(newest); c.isPendingAt(position) {
		c.insert(pendingVersion{position: position, deltas: slices.Clone(deltas)})
		s.noteWriteTime(position.Time)
		s.recorder.RecordPendingAdd(position, key, deltas)
	} else {
		version := s.writeSum(newest, hash, position, deltas)
		s.recordChange(newest, &version)
	}
	return nil
}

func (s *versionStore) writeSum(newest *versionlog.Entry, hash versionlog.Hash, position txn.Position, deltas []row.Delta) storage.Version {
	version := addDeltas(newest.GetVersion(), position, deltas, s.rowBuffer)
	if version.Row != nil && cap(version.Row) <= maxBufferBytes {
		s.rowBuffer = version.Row[:0]
	}
	s.write(newest.GetKey(), hash, &version)
	return version
}

// recordChange passes a transaction's write to the change log.
func (s *versionStore) recordChange(superseded *versionlog.Entry, version *storage.Version) {
	if s.recorder != nil {
		s.recorder.RecordChange(&changelog.Change{
			Position: version.Position, Key: superseded.GetKey(), Row: version.Row, Previous: superseded.GetSharedVersion().Row, Personal: version.Personal,
		})
	}
}

// addDeltas returns the version at position that follows from version by deltas. It appends the row to buffer.
func addDeltas(version storage.Version, position txn.Position, deltas []row.Delta, buffer row.Row) storage.Version {
	if version.Position = position; version.Row != nil {
		var fits bool
		if version.Row, fits = version.Row.AppendWithDeltas(buffer, deltas); !fits {
			panic("shard: a bounded add overflowed inside the interval that was checked")
		}
	}
	return version
}

// findChain returns the chain of a key, given its newest resolved version, or nil.
func (s *versionStore) findChain(newest *versionlog.Entry) *chain {
	if !newest.IsPending() {
		return nil
	}
	return s.chains[newest.GetKey().ViewString()]
}

// openChain is findChain, but creates the chain if there is none.
func (s *versionStore) openChain(key txn.Key, hash versionlog.Hash, newest *versionlog.Entry) *chain {
	if c := s.findChain(newest); c != nil {
		return c
	}
	s.deleted.removeKey(key)
	c := takeFree(&s.freeChains)
	c.key, c.hash, c.versions = key, hash, c.inline[:0]
	s.chains[key.ViewString()] = c
	if newest.SetPending(true); !s.log.IsDirty(key, hash) {
		s.listKey(key)
	}
	return c
}

// addPlaceholder inserts placeholder in the chain of key, which it returns.
func (s *versionStore) addPlaceholder(key txn.Key, hash versionlog.Hash, newest *versionlog.Entry, placeholder pendingVersion) *chain {
	s.latch.beginWrite()
	defer s.latch.endWrite()
	c := s.openChain(key, hash, newest)
	c.insert(placeholder)
	return c
}

// removePlaceholder deletes the placeholder at position, whose transaction has not written c's key.
func (s *versionStore) removePlaceholder(c *chain, position txn.Position) {
	s.latch.beginWrite()
	defer s.latch.endWrite()
	c.remove(position)
	s.resolveChain(c)
}

// resolveChain writes the rows of the adds that no placeholder lies below, and discards c if it is empty.
func (s *versionStore) resolveChain(c *chain) {
	addCount := 0
	for addCount < len(c.versions) && c.versions[addCount].writer == nil {
		addCount++
	}
	if addCount > 0 {
		s.resolveAdds(c, addCount)
	}
	if len(c.versions) > 0 {
		return
	}
	s.log.Find(c.key, c.hash).SetPending(false)
	delete(s.chains, c.key.ViewString())
	c.sums.reset()
	c.prefix.sums.reset()
	c.prefixEnd = txn.Position{}
	c.key, c.versions, c.inline = nil, nil, [2]pendingVersion{}
	putFree(&s.freeChains, c)
}

// erasePersonal removes the personal values of the versions in span that are superseded below position.
func (s *versionStore) erasePersonal(span txn.Span, position txn.Position) {
	s.latch.beginWrite()
	defer s.latch.endWrite()
	s.erasures.addSpan(span)
	for cursor := s.openCursor(span, false); cursor.current != nil; cursor.advance() {
		s.log.ErasePersonal(cursor.current.GetKey(), position)
	}
}

// takeFree returns an element of a free list, or a new one.
func takeFree[T any](free *[]*T) *T {
	last := len(*free) - 1
	if last < 0 {
		return new(T)
	}
	taken := (*free)[last]
	(*free)[last], *free = nil, (*free)[:last]
	return taken
}

func putFree[T any](free *[]*T, element *T) {
	if len(*free) < maxFreeCount {
		*free = append(*free, element)
	}
}

package shard

import (
	"bytes"
	"encoding/binary"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard/keyset"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
)

// The log has no order by key, and a scan needs one only where storage is not enough: for the keys that
// are pending, await a checkpoint, or have older versions that are still readable. Each relation lists
// those in generations, one for each checkpoint, which are dropped whole.

// relationKey is the home and relation ID at the start of a key.
type relationKey uint64

func getRelationKey(key txn.Key) relationKey {
	return relationKey(key[0])<<32 | relationKey(binary.BigEndian.Uint32(key[1:]))
}

func (k relationKey) buildPrefix() txn.Key { return txn.NewKey(txn.Home(k>>32), txn.RelationID(k)) }

type relationState struct {
	// current is the generation of the next checkpoint, or nil. sealed is the earlier ones, oldest first.
	current *keyset.Set
	sealed  []sealedKeys
	// tombstone is the newest deletion that has been collected. It stands in for the position of any
	// absent row without one. deletion is the newest deletion, collected or not.
	tombstone, deletion txn.Position
	isDiscarded         bool
}

type sealedKeys struct {
	keys     *keyset.Set
	deletion txn.Position
}

// generation is the relations of one home that listed keys before one checkpoint.
type generation struct {
	relations  []*relationState
	epoch      uint64
	newestTime txn.Time
	// seenAt is the first Tick after the generation was sealed.
	seenAt txn.Time
}

type generations struct {
	current generation
	sealed  []generation
	// collectedTime is the time through which superseded versions are readable only by pending transactions.
	collectedTime txn.Time
	// foldedTime is the time through which some adds have no version of their own in the log. A restart raises collectedTime to it.
	foldedTime txn.Time
	// omittedValuesPosition is that of the newest write that superseded a version whose personal values were not loaded.
	omittedValuesPosition txn.Position
}

func (s *versionStore) openRelation(key txn.Key) *relationState {
	relation := s.relations[getRelationKey(key)]
	if relation == nil {
		relation = &relationState{}
		s.relations[getRelationKey(key)] = relation
	}
	return relation
}

// getTombstone returns the tombstone of the relation of key.
func (s *versionStore) getTombstone(key txn.Key) txn.Position {
	if relation := s.relations[getRelationKey(key)]; relation != nil {
		return relation.tombstone
	}
	return txn.Position{}
}

// listKey puts key in the current generation.
func (s *versionStore) listKey(key txn.Key) {
	relation := s.openRelation(key)
	if relation.current == nil {
		relation.current, s.current.relations = &keyset.Set{}, append(s.current.relations, relation)
	}
	relation.current.Add(key)
}

func (s *versionStore) noteWriteTime(time txn.Time) {
	s.current.newestTime = max(s.current.newestTime, time)
}

// sealGeneration ends the current generation, just before a checkpoint takes its rows.
func (s *versionStore) sealGeneration() {
	s.dropCollectedSpans()
	if s.current.relations == nil {
		return
	}
	for _, relation := range s.current.relations {
		relation.sealed, relation.current = append(relation.sealed, sealedKeys{relation.current, relation.deletion}), nil
	}
	s.current.epoch = s.log.GetEpoch()
	s.sealed, s.current = append(s.sealed, s.current), generation{}
}

func (h *generations) dropOldestGeneration() {
	for _, relation := range h.sealed[0].relations {
		relation.tombstone = txn.MaxPosition(relation.tombstone, relation.sealed[0].deletion)
		relation.sealed[0], relation.sealed = sealedKeys{}, relation.sealed[1:]
	}
	h.sealed = h.sealed[1:]
}

// lookaheadKeyCount is the number of listed keys whose cache misses overlap.
const lookaheadKeyCount = 8

// listedCursor iterates over the newest versions of the listed keys in a span. current is nil at the end.
type listedCursor struct {
	keys    keyset.Cursor
	log     *versionlog.Log
	current *versionlog.Entry
	// upcoming[nextIndex:upcomingCount] have been taken from keys, and their bytes are in keyBuffer.
	upcoming                 [lookaheadKeyCount]txn.Key
	hashes                   [lookaheadKeyCount]versionlog.Hash
	nextIndex, upcomingCount int
	keyBuffer                []byte
}

func (s *versionStore) openCursor(span txn.Span, isReverse bool) listedCursor {
	cursor := listedCursor{keys: keyset.NewCursor(span, isReverse), log: s.log}
	if relation := s.relations[getRelationKey(span.Start)]; relation != nil && !span.IsEmpty() {
		for _, sealed := range relation.sealed {
			cursor.keys.AddSet(sealed.keys, true)
		}
		if relation.current != nil {
			cursor.keys.AddSet(relation.current, false)
		}
		cursor.advance()
	}
	return cursor
}

// advance skips the keys that have been evicted, for which storage is enough.
func (c *listedCursor) advance() {
	for c.current = nil; c.current == nil; c.nextIndex++ {
		if c.nextIndex == c.upcomingCount {
			c.loadUpcomingKeys()
		}
		if c.upcomingCount == 0 {
			return
		}
		c.current = c.log.Find(c.upcoming[c.nextIndex], c.hashes[c.nextIndex])
	}
}

func (c *listedCursor) loadUpcomingKeys() {
	c.nextIndex, c.keyBuffer = 0, c.keyBuffer[:0]
	for c.upcomingCount = 0; c.upcomingCount < lookaheadKeyCount; c.upcomingCount++ {
		key := c.keys.Next()
		if key == nil {
			break
		}
		if c.keyBuffer == nil {
			c.keyBuffer = make([]byte, 0, lookaheadKeyCount*len(key))
		}
		c.keyBuffer = append(c.keyBuffer, key...)
		c.upcoming[c.upcomingCount], c.hashes[c.upcomingCount] = c.keyBuffer[len(c.keyBuffer)-len(key):], c.log.ComputeHash(key)
	}
	c.log.Prefetch(c.hashes[:c.upcomingCount])
}

// scan calls visit for each key in span that is listed or has a stored row, until visit returns false.
// visit gets the newest version and only the key if it is listed, and otherwise nil and the stored row.
func (s *versionStore) scan(span txn.Span, isReverse, withPersonal bool, visit mergeVisitor) error {
	merger, proceed := s.openMerger(span, isReverse), true
	err := s.storage.Scan(span, isReverse, withPersonal, func(stored storage.KeyVersion) bool {
		proceed = merger.visitThrough(stored, visit)
		return proceed
	})
	if err == nil && proceed {
		merger.visitRest(visit)
	}
	return err
}

// mergeVisitor is the visit function of versionStore.scan.
type mergeVisitor = func(*versionlog.Entry, storage.KeyVersion) bool

// scanMerger merges the listed keys of a span into its stored rows.
type scanMerger struct {
	listedCursor
	isReverse bool
	leading   leadingDeletions
}

func (s *versionStore) openMerger(span txn.Span, isReverse bool) scanMerger {
	return scanMerger{listedCursor: s.openCursor(span, isReverse), isReverse: isReverse}
}

func (m *scanMerger) visitListed(visit mergeVisitor) (proceed bool) {
	m.leading.addKey(m.current.GetKey(), m.current)
	proceed = visit(m.current, storage.KeyVersion{Key: m.current.GetKey()})
	m.advance()
	return proceed
}

// visitThrough visits the listed keys before the next stored row, and then its key.
func (m *scanMerger) visitThrough(stored storage.KeyVersion, visit mergeVisitor) (proceed bool) {
	for m.current != nil {
		order := bytes.Compare(m.current.GetKey(), stored.Key)
		if order != 0 && (order > 0) != m.isReverse {
			break
		}
		proceed = m.visitListed(visit)
		if order == 0 || !proceed {
			return proceed
		}
	}
	m.leading.addKey(stored.Key, nil)
	return visit(nil, stored)
}

// visitRest visits the listed keys after the last stored row.
func (m *scanMerger) visitRest(visit mergeVisitor) {
	for proceed := true; proceed && m.current != nil; {
		proceed = m.visitListed(visit)
	}
}

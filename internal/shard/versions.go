package shard

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"github.com/tidwall/btree"

	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/txn"
)

// relationKey is the home and relation ID at the start of a key.
type relationKey [txn.KeyPrefixLength]byte

// versionStore is the rows of a node: chains for the keys written recently, over storage.
type versionStore struct {
	storage storage.Reader
	chains  map[string]*chain
	ordered *btree.BTreeG[orderedChain]
	// tombstones holds, by relation, the newest deletion whose chain has been evicted. It stands in
	// for the position of any absent row.
	tombstones map[relationKey]txn.Position
	// deletions holds, by relation, the newest deletion whether or not its chain has been evicted.
	deletions map[relationKey]txn.Position
	// dirty is the rows of checkpoint number epoch, the next one.
	dirty        []storage.KeyVersion
	epoch        uint64
	durableEpoch uint64
	// collectionQueue holds every chain once, in the order in which collect visits them.
	collectionQueue []queuedChain
}

type queuedChain struct {
	chain    *chain
	queuedAt txn.Time
	// epoch is the checkpoint that was next at queuedAt. Until it is durable the chain cannot be evicted.
	epoch uint64
}

func newVersionStore(reader storage.Reader) *versionStore {
	return &versionStore{
		storage: reader, chains: map[string]*chain{}, epoch: 1,
		ordered:    btree.NewBTreeGOptions(isOrderedChainLess, btree.Options{NoLocks: true}),
		tombstones: map[relationKey]txn.Position{}, deletions: map[relationKey]txn.Position{},
	}
}

// viewString returns key as a string without copying it. Keys are immutable.
func viewString(key txn.Key) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

// addChain creates the chain of a key that has none, with base as its only version.
func (s *versionStore) addChain(key txn.Key, base storage.Version, now txn.Time) *chain {
	// The copy keeps the chain from retaining the batch that key points into.
	c := &chain{key: bytes.Clone(key), resolvedCount: 1, validFrom: base.Position}
	c.versions = append(c.inline[:0], version{Version: base})
	if base.Row == nil {
		c.validFrom = txn.MaxPosition(c.validFrom, s.tombstones[relationKey(key)])
	}
	s.chains[viewString(c.key)] = c
	s.ordered.Set(newOrderedChain(c))
	s.queueChain(c, now)
	return c
}

func (s *versionStore) queueChain(c *chain, now txn.Time) {
	s.collectionQueue = append(s.collectionQueue, queuedChain{chain: c, queuedAt: now, epoch: s.epoch})
}

// loadChain returns the chain of key, creating it from storage if there is none.
func (s *versionStore) loadChain(key txn.Key, now txn.Time) (*chain, error) {
	if c := s.chains[string(key)]; c != nil {
		return c, nil
	}
	base, err := s.storage.Get(key)
	if err != nil {
		return nil, err
	}
	return s.addChain(key, base, now), nil
}

// resolveChain resolves what it can of c, and puts its newest row in the next checkpoint.
func (s *versionStore) resolveChain(c *chain) {
	if !c.resolve() {
		return
	}
	if c.dirtyEpoch != s.epoch {
		c.dirtyEpoch, c.dirtyIndex = s.epoch, len(s.dirty)
		s.dirty = append(s.dirty, storage.KeyVersion{Key: c.key})
	}
	newest := c.versions[c.resolvedCount-1].Version
	if s.dirty[c.dirtyIndex].Version = newest; newest.Row == nil {
		relation := relationKey(c.key)
		s.deletions[relation] = txn.MaxPosition(s.deletions[relation], newest.Position)
	}
}

// removeChain forgets c, whose row is in storage.
func (s *versionStore) removeChain(c *chain) {
	delete(s.chains, viewString(c.key))
	s.ordered.Delete(newOrderedChain(c))
}

// orderedChain is an element of the index by key. It holds the start of the key, so that most
// comparisons touch no memory outside the tree's node.
type orderedChain struct {
	high, low uint64
	chain     *chain
}

func newOrderedChain(c *chain) orderedChain {
	var start [16]byte
	copy(start[:], c.key)
	return orderedChain{high: binary.BigEndian.Uint64(start[:]), low: binary.BigEndian.Uint64(start[8:]), chain: c}
}

func isOrderedChainLess(a, b orderedChain) bool {
	switch {
	case a.high != b.high:
		return a.high < b.high
	case a.low != b.low:
		return a.low < b.low
	default:
		return bytes.Compare(a.chain.key, b.chain.key) < 0
	}
}

// visitChains calls visit for each chain in span, in key order.
func (s *versionStore) visitChains(span txn.Span, visit func(*chain)) {
	cursor := s.openCursor(span, false)
	for ; cursor.current != nil; cursor.advance() {
		visit(cursor.current)
	}
}

// chainCursor iterates over the chains in a span. current is nil at the end.
type chainCursor struct {
	iterator  btree.IterG[orderedChain]
	span      txn.Span
	isReverse bool
	current   *chain
}

func (s *versionStore) openCursor(span txn.Span, isReverse bool) chainCursor {
	cursor := chainCursor{iterator: s.ordered.Iter(), span: span, isReverse: isReverse}
	switch {
	case !isReverse:
		cursor.settle(cursor.iterator.Seek(newOrderedChain(&chain{key: span.Start})))
	case cursor.iterator.Seek(newOrderedChain(&chain{key: span.End})):
		cursor.settle(cursor.iterator.Prev())
	default:
		cursor.settle(cursor.iterator.Last())
	}
	return cursor
}

func (c *chainCursor) settle(isValid bool) {
	c.current = nil
	if isValid && c.span.Contains(c.iterator.Item().chain.key) {
		c.current = c.iterator.Item().chain
	}
}

func (c *chainCursor) advance() {
	if c.isReverse {
		c.settle(c.iterator.Prev())
	} else {
		c.settle(c.iterator.Next())
	}
}

// scan calls visit for each key in span that has a chain or a stored row, until visit returns false.
// visit gets the chain if there is one, and otherwise the stored row.
func (s *versionStore) scan(span txn.Span, isReverse, withPersonal bool, visit func(*chain, storage.KeyVersion) bool) error {
	cursor := s.openCursor(span, isReverse)
	proceed := true
	visitChain := func() {
		proceed = visit(cursor.current, storage.KeyVersion{Key: cursor.current.key})
		cursor.advance()
	}
	err := s.storage.Scan(span, isReverse, withPersonal, func(stored storage.KeyVersion) bool {
		for proceed && cursor.current != nil {
			order := bytes.Compare(cursor.current.key, stored.Key)
			if order != 0 && (order > 0) != isReverse {
				break
			}
			if visitChain(); order == 0 {
				return proceed
			}
		}
		proceed = proceed && visit(nil, stored)
		return proceed
	})
	for err == nil && proceed && cursor.current != nil {
		visitChain()
	}
	return err
}

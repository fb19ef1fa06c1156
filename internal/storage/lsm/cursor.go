package lsm

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// localityLength is the length of the key prefix by which cursors are pooled: a home and a relation.
	localityLength = 5
	// maxIdleCursorCount bounds the pool. Each cursor holds a few blocks of each level.
	maxIdleCursorCount = 256
)

type locality [localityLength]byte

// cursor is an iterator that is reused for nearby keys, because opening a table in each level costs as
// much as the seek.
type cursor struct {
	*pebble.Iterator
	locality               locality
	hasBounds, usesFilters bool
	// generation is that of the pool before the iterator was opened.
	generation uint64
}

// seekKey reports whether there is an entry at key, and then positions c at it.
func (c *cursor) seekKey(key []byte) bool {
	if !c.usesFilters {
		c.setBounds(key, append(slices.Clip(key), 0))
		return c.First()
	}
	if c.hasBounds {
		c.setBounds(nil, nil)
	}
	return c.SeekPrefixGE(key)
}

func (c *cursor) setBounds(start, end []byte) {
	c.SetBounds(start, end)
	c.hasBounds = start != nil || end != nil
}

// cursorPool holds idle cursors. An iterator sees one instant and keeps its files on disk, so each Commit
// starts a new generation.
type cursorPool struct {
	mutex      sync.Mutex
	idle       map[locality][]*cursor
	idleCount  int
	generation uint64
}

// acquireCursor returns a cursor for keys near key, which sees every Commit that has returned. The caller
// must pass it to releaseCursor.
func (s *Store) acquireCursor(key []byte) (*cursor, error) {
	if err := s.beginOperation(); err != nil {
		return nil, err
	}
	var near locality
	copy(near[:], key)
	c, generation := s.cursors.takeIdle(near)
	if c != nil {
		return c, nil
	}
	// Unlike DB.Get, an iterator can use the last level's bloom filters, which most absent keys reach.
	filteredLevelCount := int(s.filteredLevelCount.Load())
	iterator, err := s.database.NewIter(&pebble.IterOptions{UseL6Filters: filteredLevelCount == LevelCount})
	if err != nil {
		s.endOperation()
		return nil, err
	}
	return &cursor{Iterator: iterator, locality: near, usesFilters: filteredLevelCount > 0, generation: generation}, nil
}

// releaseCursor returns the error that c has met.
func (s *Store) releaseCursor(c *cursor) error {
	defer s.endOperation()
	if c.Error() == nil && s.cursors.putIdle(c) {
		return nil
	}
	return c.Close()
}

func (p *cursorPool) takeIdle(near locality) (_ *cursor, generation uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	idle := p.idle[near]
	if len(idle) == 0 {
		return nil, p.generation
	}
	p.idle[near], p.idleCount = idle[:len(idle)-1], p.idleCount-1
	return idle[len(idle)-1], p.generation
}

func (p *cursorPool) putIdle(c *cursor) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.generation != p.generation || p.idleCount == maxIdleCursorCount {
		return false
	}
	if p.idle == nil {
		p.idle = map[locality][]*cursor{}
	}
	p.idle[c.locality], p.idleCount = append(p.idle[c.locality], c), p.idleCount+1
	return true
}

// invalidate closes the idle cursors, and keeps those in use from becoming idle.
func (p *cursorPool) invalidate() {
	p.mutex.Lock()
	idle := p.idle
	p.idle, p.idleCount, p.generation = nil, 0, p.generation+1
	p.mutex.Unlock()
	for _, cursors := range idle {
		for _, c := range cursors {
			_ = c.Close() // an idle cursor has met no error
		}
	}
}

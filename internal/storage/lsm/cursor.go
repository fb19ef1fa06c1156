package lsm

import "github.com/cockroachdb/pebble/v2"

// Cursor looks up several keys as of the instant of its first Get. It keeps the blocks of the previous
// lookup open, so adjacent keys cost much less than a Store.Get each. It is not goroutine-safe.
type Cursor struct {
	store *Store
	// iterator is nil until the first Get.
	iterator *pebble.Iterator
}

// NewCursor returns a Cursor, which the caller must close.
func (s *Store) NewCursor() Cursor { return Cursor{store: s} }

// Get returns the value at key, or nil if there is none. It is valid until the next Get or Close.
func (c *Cursor) Get(key []byte) ([]byte, error) {
	if c.iterator == nil {
		if err := c.store.beginOperation(); err != nil {
			return nil, err
		}
		// Unlike DB.Get, an iterator can use the last level's bloom filters, which most absent keys reach.
		iterator, err := c.store.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
		if err != nil {
			c.store.endOperation()
			return nil, err
		}
		c.iterator = iterator
	}
	if !c.iterator.SeekPrefixGE(key) {
		return nil, c.iterator.Error()
	}
	return c.iterator.ValueAndErr()
}

// Close releases c.
func (c *Cursor) Close() error {
	if c.iterator == nil {
		return nil
	}
	defer c.store.endOperation()
	return c.iterator.Close()
}

// Package cache provides the bounded, goroutine-safe map behind the SQL engine's caches.
package cache

import "sync"

// Cache maps strings to immutable values and bounds their total cost. It evicts entries at random, so
// that a hit takes only a read lock. No result may depend on what it holds.
type Cache[V any] struct {
	mutex     sync.RWMutex
	entries   map[string]entry[V]
	totalCost int
	maxCost   int
}

type entry[V any] struct {
	value V
	cost  int
}

// New returns an empty Cache whose entries cost at most maxCost in total.
func New[V any](maxCost int) *Cache[V] {
	return &Cache[V]{entries: map[string]entry[V]{}, maxCost: maxCost}
}

// Get returns the value of key.
func (c *Cache[V]) Get(key string) (V, bool) {
	c.mutex.RLock()
	found, isPresent := c.entries[key]
	c.mutex.RUnlock()
	return found.value, isPresent
}

// GetBytes is Get for a key in a byte slice. It does not allocate.
func (c *Cache[V]) GetBytes(key []byte) (V, bool) {
	c.mutex.RLock()
	found, isPresent := c.entries[string(key)]
	c.mutex.RUnlock()
	return found.value, isPresent
}

// Put stores value under key, unless its cost exceeds a quarter of the capacity.
func (c *Cache[V]) Put(key string, value V, cost int) {
	if cost > c.maxCost/4 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deleteLocked(key)
	for evictedKey := range c.entries {
		if c.totalCost+cost <= c.maxCost {
			break
		}
		c.deleteLocked(evictedKey)
	}
	c.entries[key] = entry[V]{value: value, cost: cost}
	c.totalCost += cost
}

func (c *Cache[V]) deleteLocked(key string) {
	c.totalCost -= c.entries[key].cost
	delete(c.entries, key)
}

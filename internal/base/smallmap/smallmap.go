// Package smallmap is a map for the many that a transaction fills with a few entries each. A built-in map would hash every key,
// and allocate eight slots for the first.
package smallmap

// Up to maxListLength entries are searched linearly.
const initialListLength, maxListLength = 3, 12

// Map is a map from K to V. The zero value is empty. A Map that has an entry must not be copied.
type Map[K comparable, V any] struct {
	// list is nil once table is not.
	list  []entry[K, V]
	table map[K]V
}

type entry[K comparable, V any] struct {
	key   K
	value V
}

// Get returns the value of key, or the zero value.
func (m *Map[K, V]) Get(key K) (value V, isFound bool) {
	if m.table != nil {
		value, isFound = m.table[key]
	} else if e := m.findEntry(key); e != nil {
		value, isFound = e.value, true
	}
	return value, isFound
}

func (m *Map[K, V]) findEntry(key K) *entry[K, V] {
	for index := range m.list {
		if m.list[index].key == key {
			return &m.list[index]
		}
	}
	return nil
}

// Put sets the value of key.
func (m *Map[K, V]) Put(key K, value V) {
	switch e := m.findEntry(key); {
	case e != nil:
		e.value = value
	case m.table != nil:
		m.table[key] = value
	case len(m.list) < maxListLength:
		if m.list == nil {
			m.list = make([]entry[K, V], 0, initialListLength)
		}
		m.list = append(m.list, entry[K, V]{key, value})
	default:
		m.table = make(map[K]V, 2*maxListLength)
		for _, listed := range m.list {
			m.table[listed.key] = listed.value
		}
		m.list, m.table[key] = nil, value
	}
}

// CountKeys returns the number of entries.
func (m *Map[K, V]) CountKeys() int { return len(m.list) + len(m.table) }

// AppendKeys appends the keys to keys, in no particular order.
func (m *Map[K, V]) AppendKeys(keys []K) []K {
	for index := range m.list {
		keys = append(keys, m.list[index].key)
	}
	for key := range m.table {
		keys = append(keys, key)
	}
	return keys
}

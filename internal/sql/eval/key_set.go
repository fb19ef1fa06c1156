package eval

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// KeySet is a set whose copy is a savepoint: assigning the copy back removes the keys that were added since. The zero
// KeySet is empty.
type KeySet struct {
	// The set has the first keyCount keys of log, which its copies share.
	log      *keyLog
	keyCount int
}

type keyLog struct {
	keys []txn.Key
	// indexes maps each of the first indexedCount keys to its first index. Its other entries are stale.
	indexes      map[string]int
	indexedCount int
}

// Add retains key.
func (s *KeySet) Add(key txn.Key) {
	if s.log == nil {
		s.log = &keyLog{indexes: map[string]int{}}
	}
	s.log.keys, s.log.indexedCount = append(s.log.keys[:s.keyCount], key), min(s.log.indexedCount, s.keyCount)
	s.keyCount++
}

// Contains reports whether s has key. A set that is never searched indexes no key.
func (s *KeySet) Contains(key txn.Key) bool {
	if s.keyCount == 0 {
		return false
	}
	log := s.log
	for ; log.indexedCount < s.keyCount; log.indexedCount++ {
		if added := log.keys[log.indexedCount]; !log.isIndexedBelow(added, log.indexedCount) {
			log.indexes[string(added)] = log.indexedCount
		}
	}
	return log.isIndexedBelow(key, s.keyCount)
}

func (l *keyLog) isIndexedBelow(key txn.Key, endIndex int) bool {
	index, exists := l.indexes[string(key)]
	return exists && index < endIndex && bytes.Equal(l.keys[index], key)
}

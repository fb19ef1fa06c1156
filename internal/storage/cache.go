package storage

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"sync"

	"github.com/domicile-db/domicile/internal/codec"
	"github.com/domicile-db/domicile/internal/txn"
)

const (
	cacheShardCount = 64
	// segmentSize is the unit of allocation and of eviction.
	segmentSize     = 32 << 10
	minSegmentCount = 2
	maxSegmentCount = 1 << 32 / segmentSize
	// maxCachedSize bounds the total length of the key, row and personal values of a cached version.
	maxCachedSize = segmentSize / 4

	// An entry is a header, then the key with a length prefix, and then, unless the row is absent,
	// the position, the row with a length prefix, and the personal values. The header holds the hash
	// of the key in 8 bytes and the length of the rest in 2.
	entryLengthOffset = 8
	entryHeaderSize   = 10
	// maxEntryOverhead covers the header, the length prefixes and the position.
	maxEntryOverhead = entryHeaderSize + 5*binary.MaxVarintLen64
)

// rowCache holds the results of recent Gets, absence included. It contains no pointer per entry, so
// its size does not affect the garbage collector's work.
type rowCache struct {
	// seed is random, so that clients cannot choose keys that share a shard.
	seed   maphash.Seed
	shards [cacheShardCount]cacheShard
}

// cacheShard appends entries to a ring of segments and evicts the oldest segment. A hit in the older
// half of the ring appends the entry again, which approximates least-recently-used eviction.
type cacheShard struct {
	mutex sync.Mutex
	// locations maps the hash of a key to its entry's segment index * segmentSize + offset.
	locations map[uint64]uint32
	segments  [][]byte
	head      int // index of the segment being appended to
	// generation counts the calls of replaceVersion. A fill that spans one may hold an old version.
	generation uint64
	_          [64]byte // keeps the shards' mutexes in separate cache lines
}

func newRowCache(capacityBytes int64) *rowCache {
	c := &rowCache{seed: maphash.MakeSeed()}
	segmentCount := min(max(capacityBytes/cacheShardCount/segmentSize, minSegmentCount), maxSegmentCount)
	for i := range c.shards {
		c.shards[i].locations = map[uint64]uint32{}
		c.shards[i].segments = make([][]byte, segmentCount)
	}
	return c
}

func (c *rowCache) lockShard(key txn.Key) (*cacheShard, uint64) {
	hash := maphash.Bytes(c.seed, key)
	shard := &c.shards[hash%cacheShardCount]
	shard.mutex.Lock()
	return shard, hash
}

// getVersion returns a copy of the cached version. On a miss, generation is for fillVersion.
func (c *rowCache) getVersion(key txn.Key) (version Version, isHit bool, generation uint64) {
	shard, hash := c.lockShard(key)
	defer shard.mutex.Unlock()
	location, isFound := shard.locations[hash]
	if !isFound {
		return Version{}, false, shard.generation
	}
	reader := codec.NewReader(shard.getEntryBody(location))
	if !bytes.Equal(reader.GetBytes(), key) {
		return Version{}, false, shard.generation
	}
	if len(reader.Remaining()) > 0 {
		version.Position = txn.DecodePosition(&reader)
		rowLength := reader.GetCount()
		reader = codec.NewReader(bytes.Clone(reader.Remaining()))
		version.Row = reader.GetRaw(rowLength)
		version.Personal = reader.GetRaw(len(reader.Remaining()))
	}
	segmentCount := len(shard.segments)
	if age := (shard.head - int(location/segmentSize) + segmentCount) % segmentCount; 2*age >= segmentCount {
		shard.removeEntry(hash)
		shard.appendEntry(hash, key, version)
	}
	return version, true, 0
}

// fillVersion caches a version that was read from disk after the miss that returned generation.
func (c *rowCache) fillVersion(key txn.Key, version Version, generation uint64) {
	shard, hash := c.lockShard(key)
	defer shard.mutex.Unlock()
	if shard.generation == generation {
		shard.removeEntry(hash)
		shard.appendEntry(hash, key, version)
	}
}

// replaceVersion must be called after each change on disk. It caches version only if key was cached,
// so that writes which are never read, such as index entries, evict nothing.
func (c *rowCache) replaceVersion(key txn.Key, version Version) {
	shard, hash := c.lockShard(key)
	defer shard.mutex.Unlock()
	shard.generation++
	if shard.removeEntry(hash) {
		shard.appendEntry(hash, key, version)
	}
}

func getBody(entry []byte) []byte {
	return entry[entryHeaderSize:][:binary.LittleEndian.Uint16(entry[entryLengthOffset:])]
}

func (s *cacheShard) getEntryBody(location uint32) []byte {
	return getBody(s.segments[location/segmentSize][location%segmentSize:])
}

// removeEntry zeroes the entry, so that an erased personal value does not stay in the ring.
func (s *cacheShard) removeEntry(hash uint64) bool {
	location, isFound := s.locations[hash]
	if isFound {
		clear(s.getEntryBody(location))
		delete(s.locations, hash)
	}
	return isFound
}

func (s *cacheShard) appendEntry(hash uint64, key txn.Key, version Version) {
	size := len(key) + len(version.Row) + len(version.Personal)
	if size > maxCachedSize {
		return
	}
	if len(s.segments[s.head])+maxEntryOverhead+size > segmentSize {
		s.head = (s.head + 1) % len(s.segments)
		s.evictSegment(s.head)
	}
	if s.segments[s.head] == nil {
		s.segments[s.head] = make([]byte, 0, segmentSize)
	}
	offset := len(s.segments[s.head])
	w := codec.Writer(append(binary.LittleEndian.AppendUint64(s.segments[s.head], hash), 0, 0))
	w.PutBytes(key)
	if len(version.Row) > 0 {
		version.Position.Encode(&w)
		w.PutBytes(version.Row)
		w = append(w, version.Personal...)
	}
	binary.LittleEndian.PutUint16(w[offset+entryLengthOffset:], uint16(len(w)-offset-entryHeaderSize))
	s.segments[s.head] = w
	s.locations[hash] = uint32(s.head*segmentSize + offset)
}

func (s *cacheShard) evictSegment(index int) {
	segment := s.segments[index]
	for offset := 0; offset < len(segment); offset += entryHeaderSize + len(getBody(segment[offset:])) {
		// A removed entry's key may have a newer entry in another segment.
		if hash := binary.LittleEndian.Uint64(segment[offset:]); s.locations[hash] == uint32(index*segmentSize+offset) {
			delete(s.locations, hash)
		}
	}
	clear(segment)
	s.segments[index] = segment[:0]
}

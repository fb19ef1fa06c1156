package lsm

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2"
)

// A table has one Bloom filter, so a lookup that misses it in the block cache reads megabytes. Lookups therefore use only filters
// that stay cached, and otherwise read one block of each level (journal/large-stores.md).

const (
	filterBitsPerKey = 10
	// The filters in use take at most 1/filterShareDivisor of the block cache, and none takes more of one shard.
	filterShareDivisor = 3
	// minTableBytes and maxTableBytes bound the size at which a compaction starts another table.
	minTableBytes, maxTableBytes = 8 << 20, 128 << 20
	// defaultCacheBytes is Pebble's cache without Options.BlockCache.
	defaultCacheBytes = 8 << 20
)

func (o *Options) getCacheBytes() int64 {
	if o.BlockCache == nil {
		return defaultCacheBytes
	}
	return o.BlockCache.MaxSize()
}

// computeShardBytes follows pebble.NewCache. A larger block is never cached.
func computeShardBytes(cacheBytes int64) int64 {
	const shardsPerProcessor, minShardBytes, minShardCount = 4, 4 << 20, 4
	if shardBytes := cacheBytes / int64(shardsPerProcessor*runtime.GOMAXPROCS(0)); shardBytes >= minShardBytes {
		return shardBytes
	}
	return cacheBytes / minShardCount
}

// computeTableBytes returns a size of tables whose filters fit in the shards of a cache of cacheBytes.
func computeTableBytes(cacheBytes int64) int64 {
	return min(max(2*computeShardBytes(cacheBytes), minTableBytes), maxTableBytes)
}

// countFilteredLevels returns the number of leading levels whose filters fit in a cache of cacheBytes. Pebble can omit only the
// filters of the last level or all of them, so it is LevelCount, LevelCount-1 or 0.
func countFilteredLevels(levels [][]pebble.SSTableInfo, cacheBytes int64) int {
	remainingBytes, maxFilterBytes := cacheBytes/filterShareDivisor, computeShardBytes(cacheBytes)/filterShareDivisor
	for level, tables := range levels {
		for i := range tables {
			filterBytes := int64(estimateEntryCount(&tables[i])) * filterBitsPerKey / 8
			if remainingBytes -= filterBytes; remainingBytes >= 0 && filterBytes <= maxFilterBytes {
				continue
			}
			if level == LevelCount-1 {
				return level
			}
			return 0
		}
	}
	return LevelCount
}

// selectFilters sets s.filteredLevelCount for the current tables. It applies to the cursors that are opened afterwards.
func (s *Store) selectFilters() error {
	levels, err := s.database.SSTables()
	if err == nil {
		s.filteredLevelCount.Store(int32(countFilteredLevels(levels, s.cacheBytes)))
	}
	return err
}

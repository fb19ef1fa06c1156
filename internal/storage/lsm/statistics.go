package lsm

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// LevelCount is the number of levels of a Store.
const LevelCount = len(pebble.Metrics{}.Levels)

// Statistics describes a Store. Its counters start when the Store is opened.
type Statistics struct {
	// DiskBytes is the size of all files.
	DiskBytes                 uint64
	LevelBytes, LevelTables   [LevelCount]int64
	SublevelCount             int
	CacheHits, CacheMisses    int64
	IngestedBytes             uint64
	CompactedBytes, DebtBytes uint64
	CompactionTime            time.Duration
	// FilteredLevelCount is the number of levels, from the first, whose Bloom filters lookups use.
	FilteredLevelCount int
}

// GetStatistics returns the zero Statistics after Close or a fatal error.
func (s *Store) GetStatistics() Statistics {
	if s.beginOperation() != nil {
		return Statistics{}
	}
	defer s.endOperation()
	// Metrics takes the manifest's lock, which a fatal error never releases.
	var result atomic.Pointer[pebble.Metrics]
	if s.logger.runUnlessFailed(func() error { result.Store(s.database.Metrics()); return nil }) != nil {
		return Statistics{}
	}
	m := result.Load()
	statistics := Statistics{
		DiskBytes: m.DiskSpaceUsage(), SublevelCount: int(m.Levels[0].Sublevels), CacheHits: m.BlockCache.Hits, CacheMisses: m.BlockCache.Misses,
		DebtBytes: m.Compact.EstimatedDebt, CompactionTime: m.Compact.Duration, FilteredLevelCount: int(s.filteredLevelCount.Load()),
	}
	for index, level := range m.Levels {
		statistics.LevelBytes[index], statistics.LevelTables[index] = level.TablesSize, level.TablesCount
		statistics.IngestedBytes += level.TableBytesIngested
		statistics.CompactedBytes += level.TableBytesCompacted
	}
	return statistics
}

// GetDiskUsage returns Statistics.DiskBytes.
func (s *Store) GetDiskUsage() uint64 { return s.GetStatistics().DiskBytes }

// EstimateSpan returns the bytes and the number of the entries from start up to end, the superseded ones included.
func (s *Store) EstimateSpan(start, end []byte) (byteCount, entryCount int, err error) {
	if err := s.beginOperation(); err != nil {
		return 0, 0, err
	}
	defer s.endOperation()
	levels, err := s.database.SSTables(pebble.WithKeyRangeFilter(start, end), pebble.WithApproximateSpanBytes())
	for _, table := range slices.Concat(levels...) {
		byteCount += int(table.ApproximateSpanBytes)
		entryCount += int(estimateEntryCount(&table) * table.ApproximateSpanBytes / max(table.Size, 1))
	}
	return byteCount, entryCount, err
}

func estimateEntryCount(table *pebble.SSTableInfo) uint64 {
	// This is the assumed size of an entry in a table whose statistics Pebble has not loaded yet.
	const minEntryBytes = 16
	return cmp.Or(table.TableStats.NumEntries, table.Size/minEntryBytes)
}

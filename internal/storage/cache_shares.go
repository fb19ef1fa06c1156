package storage

import "github.com/cockroachdb/pebble/v2"

const (
	// The range cache gets half of Options.CacheBytes until the rows take maxSizeRatio times that on disk. It could
	// then serve few random reads, and the block cache needs the memory for filters and index blocks. So it keeps
	// only 1/smallShareDivisor, for hot ranges, until the rows shrink below minSizeRatio.
	minSizeRatio, maxSizeRatio = 3, 4
	smallShareDivisor          = 16
	// locatorShareDivisor gives the share of the locatorCache.
	locatorShareDivisor = 16
)

// cacheShares is the division of Options.CacheBytes.
type cacheShares struct {
	// blockCache has the size Options.CacheBytes, of which rangeCacheBytes is reserved.
	blockCache         *pebble.Cache
	rangeCacheBytes    int64
	releaseReservation func()
}

// balanceCaches adapts the shares to the size of the rows.
func (s *Store) balanceCaches() {
	shares, rowBytes := &s.cacheShares, int64(s.rows.GetDiskUsage())
	cacheBytes := shares.blockCache.MaxSize()
	targetBytes, smallBytes := cacheBytes/2, cacheBytes/smallShareDivisor
	if rowBytes > maxSizeRatio*cacheBytes || rowBytes > minSizeRatio*cacheBytes && shares.rangeCacheBytes == smallBytes {
		targetBytes = smallBytes
	}
	if targetBytes != shares.rangeCacheBytes {
		s.cachedRows.SetCapacity(targetBytes)
		shares.releaseReservation()
		shares.rangeCacheBytes, shares.releaseReservation = targetBytes, shares.blockCache.Reserve(int(targetBytes))
	}
}

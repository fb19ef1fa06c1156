package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
)

func TestCacheFollowsTheHomesThatInsert(t *testing.T) {
	const cacheBytes = 1 << 20
	e := NewEngine(Config{Self: 1, Topology: placement.NewUniformTopology([]string{"eu", "br"}, 1, 1), Limits: Limits{CacheBytes: cacheBytes}})
	for busyHome := range e.links {
		for range 400 {
			e.links[busyHome].summary.insertedBytes += cacheBytes / 100
			e.divideCache()
			totalBytes := 0
			for home := range e.links {
				require.GreaterOrEqual(t, e.links[home].capacityBytes, cacheBytes/evenShareDivisor/len(e.links))
				totalBytes += e.links[home].capacityBytes
			}
			require.LessOrEqual(t, totalBytes, cacheBytes+len(e.links))
		}
		if busyHome == int(e.region) {
			require.Greater(t, e.links[busyHome].capacityBytes, cacheBytes*9/10)
		} else {
			require.Greater(t, e.links[e.region].capacityBytes, cacheBytes/ownShareDivisor)
			require.Greater(t, e.links[busyHome].capacityBytes, cacheBytes*9/10-cacheBytes/ownShareDivisor)
		}
	}
}

func TestOwnHomeReservesOnlyWhatItHasInserted(t *testing.T) {
	const cacheBytes = 1 << 20
	e := NewEngine(Config{Self: 1, Topology: placement.NewUniformTopology([]string{"eu", "br"}, 1, 1), Limits: Limits{CacheBytes: cacheBytes}})
	for range 400 {
		e.links[e.region+1].summary.insertedBytes += cacheBytes / 100
		e.divideCache()
	}
	require.Greater(t, e.links[e.region+1].capacityBytes, cacheBytes*9/10)
}

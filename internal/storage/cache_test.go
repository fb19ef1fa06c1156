package storage

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/personal"
	"github.com/domicile-db/domicile/internal/row"
	"github.com/domicile-db/domicile/internal/txn"
)

func newIntegerKey(index int) txn.Key { return txn.NewKey(0, 1).AppendInt(int64(index)) }

func TestCacheDiscardsFillThatSpansReplacement(t *testing.T) {
	cache, key := newRowCache(0), newIntegerKey(1)
	_, _, generation := cache.getVersion(key)
	cache.replaceVersion(key, Version{Row: row.Row{}.AppendInt(2)})
	cache.fillVersion(key, Version{Row: row.Row{}.AppendInt(1)}, generation)
	_, isHit, generation := cache.getVersion(key)
	require.False(t, isHit)

	cache.fillVersion(key, Version{}, generation)
	version, isHit, _ := cache.getVersion(key)
	require.True(t, isHit)
	require.Zero(t, version)
}

func TestCacheZeroesReplacedValues(t *testing.T) {
	cache, key := newRowCache(0), newIntegerKey(1)
	cache.fillVersion(key, Version{Row: row.Row{}.AppendNull(), Personal: personal.Values("canary")}, 0)
	shard, _ := cache.lockShard(key)
	shard.mutex.Unlock()
	require.True(t, bytes.Contains(shard.segments[0], []byte("canary")))
	cache.replaceVersion(key, Version{})
	require.False(t, bytes.Contains(shard.segments[0], []byte("canary")))
}

// The data is several times the capacity. Key 0 is read often, so it must never be evicted.
func TestCacheStaysCorrectAndBoundedUnderEviction(t *testing.T) {
	const keyCount, segmentCount = 50_000, 4
	cache := newRowCache(cacheShardCount * segmentCount * segmentSize)
	random := rand.New(rand.NewPCG(1, 1))
	versions := make([]Version, keyCount)
	missCount := 0
	for step := range 400_000 {
		index := random.IntN(keyCount)
		if step%100 == 0 {
			index = 0
		}
		key := newIntegerKey(index)
		version, isHit, generation := cache.getVersion(key)
		if isHit {
			require.True(t, version.Position == versions[index].Position && bytes.Equal(version.Row, versions[index].Row))
		} else {
			require.True(t, index != 0 || step == 0, "the frequently read key was evicted")
			missCount++
			cache.fillVersion(key, versions[index], generation)
		}
		if random.IntN(2) == 0 {
			versions[index] = Version{Position: txn.Position{Time: txn.Time(step)}, Row: row.Row{}.AppendString(strings.Repeat("x", random.IntN(1000)))}
			cache.replaceVersion(key, versions[index])
		}
	}
	require.Greater(t, missCount, 2*keyCount)
	for i := range cache.shards {
		shard := &cache.shards[i]
		require.Less(t, len(shard.locations), keyCount/cacheShardCount/2)
		for _, segment := range shard.segments {
			require.Equal(t, segmentSize, cap(segment))
		}
	}
}

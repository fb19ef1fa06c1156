package storage

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestReadMonitorFollowsTheShareOfDiskTime(t *testing.T) {
	var monitor readMonitor
	var now time.Duration
	simulateReads := func(duration, interval time.Duration) bool {
		for end := now + 3*time.Second; now < end; now += interval {
			monitor.recordRead(4096, now, now+duration)
		}
		return monitor.isReadingDisk(now)
	}
	require.False(t, simulateReads(5*time.Microsecond, 10*time.Microsecond), "reads of the page cache")
	require.Zero(t, monitor.diskReadCount.Load())
	require.False(t, simulateReads(200*time.Millisecond, time.Second), "pauses of the process")
	require.True(t, simulateReads(200*time.Microsecond, 2*time.Millisecond), "disk reads for 10% of the time")
	require.False(t, simulateReads(200*time.Microsecond, 100*time.Millisecond), "disk reads for 0.2% of the time")
}

func TestLookupReadsFewSmallBlocksAtAnySize(t *testing.T) {
	const lookupCount, maxLookupBytes = 500, 10 << 10
	store, err := Open(Options{FS: vfs.NewMem(), Directory: testDirectory, CacheBytes: 256 << 10})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	random, rowCount := rand.New(rand.NewPCG(1, 1)), 0
	buildKey := func(id int) txn.Key { return txn.NewKey(0, 1).AppendInt(int64(id)) }
	for _, addedCount := range []int{2000, 300_000} {
		var rows []KeyVersion
		for ; len(rows) < addedCount; rowCount++ {
			rows = append(rows, KeyVersion{Key: buildKey(2 * rowCount), Version: Version{Row: row.Row{}.AppendInt(random.Int64())}})
		}
		require.NoError(t, store.WriteCheckpoint(Checkpoint{Rows: rows}))
		initialBytes := store.reads.readBytes.Load()
		for range lookupCount {
			id := random.IntN(2 * rowCount)
			version, err := store.Get(buildKey(id))
			require.NoError(t, err)
			require.Equal(t, id%2 == 0, version.Row != nil)
		}
		require.Less(t, int(store.reads.readBytes.Load()-initialBytes)/lookupCount, maxLookupBytes, "%d rows", rowCount)
	}
}

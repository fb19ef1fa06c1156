package raftlog

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The sparse log gets an entry in every segment and is never truncated. The busy one keeps its last ten
// entries, so some retained segments still hold the sparse log's superseded frames.
func TestSparseLogDoesNotRetainTheSegmentsOfABusyOne(t *testing.T) {
	const jobCount, sparseInterval, busyEntryBytes = 300, 4, 30 << 10
	fs := vfs.NewCrashableMem()
	config := newStoreConfig(fs)
	config.SegmentBytes = sparseInterval * busyEntryBytes
	store, err := Open(startTime, config)
	require.NoError(t, err)
	random, sparseCount, maxSegmentCount := rand.New(rand.NewPCG(1, 0)), 0, 0
	for i := range jobCount {
		sparse, busy := store.logs[0], store.logs[1]
		durableCount := sparseCount
		if i%sparseInterval == 0 {
			sparseCount++
			appendEntry(sparse, fmt.Sprint("sparse-", sparseCount), "")
		}
		if busy.getLastIndex() > 10 {
			busy.removePrefix(Snapshot{Index: busy.getLastIndex() - 10, Term: 1})
		}
		appendEntry(busy, strings.Repeat("x", busyEntryBytes), "")
		job := store.TakeJob(startTime)
		before := fs.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, job.Run())
		store.FinishJob(job)
		maxSegmentCount = max(maxSegmentCount, store.GetStatus().SegmentCount)
		requireSparseEntries(t, store, sparseCount)
		requireSparseEntries(t, openStore(t, before), durableCount)
		requireSparseEntries(t, openStore(t, fs.CrashClone(vfs.CrashCloneCfg{})), sparseCount)
		if random.IntN(20) == 0 {
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			config.FS = fs
			store, err = Open(startTime, config)
			require.NoError(t, err)
		}
	}
	require.Less(t, maxSegmentCount, jobCount/sparseInterval/4)
}

func requireSparseEntries(t *testing.T, store *Store, expectedCount int) {
	t.Helper()
	require.EqualValues(t, expectedCount, store.logs[0].getLastIndex())
	for index := 1; index <= expectedCount; index++ {
		entry, err := store.logs[0].readEntry(uint64(index))
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint("sparse-", index), string(splitEntry(entry).Public))
	}
}

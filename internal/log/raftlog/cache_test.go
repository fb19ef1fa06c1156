package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDefaultCacheIsLargerForABusyLog(t *testing.T) {
	for entryBytes, expectedCount := range map[int]int{100 << 10: 40, 256 << 10: recentEntryCount, 600 << 10: 27} {
		config := newStoreConfig(vfs.NewMem())
		config.CacheBytes = 0
		store, err := Open(startTime, config)
		require.NoError(t, err)
		for range 45 {
			appendEntry(store.logs[0], string(make([]byte, entryBytes)), "")
			runJob(t, store, startTime)
		}
		require.Len(t, store.logs[0].cache, expectedCount)
	}
}

package lsm

import (
	"encoding/binary"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLookupsUseOnlyFiltersThatFitTheCache(t *testing.T) {
	const entryCount = 50_000
	cache := pebble.NewCache(128 << 10)
	defer cache.Unref()
	store, err := Open(Options{FS: vfs.NewMem(), Directory: "rows", BlockCache: cache, Logger: slog.New(slog.DiscardHandler)}, 1)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	require.Equal(t, LevelCount, store.GetStatistics().FilteredLevelCount)
	// The first batch is ingested into the last level, and the second above it.
	for index, expectedCount := range []int{LevelCount - 1, 0} {
		var batch Batch
		for id := range uint32(entryCount) {
			batch.Set(binary.BigEndian.AppendUint32(nil, 2*id), []byte{byte(index)})
		}
		require.NoError(t, store.Commit(&batch))
		require.Equal(t, expectedCount, store.GetStatistics().FilteredLevelCount)
		for id, expected := range map[uint32][]byte{0: {byte(index)}, 501: nil, 502: {byte(index)}, 2 * entryCount: nil} {
			value, err := store.Get(binary.BigEndian.AppendUint32(nil, id))
			require.NoError(t, err)
			require.Equal(t, expected, value)
		}
	}
}

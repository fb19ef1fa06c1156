package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testEntryCount, testValueBytes = 200, 500

func buildBatch(prefix int) *Batch {
	var batch Batch
	for index := range testEntryCount {
		batch.Set(fmt.Appendf(nil, "%03d-%03d", prefix, index), bytes.Repeat([]byte{'x'}, testValueBytes))
	}
	return &batch
}

// openWithCompactionHook returns a store whose compactions call hook before they create a table.
func openWithCompactionHook(t *testing.T, hook func() error) *Store {
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") && !strings.Contains(operation.Path, "staging") {
			return hook()
		}
		return nil
	}))
	store, err := Open(Options{FS: fs, Directory: "rows", Logger: slog.New(slog.DiscardHandler)}, 1)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func commitOverlappingBatches(store *Store) (err error) {
	for i := 0; i < 3*maxSublevelCount && err == nil; i++ {
		err = store.Commit(buildBatch(0))
	}
	return err
}

func TestCommitWaitsForStalledCompactions(t *testing.T) {
	resumed, result := make(chan error), make(chan error, 1)
	store := openWithCompactionHook(t, func() error { return <-resumed })
	for store.database.Metrics().Levels[0].Sublevels < maxSublevelCount {
		require.NoError(t, store.Commit(buildBatch(0)))
	}
	go func() { result <- commitOverlappingBatches(store) }()
	assert.Never(t, func() bool { return store.database.Metrics().Levels[0].Sublevels > maxSublevelCount }, 500*time.Millisecond, 10*time.Millisecond)
	close(resumed)
	require.NoError(t, <-result)
}

func TestCommitDoesNotWaitForAFailedCompaction(t *testing.T) {
	store := openWithCompactionHook(t, func() error { return syscall.ENOSPC })
	require.NoError(t, commitOverlappingBatches(store))
}

// No compaction rewrites such batches, which a snapshot transfer produces.
func TestBatchesWithoutOverlapAreCompressed(t *testing.T) {
	const batchCount = 60
	for _, disableCompression := range []bool{false, true} {
		store, err := Open(Options{FS: vfs.NewMem(), Directory: "rows", Logger: slog.New(slog.DiscardHandler), DisableCompression: disableCompression}, 1)
		require.NoError(t, err)
		for prefix := range batchCount {
			err = errors.Join(err, store.Commit(buildBatch(prefix)))
		}
		storedBytes := store.database.Metrics().Total().TablesSize
		require.NoError(t, errors.Join(err, store.Close()))
		require.Equal(t, disableCompression, storedBytes > batchCount*testEntryCount*testValueBytes/2, "the tables have %d bytes", storedBytes)
	}
}

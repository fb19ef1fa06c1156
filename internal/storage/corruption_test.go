package storage

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// corruptFiles damages the files of a subdirectory that have suffix and at least minBytes.
func corruptFiles(t *testing.T, fs vfs.FS, subdirectory, suffix string, minBytes int64) {
	names, err := fs.List(fs.PathJoin(testDirectory, subdirectory))
	require.NoError(t, err)
	for _, name := range names {
		path := fs.PathJoin(testDirectory, subdirectory, name)
		info, err := fs.Stat(path)
		require.NoError(t, err)
		if strings.HasSuffix(name, suffix) && info.Size() >= minBytes {
			require.NoError(t, invertMiddleBytes(fs, path))
		}
	}
}

// Only a compaction reads the corrupt blocks. ErrCorrupt from a checkpoint makes the node take a snapshot.
func TestCorruptionFoundByACompactionFailsTheNextCheckpoint(t *testing.T) {
	buildCheckpoint := func(keyStep int64) (checkpoint Checkpoint) {
		for id := int64(0); id <= 1000; id += keyStep {
			version := Version{Row: row.Row{}.AppendString(strings.Repeat("x", 100))}
			checkpoint.Rows = append(checkpoint.Rows, KeyVersion{Key: txn.NewKey(0, 1).AppendInt(id), Version: version})
		}
		return checkpoint
	}
	fs := vfs.NewMem()
	store, err := OpenReplaceable(Options{FS: fs, Directory: testDirectory, DisableCompression: true})
	require.NoError(t, err)
	require.NoError(t, store.WriteCheckpoint(buildCheckpoint(1)))
	require.NoError(t, store.Close())
	corruptFiles(t, fs, RowsDirectory, ".sst", 64<<10)

	store = openReplaceable(t, fs)
	require.NoError(t, store.WriteCheckpoint(buildCheckpoint(1000)))
	for range 40 {
		_ = store.WriteCheckpoint(buildCheckpoint(1000))
	}
	require.Eventually(t, func() bool { return errors.Is(store.WriteCheckpoint(Checkpoint{}), ErrCorrupt) }, 20*time.Second, 100*time.Millisecond)
	require.NoError(t, store.Reset())
	require.NoError(t, store.WriteCheckpoint(buildCheckpoint(1)))
}

func TestCorruptionFoundByAWatcherFailsTheNextCheckpoint(t *testing.T) {
	fs, _ := createCheckpoint(t)
	corruptFiles(t, fs, personalDirectory, ".values", 0)
	store := openReplaceable(t, fs)
	watcher, err := store.Watch(WatchOptions{})
	require.NoError(t, err)
	defer watcher.Close()
	require.True(t, slices.ContainsFunc(listTestKeys(), func(key txn.Key) bool {
		_, err := watcher.Get(key)
		return err != nil
	}))
	require.ErrorIs(t, store.WriteCheckpoint(Checkpoint{}), ErrCorrupt)
}

func TestVerificationFindsDamageUnderCachedBlocks(t *testing.T) {
	for subdirectory, suffix := range map[string]string{RowsDirectory: ".sst", personalDirectory: ".values"} {
		fs, _ := createCheckpoint(t)
		store, err := OpenReplaceable(Options{FS: fs, Directory: testDirectory})
		require.NoError(t, err)
		require.NoError(t, store.VerifyFiles(t.Context()))
		store.ReportDamage()
		names, err := fs.List(fs.PathJoin(testDirectory, subdirectory))
		require.NoError(t, err)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) }) {
			file, err := fs.OpenReadWrite(fs.PathJoin(testDirectory, subdirectory, name), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 0)
			require.NoError(t, errors.Join(err, file.Close()))
		}

		if subdirectory == RowsDirectory {
			span := txn.Span{Start: txn.NewKey(0, 0), End: txn.NewKey(txn.Global, 0)}
			require.NoError(t, store.Scan(span, false, true, func(KeyVersion) bool { return true }), "the caches hide the damage")
		}
		require.True(t, isCorruption(store.VerifyFiles(t.Context())), subdirectory)
		require.False(t, store.IsCorrupt(), subdirectory)
		store.ReportDamage()
		require.ErrorIs(t, store.WriteCheckpoint(Checkpoint{}), ErrCorrupt, subdirectory)

		require.NoError(t, store.Reset())
		store.ReportDamage()
		require.False(t, store.IsCorrupt(), subdirectory)
		require.NoError(t, errors.Join(store.VerifyFiles(t.Context()), store.Close()))
	}
}

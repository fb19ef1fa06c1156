package lsm

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestDiskUsageDoesNotWaitForAFailedManifest(t *testing.T) {
	var isFull atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST") {
			return syscall.ENOSPC
		}
		return nil
	}))
	store, err := Open(Options{FS: fs, Directory: "rows", Logger: slog.New(slog.DiscardHandler)}, 1)
	require.NoError(t, err)
	require.Positive(t, store.GetDiskUsage())
	isFull.Store(true)
	var batch Batch
	batch.Set([]byte("key"), []byte("value"))
	require.ErrorIs(t, store.Commit(&batch), syscall.ENOSPC)
	require.Zero(t, store.GetDiskUsage())
	require.ErrorIs(t, store.Close(), syscall.ENOSPC)
}

func TestBackgroundIOErrorFailsTheNextCommit(t *testing.T) {
	store, err := Open(Options{FS: vfs.NewMem(), Directory: "rows", Logger: slog.New(slog.DiscardHandler)}, 1)
	require.NoError(t, err)
	store.logger.recordError(syscall.EIO)
	var batch Batch
	batch.Set([]byte("key"), []byte("value"))
	require.ErrorIs(t, store.Commit(&batch), syscall.EIO)
	require.NoError(t, store.Close())
}

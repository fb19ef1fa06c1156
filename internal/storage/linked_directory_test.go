package storage

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestResetEmptiesALinkedDirectory(t *testing.T) {
	directory, otherDisk := t.TempDir(), t.TempDir()
	require.NoError(t, os.Symlink(otherDisk, filepath.Join(directory, personalDirectory)))
	store, err := OpenReplaceable(Options{FS: vfs.Default, Directory: directory, CacheBytes: 1 << 20})
	require.NoError(t, err)
	checkpoint, _ := model{}.generateCheckpoint(rand.New(rand.NewPCG(1, 1)))
	require.NoError(t, store.WriteCheckpoint(checkpoint))
	require.NoError(t, store.Reset())
	require.NoError(t, store.Close())
	entries, err := os.ReadDir(otherDisk)
	require.NoError(t, err)
	require.Empty(t, entries)
}

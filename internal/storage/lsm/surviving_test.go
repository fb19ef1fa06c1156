package lsm

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyTheKeysOfDamagedBlocksAreLost(t *testing.T) {
	// A block of 4 KiB holds fewer than maxBlockKeyCount of these entries.
	const keyCount, damageCount, maxBlockKeyCount = 20_000, 5, 40
	directory := t.TempDir()
	store, err := Open(Options{FS: vfs.Default, Directory: directory, Logger: slog.New(slog.DiscardHandler), DisableCompression: true}, 1)
	require.NoError(t, err)
	var batch Batch
	formatValue := func(index int) []byte { return fmt.Appendf(nil, "value-%-100d", index) }
	for index := range keyCount {
		batch.Set(fmt.Appendf(nil, "key-%05d", index), formatValue(index))
	}
	require.NoError(t, store.Commit(&batch))
	require.NoError(t, store.Close())

	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(t, err)
	damagedIndexes, survivorCount := rand.New(rand.NewPCG(1, 0)).Perm(keyCount)[:damageCount], 0
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, index := range damagedIndexes {
			content = bytes.ReplaceAll(content, formatValue(index), formatValue(-1))
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.NoError(t, ScanSurvivingTable(vfs.Default, path, func(key, value []byte) {
			var index int
			if _, err := fmt.Sscanf(string(key), "key-%d", &index); err == nil {
				require.Equal(t, formatValue(index), value)
				survivorCount++
			}
		}))
	}
	require.Greater(t, survivorCount, keyCount-damageCount*maxBlockKeyCount)

	store, err = OpenSurviving(vfs.Default, directory, 1)
	require.NoError(t, err)
	defer store.Close() //nolint:errcheck // it may report the damage
	damaged, lostCount := store.FindDamagedRanges(Range{[]byte("a"), []byte("z")}), 0
	for index := range keyCount {
		key := fmt.Appendf(nil, "key-%05d", index)
		if slices.ContainsFunc(damaged, func(r Range) bool { return bytes.Compare(r.Start, key) <= 0 && bytes.Compare(key, r.End) < 0 }) {
			lostCount++
		} else {
			require.NotContains(t, damagedIndexes, index)
			require.NoError(t, store.Scan(key, append(key, 0), false, func(_, _ []byte) (bool, error) { return true, nil }))
		}
	}
	require.Less(t, lostCount, damageCount*maxBlockKeyCount)
}

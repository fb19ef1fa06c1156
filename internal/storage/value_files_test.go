package storage

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestPersonalStateAloneIsNoSalvageableValue(t *testing.T) {
	requireValueFiles := func(store *ReplaceableStore, expected bool) {
		t.Helper()
		hasValues, err := store.HasValueFiles()
		require.NoError(t, err)
		require.Equal(t, expected, hasValues)
	}
	store := openReplaceable(t, vfs.NewMem())
	require.NoError(t, store.WriteCheckpoint(Checkpoint{State: []byte("state"), PersonalState: []byte{0}}))
	requireValueFiles(store, false)
	checkpoint, _ := model{}.generateCheckpoint(rand.New(rand.NewPCG(1, 1)))
	require.NoError(t, store.WriteCheckpoint(checkpoint))
	requireValueFiles(store, true)

	fs, _ := createCheckpoint(t)
	store = openReplaceable(t, fs)
	requireValueFiles(store, true)
	_, err := store.ResetKeepingValues()
	require.NoError(t, err)
	requireValueFiles(store, true)
}

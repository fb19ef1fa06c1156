package lsm

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRecordsOfAnySizeReplaceThoseOfVersion1(t *testing.T) {
	options := Options{FS: vfs.NewMem(), Directory: "rows", Logger: slog.New(slog.DiscardHandler)}
	store, err := Open(options, 1)
	require.NoError(t, err)
	expected, random := bytes.Repeat([]byte{1}, 3*maxPartBytes), rand.NewChaCha8([32]byte{1})
	var whole Batch
	whole.records = []write{whole.appendData([]byte("\xffstate"), expected)}
	require.NoError(t, errors.Join(store.Commit(&whole), store.Close()))

	store, err = Open(options, 2)
	require.NoError(t, err)
	for _, length := range []int{5*maxPartBytes + 1, 2 * maxPartBytes, maxPartBytes, 4 * maxPartBytes, 0, maxPartBytes, 1, 1} {
		actual, err := store.GetRecord("state")
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "read %d bytes, expected %d", len(actual), len(expected))
		expected = make([]byte, length)
		_, _ = random.Read(expected)
		var batch Batch
		batch.SetRecord("state", expected)
		require.NoError(t, store.Commit(&batch))
	}
	require.NoError(t, store.Close())
	_, err = Open(options, 1)
	require.ErrorIs(t, err, ErrFormatVersion)
}

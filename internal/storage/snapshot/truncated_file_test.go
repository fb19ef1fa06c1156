package snapshot_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/snapshot"
)

// truncateValueFile removes pattern, and all later bytes, from the file of /data/personal that has it.
func truncateValueFile(t *testing.T, fileSystem vfs.FS, pattern []byte) {
	names, err := fileSystem.List("/data/personal")
	require.NoError(t, err)
	for _, name := range names {
		file, err := fileSystem.Open("/data/personal/" + name)
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		if prefix, _, isFound := bytes.Cut(data, pattern); isFound {
			file, err = fileSystem.Create("/data/personal/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(prefix)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
}

func TestTruncatedValueFileIsRepairedAndSuppliesItsOtherValues(t *testing.T) {
	h, rows, fileSystems := newReplicatedHarness(t)
	// Only node 1 has row 60, and only the others have row 180.
	for _, id := range []txn.NodeID{2, 3} {
		damageFile(t, fileSystems[id], "/data/personal", ".values", rows[60].Personal)
		_, err := h.stores[id].Get(rows[60].Key)
		require.ErrorIs(t, err, storage.ErrCorrupt)
	}
	require.NoError(t, h.stores[1].Close())
	truncateValueFile(t, fileSystems[1], rows[180].Personal)
	store, err := storage.OpenReplaceable(storage.Options{FS: fileSystems[1], Directory: "/data", CacheBytes: 1, DisableCompression: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	require.True(t, store.IsCorrupt())
	h.stores[1] = store
	h.restart(1)

	h.runNodes()
	for id := range h.stores {
		require.Equal(t, snapshot.Source, h.roles[id])
		require.Equal(t, rows, h.listRows(id))
	}
}

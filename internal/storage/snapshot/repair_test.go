package snapshot_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/snapshot"
)

// newReplicatedHarness gives all three nodes the same checkpoint, and returns its rows and their file systems.
func newReplicatedHarness(t *testing.T) (*harness, []storage.KeyVersion, map[txn.NodeID]vfs.FS) {
	h, fileSystems := newHarness(t, 0), map[txn.NodeID]vfs.FS{}
	h.writeCheckpoint(300)
	rows := h.listRows(2)
	for id := range h.stores {
		fileSystems[id] = vfs.NewMem()
		store, err := storage.OpenReplaceable(storage.Options{FS: fileSystems[id], Directory: "/data", CacheBytes: 1, DisableCompression: true})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		require.NoError(t, store.WriteCheckpoint(storage.Checkpoint{Rows: rows, State: []byte("state")}))
		h.stores[id], h.roles[id] = store, snapshot.Source
		h.restart(id)
	}
	return h, rows, fileSystems
}

// damageFile inverts the first byte of pattern in the files of directory that end in suffix.
func damageFile(t *testing.T, fileSystem vfs.FS, directory, suffix string, pattern []byte) {
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	damagedCount := 0
	for _, name := range names {
		file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		data, _ := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
		if offset := bytes.Index(data, pattern); offset >= 0 && strings.HasSuffix(name, suffix) {
			_, err = file.WriteAt([]byte{^data[offset]}, int64(offset))
			damagedCount++
		}
		require.NoError(t, errors.Join(err, file.Close()))
	}
	require.Positive(t, damagedCount)
}

// runNodes changes the roles as the executors would.
func (h *harness) runNodes() {
	for range 3000 {
		h.now = h.now.Add(5 * time.Millisecond)
		for id := txn.NodeID(1); id <= 3; id++ {
			if state, _, _ := h.stores[id].LoadState(); string(state) == storage.IncompleteState {
				h.roles[id] = snapshot.Receiver
			}
			h.endpoints[id].Tick(h.now, h.roles[id])
		}
		if len(h.inFlight) == 0 {
			continue
		}
		m := h.inFlight[0]
		h.inFlight = h.inFlight[1:]
		isInstalled, err := h.endpoints[m.To].Step(h.now, h.roles[m.To], m)
		if isInstalled {
			h.roles[m.To] = snapshot.Source
		} else if err != nil {
			require.ErrorIs(h, err, storage.ErrCorrupt)
		}
	}
}

func TestValuesThatAreDamagedInDifferentZonesAreAllRepaired(t *testing.T) {
	h, rows, fileSystems := newReplicatedHarness(t)
	// Only node 3 has row 150 intact.
	for id, indexes := range map[txn.NodeID][]int{1: {150, 180}, 2: {60, 150}, 3: {120}} {
		for _, index := range indexes {
			damageFile(t, fileSystems[id], "/data/personal", ".values", rows[index].Personal)
		}
	}
	for id, index := range map[txn.NodeID]int{1: 180, 3: 120} {
		_, err := h.stores[id].Get(rows[index].Key)
		require.ErrorIs(t, err, storage.ErrCorrupt)
	}
	h.runNodes()
	for id := range h.stores {
		require.Equal(t, snapshot.Source, h.roles[id])
		require.Equal(t, rows, h.listRows(id))
	}
}

func TestCorruptReceiverKeepsItsRowsIfEverySourceIsCorrupt(t *testing.T) {
	h, rows, fileSystems := newReplicatedHarness(t)
	last := rows[len(rows)-1]
	for id := range h.stores {
		damageFile(t, fileSystems[id], "/data/rows", ".sst", last.Row)
	}
	_, err := h.stores[receiver].Get(last.Key)
	require.ErrorIs(t, err, storage.ErrCorrupt)
	h.runNodes()
	for id := range h.stores {
		require.Equal(t, snapshot.Receiver, h.roles[id])
		// This requires that the file still has the value.
		damageFile(t, fileSystems[id], "/data/personal", ".values", last.Personal)
	}
}

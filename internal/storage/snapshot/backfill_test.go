package snapshot_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/snapshot"
)

// newRowWithoutValue alternates between the three forms of a missing value.
func newRowWithoutValue(id int64) storage.KeyVersion {
	stored := newRowWithValue(id, uint32(id), []string{txn.LostValue, "", ""}[id/3%3])
	if id/3%3 == 2 {
		stored.Personal = nil
	}
	return stored
}

// runBackfill checkpoints the supplied values as the executors would.
func (h *harness) runBackfill() {
	for range 10_000 {
		h.advance()
		for id := txn.NodeID(1); id <= 3; id++ {
			for _, supplied := range h.supplied[id] {
				stored, err := h.stores[id].Get(supplied.Key)
				require.NoError(h, err)
				supplied.Row = stored.Row
				require.NoError(h, h.endpoints[id].WriteCheckpoint(storage.Checkpoint{Rows: []storage.KeyVersion{supplied}}))
			}
			if h.supplied[id] = nil; h.roles[id] == snapshot.Source {
				require.NoError(h, h.endpoints[id].TickBackfill(h.now))
			}
		}
	}
}

// Each of rows 1 to 30 has its value on one node. No node has that of row 0.
func TestBackfillCopiesEachValueFromTheZoneThatHasIt(t *testing.T) {
	h, expected := newHarness(t, 0), []storage.KeyVersion{newRowWithoutValue(0)}
	for id := int64(1); id <= 30; id++ {
		expected = append(expected, newRowWithValue(id, uint32(id), fmt.Sprint(canary, strings.Repeat("x", 20*int(id)))))
	}
	for node := range h.stores {
		rows := slices.Clone(expected)
		for id := range rows {
			if txn.NodeID(id%3+1) != node {
				rows[id] = newRowWithoutValue(int64(id))
			}
		}
		require.NoError(t, h.endpoints[node].WriteCheckpoint(storage.Checkpoint{Rows: rows}))
	}
	require.NoError(t, h.stores[2].Reopen())
	h.restart(2)

	h.roles[receiver] = snapshot.Idle
	h.runBackfill()
	require.Equal(t, expected, h.listRows(2))
	require.False(t, h.endpoints[2].HasAllValues(), "node 1 has not confirmed that it lacks the value of row 0")

	h.roles[receiver] = snapshot.Source
	h.runBackfill()
	for node, store := range h.stores {
		require.Equal(t, expected, h.listRows(node)[:len(expected)])
		require.NoError(t, h.endpoints[node].WriteCheckpoint(storage.Checkpoint{}))
		require.NoError(t, store.Reopen())
		h.restart(node)
		require.True(t, h.endpoints[node].HasAllValues())
	}
}

func TestBackfillSkipsDiscardedValues(t *testing.T) {
	h, stored := newHarness(t, 0), newRowWithValue(1, 1, canary)
	discarded := newRowWithValue(1, 1, txn.DiscardedValue)
	h.roles[receiver] = snapshot.Source
	for node, written := range map[txn.NodeID]storage.KeyVersion{1: stored, 2: discarded, 3: stored} {
		require.NoError(t, h.endpoints[node].WriteCheckpoint(storage.Checkpoint{Rows: []storage.KeyVersion{written}}))
	}
	require.True(t, h.endpoints[2].HasAllValues())
	h.runBackfill()
	require.Equal(t, discarded, h.listRows(2)[0])
}

// The sources' checkpoints are those of a release that recorded nothing about missing values.
func TestReceiverKeepsTheValuesThatAnEarlierReleaseLostInItsSource(t *testing.T) {
	h, expected := newHarness(t, 0), []storage.KeyVersion{newRowWithValue(3, 3, canary), newRowWithValue(6, 6, canary)}
	require.NoError(t, h.endpoints[receiver].WriteCheckpoint(storage.Checkpoint{Rows: expected, State: []byte("old")}))
	for _, source := range []txn.NodeID{2, 3} {
		require.NoError(t, h.stores[source].WriteCheckpoint(storage.Checkpoint{Rows: []storage.KeyVersion{newRowWithoutValue(3), newRowWithoutValue(6)}, State: []byte("state")}))
		h.restart(source)
	}
	for step := 0; !h.advance(); step++ {
		require.Less(t, step, 10_000, "the transfer does not finish")
	}
	require.Equal(t, expected, h.listRows(receiver))
}

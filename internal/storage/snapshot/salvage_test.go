package snapshot_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

func newRowWithValue(id int64, slot uint32, value string) storage.KeyVersion {
	reference := txn.Reference{Slot: slot}
	stored := storage.KeyVersion{Key: txn.NewKey(0, 1).AppendInt(id), Version: storage.Version{Row: row.Row{}.AppendReference(reference)}}
	stored.Personal = stored.Personal.Append(reference, []byte(value))
	return stored
}

// Row 1 has copied the value of row 2 after the receiver's checkpoint. No node has that of row 4.
func TestReceiverKeepsTheValuesThatItsSourceHasLost(t *testing.T) {
	h := newHarness(t, 0)
	require.NoError(t, h.endpoints[receiver].WriteCheckpoint(storage.Checkpoint{Rows: []storage.KeyVersion{newRowWithValue(2, 2, canary)}, State: []byte("old")}))
	rows := []storage.KeyVersion{newRowWithValue(1, 2, txn.LostValue), newRowWithValue(2, 2, txn.LostValue), newRowWithValue(3, 3, "kept"), newRowWithValue(4, 4, txn.LostValue)}
	for _, source := range []txn.NodeID{2, 3} {
		require.NoError(t, h.endpoints[source].WriteCheckpoint(storage.Checkpoint{Rows: rows}))
		h.writeCheckpoint(0)
		require.NoError(t, h.stores[source].Reopen())
	}
	for step := 0; !h.advance(); step++ {
		require.Less(t, step, 10_000, "the transfer does not finish")
	}
	require.Equal(t, []storage.KeyVersion{newRowWithValue(1, 2, canary), newRowWithValue(2, 2, canary), rows[2], rows[3]}, h.listRows(receiver))
	state, personalState := h.loadReceiverState()
	require.Equal(t, canary+state, personalState)
}

package valuesearch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func TestDiscardedValueIsNotRecovered(t *testing.T) {
	recovery, found := Recovery{Reference: txn.Reference{Slot: 1}}, shard.KeyVersion{}
	found.Row, found.Personal = row.Row{}.AppendReference(recovery.Reference), found.Personal.Append(recovery.Reference, []byte(txn.DiscardedValue))
	recovery.applyPage(&shard.ReadResult{Rows: []shard.KeyVersion{found}})
	require.Equal(t, ValueLost, recovery.Status)
	require.Equal(t, txn.LostValue, string(recovery.Data))
}

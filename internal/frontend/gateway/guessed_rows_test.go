package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func TestUntrackedScanMustMeetTheGuessedRow(t *testing.T) {
	key, oldRow, newRow := txn.NewKey(0, 1).AppendInt(1), row.Row(nil).AppendInt(1), row.Row(nil).AppendInt(2)
	var guesses guessedRows
	found := shard.KeyVersion{Key: key}
	found.Row = newRow
	guesses.add(&shard.ReadRequest{Span: txn.Span{Start: key}}, found)
	scanRows := func(rows ...workspace.Write) error {
		return guesses.scanFromGuessedRow(workspace.SortedRows(rows).Scan, txn.NewPrefixSpan(key), kv.Untracked, func(txn.Key, row.Row) (bool, error) { return true, nil })
	}
	require.NoError(t, scanRows(workspace.Write{Key: key, Row: newRow}))
	require.ErrorIs(t, scanRows(workspace.Write{Key: key, Row: oldRow}), kv.ErrStaleGuess)
	require.ErrorIs(t, scanRows(), kv.ErrStaleGuess)
}

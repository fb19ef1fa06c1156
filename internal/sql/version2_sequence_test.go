package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

func TestVersion2KeepsTheRowsOfASequence(t *testing.T) {
	d := newTestDatabaseAt(t, 4)
	x := d.gateway.acquireExecution(d.loadCatalog(), d.store, eval.Reconnaissance)
	x.IsBeforeVersion3, x.IsBeforeVersion4 = true, true
	for _, base := range []int64{50, 70} {
		_, err := setCounter(&x.Context, NewCounterReset(1, base, true).Arguments)
		require.NoError(t, err)
		for range 2 {
			_, err = reserveValues(&x.Context, newIntegerCall("SELECT domicile.reserve_values($1, $2)", 1, 3).Arguments)
			require.NoError(t, err)
		}
	}
	for home, expected := range map[txn.Home]row.Row{
		0:          row.Row{}.AppendInt(2).AppendInt(6),
		txn.Global: row.Row{}.AppendInt(2).AppendInt(70).AppendInt(1).AppendInt(0),
	} {
		stored, err := d.store.Get(BuildCounterKey(home, 1), 0)
		require.NoError(t, err)
		require.Equal(t, expected, stored)
	}
}

func TestSequenceOfVersion2KeepsItsRangesUntilARestart(t *testing.T) {
	d := newTestDatabaseAt(t, 4)
	d.replayAsVersion2("CREATE SEQUENCE invoices START 1000")
	d.mustExecute("ALTER SEQUENCE invoices START 900")
	require.False(t, d.loadCatalog().FindSequence("public", "invoices").HomeOwnsEarlierValues)
	d.mustExecute("ALTER SEQUENCE invoices RESTART")
	require.True(t, d.loadCatalog().FindSequence("public", "invoices").HomeOwnsEarlierValues)
}

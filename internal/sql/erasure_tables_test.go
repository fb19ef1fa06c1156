package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func TestErasureDetectsASwapInASummaryWithoutIdentities(t *testing.T) {
	d := newTestDatabase(t)
	const columns = " (id int PRIMARY KEY, name personal.text)"
	for _, text := range []string{
		"CREATE TABLE stores" + columns, "CREATE TABLE drivers" + columns, "CREATE TABLE riders" + columns,
		"ALTER TABLE riders RENAME TO riders_old", "CREATE TABLE riders" + columns,
	} {
		require.NotContains(t, d.replayAsVersion2(text), "ERROR", text)
	}
	registration := row.Row{}.AppendString("first")
	for range catalog.BackupSummaryField - 1 {
		registration = registration.AppendInt(0)
	}
	registration = registration.AppendString("stores").AppendString("drivers").AppendString("riders")
	require.NoError(t, d.store.Put(txn.NewKey(txn.Global, catalog.BackupRelation).AppendString("first"), registration))
	require.Contains(t, d.executeScript("CALL domicile.erase('riders', 'eu', 1)"), "ERROR 55000")
	d.mustExecute("CALL domicile.erase('drivers', 'eu', 1)")
}

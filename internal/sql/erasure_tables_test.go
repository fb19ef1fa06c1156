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
	require.Contains(t, d.replayErasureAsVersion3("CALL domicile.erase('riders', 'eu', 1)"), "ERROR 55000")
	d.mustReplayAsVersion3("CALL domicile.erase('drivers', 'eu', 1)")
}

// registerBackup lists a backup of the present catalog.
func (d *testDatabase) registerBackup(name, id string) { d.registerBackupInState(name, id, 0) }

func (d *testDatabase) registerBackupInState(name, id string, state int64) {
	registration := row.Row{}.AppendString(name).AppendString(id).AppendInt(0).AppendInt(0).AppendInt(state)
	stored := catalog.AppendBackupSummary(registration, testNow, d.loadCatalog().ListBackupTables())
	require.NoError(d.t, d.store.Put(txn.NewKey(txn.Global, catalog.BackupRelation).AppendString(name), stored))
}

func TestErasureDetectsASwapThatVersion2HasRun(t *testing.T) {
	const columns = " (id int PRIMARY KEY, name personal.text)"
	statements := []string{
		"CREATE TABLE stores" + columns, "CREATE TABLE riders" + columns, "ALTER TABLE riders RENAME TO old", "CREATE TABLE riders" + columns,
		"DROP TABLE old", "ALTER TABLE riders RENAME TO users",
	}
	for _, backupIndex := range []int{1, 3} {
		d := newTestDatabase(t)
		var backedUp *catalog.Catalog
		for index, text := range statements {
			if require.NotContains(t, d.replayAsVersion2(text), "ERROR", text); index == backupIndex {
				d.registerBackup("first", "id")
				backedUp = d.loadCatalog()
			}
		}
		require.Contains(t, d.replayErasureAsVersion3("CALL domicile.erase('users', 'eu', 1)"), "ERROR 55000")
		d.mustReplayAsVersion3("CALL domicile.erase_reused_key('users', 'eu', 1, 'both')")
		require.Len(t, d.listErasedBackupTables(backedUp), len(backedUp.ListTables())-1)
		require.NotContains(t, d.listErasedBackupTables(backedUp), "stores")
		d.mustReplayAsVersion3("CALL domicile.erase('stores', 'eu', 1)")
	}
}

func TestRenameInTheTransactionOfADropCausesNoAmbiguity(t *testing.T) {
	const createRiders = "CREATE TABLE riders (id int PRIMARY KEY, name personal.text)"
	d := newTestDatabase(t)
	d.mustExecute(createRiders)
	d.registerBackup("first", "id")
	backedUp := d.loadCatalog()
	d.mustExecute("ALTER TABLE riders RENAME TO old; " + createRiders + "; DROP TABLE old")
	d.mustReplayAsVersion3("CALL domicile.erase('riders', 'eu', 1)")
	require.Equal(t, []string{"riders"}, d.listErasedBackupTables(backedUp))
}

func TestErasureDetectsACopyOfVersion2AfterASecondCopy(t *testing.T) {
	d := newTestDatabase(t)
	d.replayAsVersion2("CREATE TABLE riders (id int PRIMARY KEY, name personal.text)")
	d.registerBackup("first", "id")
	d.replayAsVersion2("CREATE TABLE users (id int PRIMARY KEY REFERENCES riders, name personal.text)")
	d.replayAsVersion2("DROP TABLE riders CASCADE")
	d.mustExecute("CREATE TABLE members (id int PRIMARY KEY REFERENCES users, name personal.text)")
	d.mustExecute("DROP TABLE users CASCADE")
	require.Contains(t, d.replayErasureAsVersion3("CALL domicile.erase('members', 'eu', 1)"), "ERROR 55000")

	// No answer can reach the table while the summary has only its name.
	registration := row.Row{}.AppendString("first").AppendString("id").AppendInt(0).AppendInt(0).AppendInt(0).AppendString("riders")
	require.NoError(t, d.store.Put(txn.NewKey(txn.Global, catalog.BackupRelation).AppendString("first"), registration))
	require.Contains(t, d.replayErasureAsVersion3("CALL domicile.erase_reused_key('members', 'eu', 1, 'both')"), "ERROR 55000")
}

func (d *testDatabase) replayErasureAsVersion3(text string) string {
	return d.replayConverted(d.gateway.version3, func(program []byte) []byte { return append([]byte{3}, program[1:]...) }, text)
}

func (d *testDatabase) mustReplayAsVersion3(text string) {
	require.NotContains(d.t, d.replayErasureAsVersion3(text), "ERROR", text)
}

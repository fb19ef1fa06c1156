package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/erasure/legacy"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

func TestSubjectIDSelectsTheKeyThatEqualsIt(t *testing.T) {
	for _, testCase := range []struct{ keyType, key, id, expectedCode string }{
		{"text", "'r-42'", "'r-42'::char(12)", ""},
		{"varchar(8)", "'r-42'", "'r-42'::char(12)", ""},
		{"char(8)", "'r-42'", "'r-42'", ""},
		{"float8", "0.1::real", "0.1::real", ""},
		{"int", "1", "1.0", ""},
		{"int", "1", "'1'", ""},
		{"date", "'2026-01-01'", "'2026-01-01'::timestamp", ""},
		{"date", "'2026-01-01'", "'2026-01-01 12:00'::timestamp", "22P02"},
		{"int", "2", "1.5", "22P02"},
		{"int", "1", "4294967297", "22003"},
		{"text", "'007'", "007", "42804"},
		{"text", "'a'", `'"a"'::jsonb`, "42804"},
	} {
		d := newTestDatabase(t)
		d.mustExecute(fmt.Sprintf("CREATE TABLE riders (id %s PRIMARY KEY, name personal.text)", testCase.keyType))
		d.mustExecute(fmt.Sprintf("INSERT INTO riders VALUES (%s, 'canary-name')", testCase.key))
		outcome := d.executeScript(fmt.Sprintf("CALL domicile.erase('riders', 'eu', %s)", testCase.id))
		if testCase.expectedCode == "" {
			assert.Contains(t, d.mustExecute("SELECT name FROM riders"), "> NULL", "%v: %s", testCase, outcome)
		} else {
			assert.Contains(t, outcome, "ERROR "+testCase.expectedCode, testCase)
		}
	}
}

func TestVersion2ConvertsTheSubjectIDThroughText(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE riders (id text PRIMARY KEY, name personal.text)")
	d.mustExecute("INSERT INTO riders VALUES ('7', 'canary-first'), ('a', 'canary-second')")
	require.Equal(t, "CALL", d.replayAsVersion2("CALL domicile.erase('riders', 'eu', 007)"))
	require.Equal(t, "CALL", d.replayAsVersion2("CALL domicile.erase('riders', 'eu', 'a'::char(3))"))
	require.Contains(t, d.mustExecute("SELECT name FROM riders ORDER BY id"), "> NULL\n> canary-second")
}

func TestKeyNamesOfVersion1BlockErasureUntilDeclared(t *testing.T) {
	d := newTestDatabase(t)
	for _, text := range []string{
		"CREATE TABLE stores (id int PRIMARY KEY, address personal.text)",
		"CREATE TABLE users (id int PRIMARY KEY, name personal.text)",
		`CREATE TABLE managers (id int PRIMARY KEY CONSTRAINT store_not_data_subject REFERENCES stores,
			user_id int CONSTRAINT user_data_subject REFERENCES users, phone personal.text)`,
	} {
		require.NotContains(t, d.replayAsVersion1(text), "ERROR", text)
	}
	d.mustExecute("INSERT INTO stores VALUES (1), (2); INSERT INTO users VALUES (7), (8); INSERT INTO managers VALUES (1, 7, 'canary-a'), (2, 8, 'canary-b')")
	const erasures = "CALL domicile.erase('users', 'eu', 7); CALL domicile.erase('stores', 'eu', 2)"
	const declaration = "ALTER TABLE managers RENAME CONSTRAINT user_data_subject TO user_data_subject"
	require.Contains(t, d.executeScript("CALL domicile.erase('users', 'eu', 7)"), "ERROR 55000")
	require.Contains(t, d.executeScript("CALL domicile.erase('stores', 'eu', 2)"), "ERROR 55000")
	require.Equal(t, "CALL", d.replayAsVersion2("CALL domicile.erase('users', 'eu', 7)"))
	require.Contains(t, d.replayAsVersion2(declaration), "ERROR 42710")
	require.Empty(t, d.loadCatalog().ListBackupLinks(d.loadCatalog().FindTable("", "managers")))

	run := d.startTransaction(declaration, Reconnaissance)
	require.NoError(t, run.err)
	d.store = run.store
	// A gateway would build the declaration's index before it publishes the change.
	ctx := &eval.Context{Store: d.store, Catalog: d.loadCatalog(), Mode: eval.Reconnaissance, RegionNames: testRegions, Oracle: &eval.Oracle{}}
	require.NoError(t, ddl.CompleteTable(ctx, ctx.Catalog.FindTable("", "managers")))
	d.mustExecute(erasures)
	require.Contains(t, d.mustExecute("SELECT phone FROM managers ORDER BY id"), "> NULL\n> canary-b")
	require.Contains(t, d.executeScript(declaration), "ERROR 42710")
}

func TestErasureOfADroppedTableNeedsNoBackupSummary(t *testing.T) {
	d := newTestDatabase(t)
	d.replayAsVersion1("CREATE TABLE guests (id int PRIMARY KEY, name personal.text)")
	d.mustExecute("DROP TABLE guests")
	require.Contains(t, d.executeScript("CALL domicile.erase('guests', 'eu', 1)"), "ERROR 42P01")
	require.NoError(t, d.store.Put(txn.NewKey(txn.Global, catalog.BackupRelation).AppendString("first"), row.Row{}.AppendString("first").AppendString("id")))
	d.mustExecute("CALL domicile.erase('guests', 'eu', 1)")
}

func TestErasureOfEachVersionFindsItsTableInABackup(t *testing.T) {
	for version, execute := range map[int]func(*testDatabase, string) string{
		1: (*testDatabase).replayAsVersion1, 2: (*testDatabase).replayAsVersion2, 3: (*testDatabase).replayErasureAsVersion3,
	} {
		d := newTestDatabase(t)
		execute(d, "CREATE TABLE users (id int PRIMARY KEY, name personal.text)")
		backedUp := d.loadCatalog()
		execute(d, "ALTER TABLE users RENAME TO customers")
		execute(d, "CALL domicile.erase('customers', 'eu', 1)")
		require.Equal(t, version == 3, len(d.loadCatalog().GetHistory()) > 0)
		require.Equal(t, []string{"users"}, d.listErasedBackupTables(backedUp), version)
	}
}

func TestErasureSparesATableThatVersion2HasRenamed(t *testing.T) {
	d := newTestDatabase(t)
	d.replayAsVersion2("CREATE TABLE users (id int PRIMARY KEY, name personal.text)")
	backedUp := d.loadCatalog()
	d.replayAsVersion2("ALTER TABLE users RENAME TO staff")
	d.mustExecute("CREATE TABLE users (id int PRIMARY KEY, name personal.text)")
	d.mustReplayAsVersion3("CALL domicile.erase('users', 'eu', 1)")
	require.Empty(t, d.listErasedBackupTables(backedUp))
}

// listErasedBackupTables returns the tables of backedUp that hold the subjects of the pending erasures.
func (d *testDatabase) listErasedBackupTables(backedUp *catalog.Catalog) (names []string) {
	require.NoError(d.t, d.store.Scan(erasure.NewPendingSpan(0), 0, func(_ txn.Key, stored row.Row) (bool, error) {
		for _, root := range legacy.DecodeErasure(legacy.AddVersion1Reach(d.loadCatalog(), stored)).DecodeReach().ListRoots(backedUp) {
			if found := backedUp.FindTableByIdentity(root.Table); found != nil {
				names = append(names, found.Name)
			}
		}
		return true, nil
	}))
	return names
}

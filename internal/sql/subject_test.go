package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

func TestAmbiguousTableOfVersion1BlocksErasureUntilDeclared(t *testing.T) {
	d := newTestDatabase(t)
	for _, text := range []string{
		"CREATE TABLE riders (home region, id bigint, name personal.text, PRIMARY KEY (home, id))",
		`CREATE TABLE cards (home region, id bigint, rider_id bigint, token personal.text, PRIMARY KEY (home, id),
			CONSTRAINT cards_rider FOREIGN KEY (home, rider_id) REFERENCES riders)`,
		"CREATE TABLE profiles (home region, id bigint, body personal.text, PRIMARY KEY (home, id), CONSTRAINT link FOREIGN KEY (home, id) REFERENCES riders)",
		"ALTER TABLE profiles DROP CONSTRAINT link",
		"CALL domicile.erase('riders', 'eu', 1)",
	} {
		require.NotContains(t, d.replayAsVersion1(text), "ERROR", text)
	}
	d.mustExecute("ALTER TABLE cards ADD COLUMN holder personal.text; ALTER TABLE cards RENAME CONSTRAINT cards_rider TO cards_fkey")
	d.mustExecute("INSERT INTO riders VALUES ('eu', 1, 'canary-name'); INSERT INTO cards VALUES ('eu', 7, 1, 'canary-token')")
	require.Contains(t, d.executeScript("CALL domicile.erase('riders', 'eu', 1)"), `ERROR 55000: the data subject of table "cards" is ambiguous`)

	run := d.startTransaction("ALTER TABLE cards RENAME CONSTRAINT cards_fkey TO cards_data_subject", Reconnaissance)
	require.NoError(t, run.err)
	d.store = run.store
	// A gateway would build the declaration's index before it publishes the change.
	ctx := &eval.Context{Store: d.store, Catalog: d.loadCatalog(), Mode: eval.Reconnaissance, RegionNames: testRegions, Oracle: &eval.Oracle{}}
	require.NoError(t, ddl.CompleteTable(ctx, ctx.Catalog.FindTable("", "cards")))
	d.mustExecute("CALL domicile.erase('riders', 'eu', 1)")
	require.Contains(t, d.mustExecute("SELECT id, token FROM cards"), "> 7 | NULL")
}

func TestRegionColumnOfVersion1AdmitsNoValueOfAnotherHome(t *testing.T) {
	d := newTestDatabase(t)
	require.NotContains(t, d.replayAsVersion1("CREATE TABLE m (id bigint PRIMARY KEY, home region, name personal.text, score int)"), "ERROR")
	d.mustExecute("INSERT INTO m VALUES (1, 'eu', 'canary-1'), (2, 'us', NULL), (3, NULL, 'canary-3')")
	require.Equal(t, "UPDATE 1", d.replayAsVersion1("UPDATE m SET home = 'us' WHERE id = 3"))
	for _, text := range []string{
		"INSERT INTO m VALUES (4, 'us', 'canary-4')",
		"UPDATE m SET name = 'canary-2' WHERE id = 2",
		"UPDATE m SET home = 'us' WHERE id = 1",
		"INSERT INTO m VALUES (2, 'eu', 'canary-2') ON CONFLICT (id) DO UPDATE SET name = excluded.name",
	} {
		require.Contains(t, d.executeScript(text), "ERROR 42501", text)
	}
	d.mustExecute("UPDATE m SET score = 1; UPDATE m SET score = score + 1 WHERE id = 3; UPDATE m SET home = 'us', name = NULL")
}

func TestForkDetachesNoRowOfItsOriginal(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute(`CREATE TABLE users (id int PRIMARY KEY);
		CREATE TABLE phones (id int PRIMARY KEY, user_id int CONSTRAINT phones_data_subject REFERENCES users, number personal.text)`)
	d.mustExecute("INSERT INTO users VALUES (1); INSERT INTO phones VALUES (1, 1, 'canary-1'), (2, 1, 'canary-2')")
	run := d.startTransaction("DELETE FROM phones WHERE id = 1", Reconnaissance)
	runText := func(transaction *Transaction, text string) {
		prepared, err := d.prepareText(text)
		require.NoError(t, err)
		call, err := transaction.Bind(prepared, nil)
		require.NoError(t, err)
		_, err = transaction.Run(run.GetCatalog(), d.cloneStore(d.home), call, Reconnaissance)
		require.NoError(t, err, text)
	}
	runText(run.Fork(nil, nil), "DELETE FROM phones WHERE id = 2")
	runText(run.Transaction, "UPDATE phones SET number = upper(number) WHERE id = 2")
}

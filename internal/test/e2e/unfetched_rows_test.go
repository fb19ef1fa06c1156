package e2e

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestCommitVerifiesOnlyTheFetchedRows(t *testing.T) {
	t.Parallel()
	const query = "SELECT * FROM pages ORDER BY id"
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	c, other := connect(t, cluster, "eu"), connect(t, cluster, "eu")
	other.query("CREATE TABLE pages (id int PRIMARY KEY, n int, author personal.text); CREATE TABLE visits (id int)")
	fetchFromCursor := func(text string) func() {
		return func() { c.query("DECLARE page CURSOR FOR " + query + ";" + text) }
	}
	fetchFromPortal := func(rowLimits ...uint32) func() {
		return func() {
			frontend := c.PgConn().Frontend()
			frontend.Send(&pgproto3.Parse{Query: query})
			frontend.Send(&pgproto3.Bind{})
			for _, rowLimit := range rowLimits {
				frontend.Send(&pgproto3.Execute{MaxRows: rowLimit})
			}
			frontend.Send(&pgproto3.Sync{})
			require.NoError(t, frontend.Flush())
			for isReady := false; !isReady; {
				response, err := c.PgConn().ReceiveMessage(t.Context())
				require.NoError(t, err)
				_, isReady = response.(*pgproto3.ReadyForQuery)
			}
		}
	}
	committed := getCode(nil)
	const updateThird, appendRow = "UPDATE pages SET n = 1 WHERE id = 3", "INSERT INTO pages VALUES (5)"
	for index, each := range []struct {
		fetch                         func()
		concurrentWrite, expectedCode string
	}{
		{fetchFromCursor(""), "DELETE FROM pages", committed},
		{fetchFromCursor("FETCH 2 page; CLOSE page"), updateThird, committed},
		{fetchFromCursor("FETCH 2 page; FETCH 1 page"), updateThird, "40001"},
		{fetchFromCursor("FETCH 2 page"), "INSERT INTO pages VALUES (0)", "40001"},
		{fetchFromCursor("MOVE 4 page"), "DELETE FROM pages WHERE id = 4", "40001"},
		{fetchFromCursor("FETCH 4 page"), appendRow, committed},
		{fetchFromCursor("FETCH 4 page; FETCH 1 page"), appendRow, "40001"},
		{fetchFromPortal(2), updateThird, committed},
		{fetchFromPortal(2, 1), updateThird, "40001"},
		{fetchFromPortal(2, 0), appendRow, "40001"},
	} {
		other.query("DELETE FROM pages; INSERT INTO pages SELECT id, 0, 'author' FROM generate_series(1, 4) id")
		c.query("BEGIN")
		each.fetch()
		c.query("INSERT INTO visits VALUES (1)")
		other.query(each.concurrentWrite)
		_, err := c.tryQuery("COMMIT")
		require.Equal(t, each.expectedCode, getCode(err), "case %d", index)
	}
}

func TestCommitVerifiesTheRowsThatALockingCursorOmitted(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	c, other := connect(t, cluster, "eu"), connect(t, cluster, "eu")
	other.query(`CREATE TABLE pages (id int PRIMARY KEY, n int, author personal.text); CREATE TABLE choices (id int)`)
	other.query("INSERT INTO pages VALUES (1, 0, 'first'), (2, 0, 'second'); INSERT INTO choices VALUES (2)")
	for _, each := range []struct{ choice, expectedCode string }{{"2", getCode(nil)}, {"1", "40001"}} {
		c.query("BEGIN; DECLARE page CURSOR FOR SELECT author FROM pages ORDER BY id FOR UPDATE")
		c.query("UPDATE pages SET n = 1 WHERE id = (SELECT id FROM choices)")
		c.requireRows("first", "FETCH ALL page")
		other.query("UPDATE choices SET id = " + each.choice)
		_, err := c.tryQuery("COMMIT")
		require.Equal(t, each.expectedCode, getCode(err))
	}
}

func TestRepeatedFetchOfALockingCursorOmitsNoUnmodifiedRow(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	c, other := connect(t, cluster, "eu"), connect(t, cluster, "eu")
	other.query("CREATE TABLE pages (id int PRIMARY KEY, n int, author personal.text)")
	other.query("INSERT INTO pages VALUES (1, 0, 'first'), (2, 0, 'second'), (3, 0, 'third')")
	c.query("BEGIN; DECLARE page CURSOR FOR SELECT author FROM pages ORDER BY id FOR UPDATE")
	c.query("UPDATE pages SET n = 1 WHERE id = 2; SAVEPOINT before_fetch")
	other.query("CALL domicile.erase('pages', 'eu', 1)")
	for attempt := range 2 {
		_, err := c.tryQuery("FETCH ALL page")
		require.Equal(t, "40001", getCode(err), "attempt %d", attempt)
		c.query("ROLLBACK TO before_fetch")
	}
}

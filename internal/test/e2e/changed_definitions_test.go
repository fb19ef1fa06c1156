package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// executePrepared returns the rows of the prepared statement name, or its SQLSTATE.
func (c client) executePrepared(name string) string {
	result := c.PgConn().ExecPrepared(c.t.Context(), name, nil, nil, nil).Read()
	if result.Err != nil {
		return getCode(result.Err)
	}
	return fmt.Sprintf("%s", result.Rows)
}

func (c client) prepareStatement(name, text string) {
	_, err := c.PgConn().Prepare(c.t.Context(), name, text, nil)
	require.NoError(c.t, err)
}

func TestDescribedStatementsSurviveAddColumn(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	const create = "DROP TABLE IF EXISTS items; CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)"

	for _, test := range []struct{ name, text, expected string }{
		{"", "SELECT *, 2 AS last FROM items", "[[1 2]]"},
		{"", "UPDATE items SET id = 3 RETURNING *", "[[3]]"},
		{"", "SELECT *, 2 AS added FROM items", "0A000"},
		{"named", "SELECT * FROM items", "0A000"},
	} {
		t.Run(test.text, func(t *testing.T) {
			migrator, reader := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
			migrator.query(create)
			reader.prepareStatement(test.name, test.text)
			migrator.query("ALTER TABLE items ADD added int DEFAULT 9")
			require.Equal(t, test.expected, reader.executePrepared(test.name))
			require.Equal(t, test.expected, reader.executePrepared(test.name))
		})
	}

	t.Run("FORCE_QUOTE", func(t *testing.T) {
		migrator, reader := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
		migrator.query(create)
		migrator.query("SELECT pg_advisory_lock(1)")
		frontend := reader.PgConn().Frontend()
		frontend.Send(&pgproto3.Query{String: `COPY (SELECT items.*, 2 AS last FROM (SELECT pg_advisory_xact_lock(2) AS a, pg_advisory_xact_lock(1) AS b) AS l, items)
			TO STDOUT (FORMAT csv, FORCE_QUOTE (last))`})
		require.NoError(t, frontend.Flush())
		waitUntil(t, "the COPY has been compiled", func() bool { return migrator.query("SELECT pg_try_advisory_xact_lock(2)") == "f" })
		migrator.query("ALTER TABLE items ADD added int DEFAULT 9")
		migrator.query("SELECT pg_advisory_unlock(1)")
		var output strings.Builder
		for isReady := false; !isReady; {
			message, err := reader.PgConn().ReceiveMessage(t.Context())
			require.NoError(t, err)
			switch message := message.(type) {
			case *pgproto3.CopyData:
				output.Write(message.Data)
			case *pgproto3.ErrorResponse:
				output.WriteString(message.Message)
			case *pgproto3.ReadyForQuery:
				isReady = true
			}
		}
		require.Equal(t, "1,9,\"2\"\n", output.String())
	})
}

func TestStaleReadOfACutOffHomeAfterDDL(t *testing.T) {
	t.Parallel()
	const function = `CREATE OR REPLACE FUNCTION get_score(resets bool) RETURNS int LANGUAGE plpgsql AS $$
		BEGIN %s; RETURN (SELECT score FROM players WHERE home = 'br' AND id = 1); END $$`
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}}})
	c := connect(t, cluster, "eu")
	c.query("CREATE TABLE players (home region, id int, score int, note text, PRIMARY KEY (home, id))")
	c.query(fmt.Sprintf(function, "IF resets THEN BEGIN UPDATE players SET score = 0 WHERE home = 'br'; EXCEPTION WHEN OTHERS THEN RETURN -1; END; END IF"))
	c.query("CREATE TABLE global.pool (id int PRIMARY KEY, amount int)")
	c.query("INSERT INTO global.pool VALUES (1, 100)")
	c.query("INSERT INTO players VALUES ('br', 1, 7, 'a')")
	c.requireRows("7", "SELECT score FROM players")
	startedAt := time.Now()
	require.NoError(t, cluster.Cut(t.Context(), "br", ""))
	waitUntil(t, "the cut is detected", func() bool {
		_, err := c.tryQuery("SELECT score FROM players")
		return getCode(err) == "55R01"
	})
	c.query("SET domicile.read_mode = 'stale'")

	for index, step := range []struct{ ddl, query, expected string }{
		{fmt.Sprintf(function, "NULL"), "SELECT get_score(false)", "[[7]]"},
		{"", "SELECT get_score(true)", "55R01"},
		{"ALTER TABLE players ADD rating int DEFAULT 5; UPDATE global.pool SET amount = 95", "SELECT players.*, amount FROM players, global.pool WHERE home = 'br'", "55R01"},
		{"", "SELECT score, amount FROM players, global.pool", "[[7 100]]"},
		{"ALTER TABLE players DROP note", "SELECT * FROM players", "55R01"},
	} {
		c.query(step.ddl)
		c.prepareStatement(fmt.Sprint(index), step.query)
		actual := c.executePrepared(fmt.Sprint(index))
		if actual != step.expected {
			t.Errorf("%s after %q returned %s, expected %s, %v after the cut", step.query, step.ddl, actual, step.expected, time.Since(startedAt))
		}
	}
}

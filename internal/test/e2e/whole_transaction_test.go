package e2e

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestSessionStatementsInAWholeTransaction(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	connect(t, cluster, "eu-a").query("CREATE TABLE entries (author text); CREATE ROLE clerk; GRANT INSERT ON entries TO clerk")
	const insert, showToken = "INSERT INTO entries VALUES (current_user)", "SHOW domicile.session_token"

	t.Run("each statement has its role", func(t *testing.T) {
		c := connect(t, cluster, "eu-a")
		c.query(insert + "; SET ROLE clerk; " + insert + "; RESET ROLE")
		c.requireRows("clerk;domicile", "SELECT * FROM entries ORDER BY 1")
		c.requireCode("42501", insert+"; SET ROLE clerk; DELETE FROM entries; RESET ROLE; "+insert)
	})

	for _, script := range []string{insert + ";" + showToken, "BEGIN; SAVEPOINT s;" + insert + ";" + showToken + "; COMMIT", "CREATE TABLE other (id int);" + showToken} {
		t.Run("a token covers the commit that it is sent with", func(t *testing.T) {
			c := connect(t, cluster, "eu-a")
			var batch pgconn.Batch
			for text := range strings.SplitSeq(script, ";") {
				batch.ExecParams(text, nil, nil, nil, nil)
			}
			results, err := c.PgConn().ExecBatch(t.Context(), &batch).ReadAll()
			require.NoError(t, err)
			index := strings.Count(script[:strings.Index(script, showToken)], ";")
			require.Equal(t, c.query(showToken), string(results[index].Rows[0][0]), script)
		})
	}

	t.Run("a resent migration that no longer compiles is a duplicate", func(t *testing.T) {
		c := connect(t, cluster, "eu-a")
		c.query("CREATE TABLE old_entries (author text)")
		for _, expectedCode := range []string{"<nil>", "23505"} {
			require.Equal(t, expectedCode, c.tryWithKey("migration", "INSERT INTO entries SELECT * FROM old_entries; DROP TABLE old_entries"))
		}
		require.Equal(t, "42P01", c.tryWithKey("unused", "DELETE FROM old_entries"))
	})
}

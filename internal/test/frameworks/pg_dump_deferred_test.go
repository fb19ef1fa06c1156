package frameworks

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

func TestDumpOfAllRowsRefusesToLoseAQueuedCall(t *testing.T) {
	t.Parallel()
	cluster := startRegions(t, "eu", "us")
	euURL := cluster.GetNode("eu").SQLURL
	runScript(t, euURL, `CREATE TABLE credits (id int PRIMARY KEY);
		CREATE PROCEDURE credit() LANGUAGE sql AS $$ SELECT pg_advisory_xact_lock(1); INSERT INTO credits VALUES (1) $$;`)
	runProgram(t, "", "pg_dump", euURL)

	// The lock keeps the call in the queue of us.
	holder, err := pgx.Connect(t.Context(), cluster.GetNode("us").SQLURL)
	require.NoError(t, err)
	defer holder.Close(t.Context()) //nolint:errcheck // the cluster ends with the test
	token := runScript(t, euURL, "SELECT FROM credits; SHOW domicile.session_token")
	for _, statement := range []string{"SET domicile.session_token = '" + strings.TrimSpace(token) + "'", "SELECT pg_advisory_lock(1)", "CALL domicile.defer('credit')"} {
		_, err = holder.Exec(t.Context(), statement)
		require.NoError(t, err)
	}
	for _, arguments := range [][]string{{euURL}, {"--data-only", euURL}} {
		output, err := tryProgram(t, "", "pg_dump", arguments...)
		require.Error(t, err)
		require.Contains(t, output, `home "us" has queued deferred calls`)
	}
	for _, option := range []string{"--schema-only", "--table=credits", "--no-blobs"} {
		runProgram(t, "", "pg_dump", option, euURL)
	}
}

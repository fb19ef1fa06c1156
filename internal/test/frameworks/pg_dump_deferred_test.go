package frameworks

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

func TestDumpWarnsOfOmittedDeferredCalls(t *testing.T) {
	t.Parallel()
	databaseURL := startRegions(t, "eu").GetNode("eu").SQLURL
	runScript(t, databaseURL, "CREATE PROCEDURE credit() LANGUAGE sql AS 'SELECT pg_advisory_xact_lock(1)'")
	require.NotContains(t, runProgram(t, "", "pg_dump", databaseURL), "WARNING")

	connection, err := pgx.Connect(t.Context(), databaseURL)
	require.NoError(t, err)
	defer func() { _ = connection.Close(t.Context()) }()
	// The lock keeps the calls in their queue.
	for _, statement := range []string{"SELECT pg_advisory_lock(1)", "CALL domicile.defer('credit')", "CALL domicile.defer('credit')"} {
		_, err = connection.Exec(t.Context(), statement)
		require.NoError(t, err)
	}
	require.Contains(t, runProgram(t, "", "pg_dump", "--verbose", databaseURL), `the dump omits the deferred calls of region "eu": 2 queued and 0 failed`)
}

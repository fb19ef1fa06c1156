package frameworks

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDumpQueuesDeferredCallsAgain(t *testing.T) {
	original := startRegions(t, "eu", "us")
	originalURL := original.GetNode("eu").SQLURL
	runScript(t, originalURL, `CREATE ROLE clerk; CREATE TABLE credits (reference text, role_name text); GRANT ALL ON credits TO clerk;
		CREATE PROCEDURE credit(reference text) LANGUAGE sql AS $$ SELECT pg_advisory_xact_lock(1); INSERT INTO credits VALUES (reference, current_user) $$`)
	connection, err := pgx.Connect(t.Context(), originalURL)
	require.NoError(t, err)
	defer func() { _ = connection.Close(t.Context()) }()
	for _, statement := range []string{"SELECT pg_advisory_lock(1)", "SET ROLE clerk", "CALL domicile.defer('credit', 'queued-reference')"} {
		_, err = connection.Exec(t.Context(), statement)
		require.NoError(t, err)
	}
	dump := runProgram(t, "", "pg_dump", "--no-owner", originalURL)
	require.Contains(t, dump, "CREATE EVENT TRIGGER domicile_deferred_call_0")
	require.Empty(t, runScript(t, originalURL, "TABLE credits"))
	t.Run("load", func(t *testing.T) {
		restoredURL := startRegions(t, "eu", "us").GetNode("eu").SQLURL
		runScript(t, restoredURL, "CREATE ROLE clerk;"+dump)
		require.Eventually(t, func() bool { return runScript(t, restoredURL, "TABLE credits") == "queued-reference|clerk\n" }, 15*time.Second, 200*time.Millisecond)
	})
	for flag, expected := range map[string]bool{"--no-owner": true, "--schema-only": false, "--table=credits": false, "--data-only": true, "--exclude-table-data=credits": true} {
		t.Run(flag, func(t *testing.T) {
			assert.Equal(t, expected, assert.Contains(new(testing.T), runProgram(t, "", "pg_dump", flag, originalURL), "queued-reference"))
		})
	}
}

package knownissues

import (
	"os/exec"
	"strings"

	"github.com/stretchr/testify/require"
)

func dumpWithQueuedCall(c *cluster) string {
	const reference = "reference-of-queued-call"
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE credits (reference text PRIMARY KEY)",
		"CREATE PROCEDURE credit(reference text) LANGUAGE sql AS $$ SELECT pg_advisory_xact_lock(1); INSERT INTO credits VALUES (reference) $$")
	// The lock keeps the call in its queue.
	s.runSQL("SELECT pg_advisory_lock(1)", "CALL domicile.defer('credit', '"+reference+"')")
	dump, err := exec.CommandContext(c.t.Context(), "pg_dump", c.GetNode("eu").SQLURL).Output()
	require.NoError(c.t, err)
	if !strings.Contains(string(dump), reference) {
		return "the dump lacks the call"
	}
	return ""
}

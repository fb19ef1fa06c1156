package knownissues

import (
	"bytes"
	"os/exec"

	"github.com/stretchr/testify/require"
)

func restoreDumpWithDisclosedCopy(c *cluster) string {
	s, url := c.openSession("eu"), c.GetNode("eu").SQLURL
	s.runSQL("CREATE TABLE drivers (id int PRIMARY KEY, name personal.text, public_name text)",
		"INSERT INTO drivers VALUES (1, 'Augusta Ada Lovelace')", "UPDATE drivers SET public_name = domicile.disclose(name)")
	dump, err := exec.CommandContext(c.t.Context(), "pg_dump", url).Output()
	require.NoError(c.t, err)
	s.runSQL("DROP TABLE drivers")
	restore := exec.CommandContext(c.t.Context(), "psql", "--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=on", "--set=VERBOSITY=verbose", "--output=/dev/null", url)
	restore.Stdin = bytes.NewReader(dump)
	if output, err := restore.CombinedOutput(); err != nil {
		return string(output)
	}
	return ""
}

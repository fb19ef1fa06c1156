package knownissues

import (
	"os/exec"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

func restoreDumpInParallel(c *cluster) string {
	s, url, path := c.openSession("eu"), c.GetNode("eu").SQLURL, filepath.Join(c.t.TempDir(), "database.dump")
	s.runSQL(createRiders, "CREATE TABLE notes (home region, rider_id bigint, note personal.text, PRIMARY KEY (home, rider_id), FOREIGN KEY (home, rider_id) REFERENCES riders)",
		"INSERT INTO riders VALUES ('eu', 1, 'Ada')")
	require.NoError(c.t, exec.CommandContext(c.t.Context(), "pg_dump", "--format=custom", "--file", path, url).Run())
	s.runSQL("DROP TABLE notes, riders")
	if output, err := exec.CommandContext(c.t.Context(), "pg_restore", "--jobs=4", "--dbname", url, path).CombinedOutput(); err != nil {
		return string(output)
	}
	return ""
}

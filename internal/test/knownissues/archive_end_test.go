package knownissues

import (
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

func restoreWithoutLastIncrements(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(createRiders)
	c.runCommand("backup", "--name", "week", "--continuous")
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, '" + canary + "')")
	c.waitUntil("the archive has the canary", func() bool { return c.isCanaryBackedUp("week") })
	c.applyToNodes(c.Kill, "eu")
	increments, err := filepath.Glob(c.getBackupPath("eu", "week", "changes-*/*/0*"))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, increments)
	for _, path := range increments {
		require.NoError(c.t, os.Remove(path))
	}

	settings := *oneRegion
	settings.BackupDirectory = c.getBackupPath()
	successor := startCluster(c.t, &settings)
	if _, err := successor.tryCommand("restore", "week", "--dir", successor.GetDirectory()); err != nil {
		return ""
	}
	return "the restore exits 0 with " + successor.openSession("eu").runSQL("SELECT count(*) FROM riders WHERE home = 'eu'") + " rows"
}

package knownissues

import (
	"io/fs"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

func recoverAfterFailedRestart(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE SEQUENCE numbers; CREATE TABLE tickets (id int)", "INSERT INTO tickets VALUES (0), (0)")
	c.runCommand("backup", "--name", "week", "--continuous")
	require.Contains(c.t, s.probeSQL("ALTER SEQUENCE numbers RESTART 2000000000; CREATE UNIQUE INDEX ON tickets (id)", "23505"), "23505")
	c.waitForIncrements(s, "eu")
	c.applyToNodes(c.Kill, "eu")
	c.recoverFromLastZone()
	if c.openSession("eu").runSQL("SELECT nextval('numbers') >= 2000000000") == "t" {
		return "the sequence has the counter of the failed migration"
	}
	return ""
}

// waitForIncrements writes to the table tickets until the continuous backup "week" of region has the earlier commits of s.
func (c *cluster) waitForIncrements(s session, region string) {
	countFiles := func() (fileCount int) {
		_ = filepath.WalkDir(c.getBackupPath(region, "week"), func(string, fs.DirEntry, error) error { // a temporary file may disappear
			fileCount++
			return nil
		})
		return fileCount
	}
	const laterFileCount = 8
	initialCount := countFiles()
	c.waitUntil("the backup has further increments", func() bool {
		s.runSQL("INSERT INTO tickets VALUES (0)")
		return countFiles() >= initialCount+laterFileCount
	})
}

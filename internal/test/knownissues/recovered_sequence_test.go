package knownissues

import (
	"fmt"
	"io/fs"
	"path/filepath"
)

// Each sequence shows the bug with a probability of about a half.
func recoverAfterRestartsBesideWrites(c *cluster) string {
	const tableCount = 30
	s := c.openSession("eu")
	for i := range tableCount {
		s.runSQL(fmt.Sprintf("CREATE TABLE tickets%d (id serial)", i))
	}
	c.runCommand("backup", "--name", "week", "--continuous")
	for i := range tableCount {
		s.runSQL(fmt.Sprintf("ALTER SEQUENCE tickets%d_id_seq RESTART 2000000000", i))
		s.runSQL(fmt.Sprintf("ALTER SEQUENCE tickets%d_id_seq RESTART; INSERT INTO tickets%[1]d DEFAULT VALUES", i))
	}
	countFiles := func() (fileCount int) {
		_ = filepath.WalkDir(c.getBackupPath("eu", "week"), func(string, fs.DirEntry, error) error { // a temporary file may disappear
			fileCount++
			return nil
		})
		return fileCount
	}
	const laterFileCount = 8
	initialCount := countFiles()
	c.waitUntil("the backup has further increments", func() bool {
		s.runSQL("INSERT INTO tickets0 VALUES (0)")
		return countFiles() >= initialCount+laterFileCount
	})
	c.applyToNodes(c.Kill, "eu")
	c.recoverFromLastZone()
	s = c.openSession("eu")
	for i := range tableCount {
		if s.runSQL(fmt.Sprintf("SELECT nextval('tickets%d_id_seq') >= 2000000000", i)) == "t" {
			return "a sequence has its earlier counter"
		}
	}
	return ""
}

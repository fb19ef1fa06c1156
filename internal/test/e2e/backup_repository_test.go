package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// listRepositoryPaths returns the matches of pattern in the backup directory of eu, and requires at least one.
func (c backupCluster) listRepositoryPaths(pattern string) []string {
	paths, err := filepath.Glob(c.getBackupPath("eu", pattern))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths, pattern)
	return paths
}

func TestKeyStoreSurvivesTheLossOfEitherCopy(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.runCommand("backup", "--name", "nightly")
	mirrorPath := c.listRepositoryPaths("_mirror-*")[0]
	require.NoError(t, os.Rename(mirrorPath, filepath.Join(t.TempDir(), "lost")))
	c.writer.query("SET statement_timeout = '3s'")
	c.writer.requireCode("40003", "CALL domicile.erase('people', 'eu', 1)")
	c.writer.requireRows("0|0", "SELECT count(acknowledged_at), count(purged_at) FROM domicile.erasures")
	require.NoError(t, os.Mkdir(mirrorPath, 0o700))
	c.waitForErasure(1, "t|")
	c.destroy()

	for _, path := range append(c.listRepositoryPaths("_repository-*/keys/*/*"), c.listRepositoryPaths("_repository-*/ledger/*")...) {
		require.NoError(t, os.Truncate(path, 10))
	}
	c = startBackupCluster(t, settings)
	c.runCommand("restore", "nightly", "--take-over")
	c.writer.requireRows("NULL;canary-2-name", "SELECT name FROM people WHERE id > 0 ORDER BY id")
	c.erase(2)
	c.waitForErasure(2, "t|")
	c.requireBackupsPurged("canary-1-", "canary-2-")
}

func TestRestoreWithoutASecretIsRefusedAndTheOwnerStartsAnew(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.runCommand("backup", "--name", "first")
	drill := startBackupCluster(t, settings)
	shardPaths := c.listRepositoryPaths("_*/keys/*/*")
	applyFault(t, c.Pause, "eu")
	for _, path := range shardPaths {
		require.NoError(t, os.Truncate(path, 10))
	}
	applyFault(t, c.Resume, "eu")
	drill.requireRefusal("is corrupt", "restore", "first")
	for _, path := range shardPaths {
		require.NoError(t, os.Remove(path))
	}
	drill.requireRefusal("the key store lacks a secret", "restore", "first")
	for _, path := range c.listRepositoryPaths("_*") {
		require.NoError(t, os.Rename(path, filepath.Join(t.TempDir(), "lost")))
	}
	drill.requireRefusal("found no repository", "restore", "first")
	c.requireRefusal(`lacks the repository of backup "first"`, "backup", "--name", "second")

	c.runCommand("backup", "delete", "first")
	c.erase(1)
	c.runCommand("backup", "--name", "second")
	drill.runCommand("restore", "second")
	drill.writer.requireRows("NULL;canary-2-name", "SELECT name FROM people WHERE id > 0 ORDER BY id")
}

func TestThousandsOfQuestionsDelayNoOtherErasure(t *testing.T) {
	t.Parallel()
	const insertGuests = "INSERT INTO guests SELECT i, 'name' FROM generate_series(1, 1100) i"
	earlier, settings := startBackupClusterWithPeople(t)
	earlier.writer.query("CREATE TABLE guests (id int PRIMARY KEY, name personal.text)")
	earlier.runCommand("backup", "--name", "nightly")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "nightly")
	c.writer.query(insertGuests)
	earlier.writer.query(insertGuests)
	earlier.writer.query("DO $$ BEGIN FOR i IN 1..1100 LOOP CALL domicile.erase('guests', 'eu', i); END LOOP; END $$")
	earlier.destroy()

	c.runCommand("backup", "take-over")
	c.erase(1)
	c.waitForErasure(1, "t|")
	c.writer.requireRows("1100", "SELECT count(*) FROM domicile.erasures WHERE pending_nodes = 'take-over'")
}

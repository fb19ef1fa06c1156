package e2e

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupThatLosesItsVolumeIsDeletedOnceThatReturns(t *testing.T) {
	t.Parallel()
	c, _ := startBackupClusterWithPeople(t)
	c.writer.query("INSERT INTO people SELECT 'eu', 100 + i, 'filler', NULL, 0 FROM generate_series(1, 1000) i")
	waitForCheckpoints(t, c.Cluster, 3)
	failures := make(chan error, 1)
	go func() {
		_, err := c.tryCommand("backup", "--name", "nightly", "--max-rows-per-second", "1")
		failures <- err
	}()
	waitUntil(t, "the backup has values", func() bool { return len(scanForCanaries(t, c.getBackupPath(), "canary-")) > 0 })
	require.NoError(t, os.Rename(c.getBackupPath("eu"), c.getBackupPath("unmounted")))
	applyFault(t, c.Kill, "eu-a")
	require.Error(t, <-failures)
	require.NoError(t, os.Rename(c.getBackupPath("unmounted"), c.getBackupPath("eu")))
	waitUntil(t, "the backup is deleted", func() bool {
		_, err := os.Stat(c.getBackupPath("eu", "nightly"))
		return os.IsNotExist(err)
	})
}

func TestBackupStaysUnderThePurgeAfterRecover(t *testing.T) {
	t.Parallel()
	c, _ := startBackupClusterWithPeople(t)
	c.insertPerson(3, "eu-c")
	applyFault(t, c.Kill, "eu-c")
	c.runCommand("backup", "--name", "nightly")
	applyFault(t, c.Kill, "eu")
	applyFault(t, c.Wipe, "eu-a")
	applyFault(t, c.Wipe, "eu-b")
	applyFault(t, c.Start, "eu")
	recoverOnceReady(t, c.Cluster, "The longest copy of partition 0 of eu is on eu-c-1")
	c.writer = connect(t, c.Cluster, "eu-a")
	if _, err := c.writer.tryQuery("CALL domicile.erase('people', 'eu', 1)"); err != nil {
		require.Equal(t, "40003", getCode(err))
	}
	c.waitForErasure(1, "t|")
	c.requireBackupsPurged("canary-1-")
}

func TestStalledBackupBlocksNeitherThePurgeAfterItsDeletionNorAStop(t *testing.T) {
	t.Parallel()
	c, _ := startBackupClusterWithPeople(t)
	c.runCommand("backup", "--name", "nightly")
	// Opening a FIFO without a writer blocks for good, like a call on a stalled volume.
	path := c.getBackupPath("eu", "nightly", "catalog")
	require.NoError(t, os.Remove(path))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	// A node reads that file once.
	restartAllNodes(t, c.Cluster)
	c.writer = connect(t, c.Cluster, "eu-a")
	c.writer.query("SET statement_timeout = '3s'")
	c.writer.requireCode("40003", "CALL domicile.erase('people', 'eu', 1)")
	waitForCheckpoints(t, c.Cluster, 3)
	c.runCommand("backup", "delete", "nightly", "--force")
	c.waitForErasure(1, "t|")
	applyFault(t, c.Stop, "eu-c")
}

func TestBackupCommandsSkipAZoneThatIsCutOff(t *testing.T) {
	t.Parallel()
	c, _ := startBackupClusterWithPeople(t)
	require.NoError(t, c.Cut(t.Context(), "eu-a", ""))
	survivor := connect(t, c.Cluster, "eu-b")
	waitUntil(t, "the other zones lead the logs", func() bool {
		_, globalErr := survivor.tryQuery("CREATE TABLE IF NOT EXISTS global.marks (id int PRIMARY KEY); INSERT INTO global.marks VALUES (1) ON CONFLICT DO NOTHING")
		_, homedErr := survivor.tryQuery("UPDATE people SET score = 1")
		return globalErr == nil && homedErr == nil
	})
	c.runCommand("backup", "--name", "nightly")
	require.Contains(t, c.runCommand("backup", "list"), "complete")
}

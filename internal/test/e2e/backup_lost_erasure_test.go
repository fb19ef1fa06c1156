package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// recoverWithoutErasure returns a cluster with a backup, whose recovery has lost the erasure of person 1. Person 2 has a value
// that follows an earlier erasure. beforeRecovery runs while all nodes are down.
func recoverWithoutErasure(t *testing.T, lostTableCount int, beforeRecovery func(backupCluster)) backupCluster {
	c, _ := startBackupClusterWithPeople(t)
	c.runCommand("backup", "--name", "first")
	c.erase(2)
	connect(t, c.Cluster, "eu-c").query("UPDATE people SET name = 'newer' WHERE home = 'eu' AND id = 2")
	waitForCheckpoints(t, c.Cluster, 2)
	applyFault(t, c.Kill, "eu-c")
	// The loss of these tables lowers the era.
	for i := range lostTableCount {
		waitUntil(t, "the other zones commit DDL", func() bool {
			_, err := c.writer.tryQuery(fmt.Sprintf("CREATE TABLE IF NOT EXISTS lost_%d (id int PRIMARY KEY)", i))
			return err == nil
		})
	}
	waitUntil(t, "the other zones lead the logs", func() bool {
		_, err := c.writer.tryQuery("CALL domicile.erase('people', 'eu', 1)")
		return err == nil
	})
	applyFault(t, c.Kill, "eu")
	applyFault(t, c.Wipe, "eu-a")
	applyFault(t, c.Wipe, "eu-b")
	beforeRecovery(c)
	applyFault(t, c.Start, "eu")
	recoverOnceReady(t, c.Cluster, "The longest copy of partition 0 of eu is on eu-c-1")
	c.writer = connect(t, c.Cluster, "eu-c")
	return c
}

func TestRecoveredClusterRepeatsTheErasuresThatItHasLost(t *testing.T) {
	t.Parallel()
	c := recoverWithoutErasure(t, 0, func(backupCluster) {})
	c.writer.requireRows("NULL", "SELECT name FROM people WHERE home = 'eu' AND id = 1")
	c.writer.query("UPDATE people SET name = 'after the recovery' WHERE home = 'eu' AND id = 1")
	waitUntil(t, "a backup is complete", func() bool {
		_, err := c.tryCommand("backup", "--name", "second")
		return err == nil
	})
	c.waitForErasure(1, "t|")
	c.writer.requireRows("after the recovery;newer", "SELECT name FROM people WHERE id > 0 ORDER BY id")
	c.requireBackupsPurged("canary-1-")
	c.requireBackedUp("second", "newer")
	c.requireBackedUp("second", "after the recovery")
}

func (c backupCluster) restartOnEmptyDisk(zone string) client {
	applyFault(c.t, c.Kill, zone)
	applyFault(c.t, c.Wipe, zone)
	applyFault(c.t, c.Start, zone)
	require.NoError(c.t, c.WaitUntilReady(newProgressContext(c.t)))
	return connect(c.t, c.Cluster, zone)
}

func recoverWithoutDirectory(t *testing.T, lostTableCount int) backupCluster {
	return recoverWithoutErasure(t, lostTableCount, func(c backupCluster) {
		require.NoError(t, os.Rename(c.getBackupPath("eu"), c.getBackupPath("unmounted")))
	})
}

func TestLateNodeAwaitsNoErasureOfAnAbandonedDirectory(t *testing.T) {
	t.Parallel()
	c := recoverWithoutDirectory(t, 20)
	nodes := c.ReadManifest().Nodes
	for _, node := range nodes {
		waitUntil(t, node.Name+" waits for the backup", func() bool {
			log, _ := os.ReadFile(node.LogFile)
			return strings.Contains(string(log), "sequences wait for the backups after a recovery")
		})
	}
	c.runCommand("backup", "delete", "first", "--force")
	for _, node := range nodes {
		waitUntil(t, node.Name+" has ended the checks of the recovery", func() bool {
			_, err := os.Stat(filepath.Join(node.DataDirectory, "backup-recovery-pending"))
			return os.IsNotExist(err)
		})
	}
	c.writer.query("UPDATE people SET name = 'after the recovery' WHERE home = 'eu' AND id = 1")
	require.NoError(t, os.RemoveAll(c.getBackupPath("eu")))
	require.NoError(t, os.Rename(c.getBackupPath("unmounted"), c.getBackupPath("eu")))
	c.restartOnEmptyDisk("eu-b").requireRows("after the recovery;newer", "SELECT name FROM people WHERE id > 0 ORDER BY id")
	waitUntil(t, "a backup is complete", func() bool {
		_, err := c.tryCommand("backup", "--name", "second")
		return err == nil
	})
	c.requireBackedUp("second", "after the recovery")
}

func TestRecoveredClusterWithholdsValuesUntilItHasReadTheLedger(t *testing.T) {
	t.Parallel()
	c := recoverWithoutDirectory(t, 0)
	// This node has no record of the recovery.
	lateSession := c.restartOnEmptyDisk("eu-b")
	lateSession.query("SET statement_timeout = '2s'")
	_, err := lateSession.tryQuery("UPDATE people SET name = 'too early' WHERE home = 'eu' AND id = 1")
	require.ErrorContains(t, err, "wait until the erasures of its backups are repeated")

	c.writer.requireRows("f", "SELECT name IS NULL FROM people WHERE home = 'eu' AND id = 1")
	c.writer.query("SET statement_timeout = '2s'")
	for _, statement := range []string{
		"SELECT name FROM people WHERE home = 'eu' AND id = 1",
		"UPDATE people SET name = 'too early' WHERE home = 'eu' AND id = 1",
		"SELECT domicile.export_subject('people', 'eu', 1)",
	} {
		_, err := c.writer.tryQuery(statement)
		require.ErrorContains(t, err, "wait until the erasures of its backups are repeated", statement)
	}

	require.NoError(t, os.Rename(c.getBackupPath("unmounted"), c.getBackupPath("eu")))
	c.writer.query("RESET statement_timeout")
	c.writer.requireRows("NULL;newer", "SELECT name FROM people WHERE id > 0 ORDER BY id")
	lateSession.requireRows("NULL;newer", "SELECT name FROM people WHERE id > 0 ORDER BY id")
}

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// stallArchive moves the backup directory of eu away, and returns once the nodes have stopped writing to it.
func (c backupCluster) stallArchive() (resume func()) {
	require.NoError(c.t, os.Rename(c.getBackupPath("eu"), c.getBackupPath("unmounted")))
	waitUntil(c.t, "the archive lags", func() bool { return readMetric(c.t, c.GetNode("eu-b"), "domicile_backup_archive_lag_seconds") > 4 })
	return func() { require.NoError(c.t, os.Rename(c.getBackupPath("unmounted"), c.getBackupPath("eu"))) }
}

// The payments belong to people through their cards, which are truncated before the archive has the payments.
func (c backupCluster) truncateOwnersOfUnarchivedRows() (paidAt string, resume func()) {
	c.writer.query(ownerSchema)
	c.writer.query("INSERT INTO people (home, id) VALUES ('eu', 1), ('eu', 2); INSERT INTO cards VALUES ('eu', 1, 1), ('eu', 2, 2)")
	c.runCommand("backup", "--name", "main", "--continuous")
	resume = c.stallArchive()
	c.writer.query("INSERT INTO payments VALUES ('eu', 1, 1, 'erased-shop'), ('eu', 2, 1, 'kept-shop')")
	paidAt = c.writer.readCommitTime()
	c.writer.query("TRUNCATE cards CASCADE")
	return paidAt, resume
}

func TestContinuousBackupHasTheValuesOfTruncatedOwners(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir(), CheckpointInterval: time.Second}
	c := startContinuousCluster(t, settings)
	paidAt, resume := c.truncateOwnersOfUnarchivedRows()
	waitForCheckpoints(t, c.Cluster, 5)
	resume()
	c.writer.query("CALL domicile.erase('people', 'eu', 1)")
	c.waitUntilRestorable(c.writer.readCommitTime())
	c.destroy()

	c = startContinuousCluster(t, settings)
	require.NotContains(t, c.runCommand("restore", "main", "--until", paidAt), "warning")
	c.writer.requireRows("NULL;kept-shop", "SELECT shop FROM payments WHERE home = 'eu' ORDER BY card_id")
}

// The nodes delete the cards before the archive has the payments, as after a long stop of all zones. The backup's first part
// has the owner of card 1, and its changes have that of card 2.
func TestContinuousBackupReadsPurgedOwnersFromItself(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir(), PurgeDeadline: 40 * time.Second, CheckpointInterval: time.Second}
	cluster := devtest.Start(t, devtest.Options{Settings: settings})
	c := backupCluster{purgeCluster{Cluster: cluster, t: t, writer: connect(t, cluster, "eu-a")}}
	c.writer.query(ownerSchema)
	c.writer.query("ALTER TABLE cards ADD label personal.text")
	c.writer.query("INSERT INTO people (home, id) VALUES ('eu', 1), ('eu', 2); INSERT INTO cards VALUES ('eu', 1, 2), ('eu', 2, 2), ('eu', 9, 2); UPDATE cards SET label = 'truncated-card' WHERE id = 9")
	c.runCommand("backup", "--name", "main", "--continuous")
	c.writer.query("DELETE FROM cards WHERE id = 2")
	c.writer.query("INSERT INTO cards VALUES ('eu', 2, 1)")
	c.waitUntilRestorable(c.writer.readCommitTime())
	resume := c.stallArchive()
	c.writer.query("INSERT INTO payments VALUES ('eu', 1, 1, 'kept-shop'), ('eu', 2, 1, 'erased-shop')")
	paidAt := c.writer.readCommitTime()
	require.NotEmpty(t, c.findCanaries("eu-a", "truncated-card"))
	c.writer.query("TRUNCATE cards CASCADE")
	for _, zone := range euZones {
		waitUntil(t, "the cards are purged", func() bool { return len(c.findCanaries(zone, "truncated-card")) == 0 })
	}
	resume()
	c.waitUntilRestorable(paidAt)
	require.NotContains(t, c.runCommand("backup", "list"), "lacks")
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "erased-shop"))
	c.erase(1)
	waitUntil(t, "the backup is purged", func() bool { return len(scanForCanaries(t, c.getBackupPath(), "erased-shop")) == 0 })
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "kept-shop"))
	c.destroy()

	c = startContinuousCluster(t, settings)
	require.NotContains(t, c.runCommand("restore", "main", "--until", paidAt), "warning")
	c.writer.requireRows("kept-shop;NULL", "SELECT shop FROM payments WHERE home = 'eu' ORDER BY card_id")
}

// A cluster of two regions encrypts its personal files.
func TestContinuousBackupHasReplacedValuesAfterAllZonesRestart(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu", "us"}, BackupDirectory: t.TempDir(), CheckpointInterval: time.Second}
	c := startContinuousCluster(t, settings)
	c.writer.query(ownerSchema)
	c.runCommand("backup", "--name", "main", "--continuous")
	resume := c.stallArchive()
	c.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 1, 'replaced-name')")
	insertedAt := c.writer.readCommitTime()
	c.writer.query("UPDATE people SET name = 'later-name'")
	updatedAt := c.writer.readCommitTime()
	waitForCheckpoints(t, c.Cluster, 3)
	applyFault(t, c.Stop, "eu")
	require.True(t, slices.ContainsFunc(c.findCanaries("eu-a", "replaced-name"), func(path string) bool { return strings.HasPrefix(filepath.Base(path), "values-") }))
	applyFault(t, c.Start, "eu")
	resume()
	c.waitUntilRestorable(updatedAt)
	waitUntil(t, "the node has purged the value", func() bool { return len(c.findCanaries("eu-a", "replaced-name")) == 0 })
	require.NotContains(t, c.runCommand("backup", "list"), "lacks")
	c.destroy()

	c = startContinuousCluster(t, settings)
	c.runCommand("restore", "main", "--until", insertedAt)
	c.writer.requireRows("replaced-name", "SELECT name FROM people WHERE home = 'eu'")
}

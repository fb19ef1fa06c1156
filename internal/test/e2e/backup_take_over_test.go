package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/backup/coordinator"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func TestTakeOverOmitsABackupThatTheEarlierClusterHasDeleted(t *testing.T) {
	t.Parallel()
	earlier, settings := startBackupClusterWithPeople(t)
	earlier.runCommand("backup", "--name", "monday")
	earlier.runCommand("backup", "--name", "tuesday")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "tuesday")
	earlier.runCommand("backup", "delete", "monday")
	earlier.destroy()
	c.runCommand("backup", "take-over")
	require.NotContains(t, c.runCommand("backup", "list"), "monday")
	c.erase(1)
	c.waitForErasure(1, "t|")
}

func TestTakeOverReportsThatTheRestoredBackupIsDeleted(t *testing.T) {
	t.Parallel()
	earlier, settings := startBackupClusterWithPeople(t)
	earlier.runCommand("backup", "--name", "monday")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "monday")
	earlier.runCommand("backup", "delete", "monday")
	earlier.runCommand("backup", "--name", "tuesday")
	earlier.destroy()
	c.requireRefusal(`the restored backup "monday" is deleted`, "backup", "take-over")
	c.erase(1)
	c.waitForErasure(1, "t|")
	c.requireBackupsPurged("canary-1-")
	c.runCommand("backup", "take-over")
}

func TestRetriedTakeOverReportsThatTheRestoredBackupIsDeleted(t *testing.T) {
	t.Parallel()
	earlier, settings := startBackupClusterWithPeople(t)
	earlier.runCommand("backup", "--name", "weekly")
	earlier.runCommand("backup", "--name", "daily")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "daily")
	earlier.runCommand("backup", "delete", "daily")
	earlier.destroy()
	require.NoError(t, os.Rename(c.getBackupPath("eu", "weekly"), c.getBackupPath("unmounted")))
	c.requireRefusal(`backup "weekly" is absent`, "backup", "take-over")
	require.NoError(t, os.Rename(c.getBackupPath("unmounted"), c.getBackupPath("eu", "weekly")))
	c.requireRefusal(`the take-over is complete, but the restored backup "daily" is deleted`, "backup", "take-over")
}

func TestTakeOverDoesNotForgetAnAbsentBackup(t *testing.T) {
	t.Parallel()
	earlier, settings := startBackupClusterWithPeople(t)
	for _, name := range []string{"lost", "monday", "tuesday"} {
		earlier.runCommand("backup", "--name", name)
	}
	earlier.destroy()
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "tuesday")
	require.NoError(t, os.RemoveAll(c.getBackupPath("eu", "lost")))
	c.requireRefusal(`backup "lost" is absent`, "backup", "take-over")
	c.runCommand("backup", "delete", "lost", "--force")
	require.NoError(t, os.Rename(c.getBackupPath("eu", "monday"), c.getBackupPath("unmounted")))
	c.requireRefusal(`backup "monday" is absent`, "backup", "take-over")
	require.NoError(t, os.Rename(c.getBackupPath("unmounted"), c.getBackupPath("eu", "monday")))
	c.runCommand("backup", "take-over")
	c.erase(1)
	c.waitForErasure(1, "t|")
	c.requireBackupsPurged("canary-1-")
}

func TestRestoreTakesOverAlthoughItChangesThePassword(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir(), Secure: true}
	earlier := startBackupCluster(t, settings)
	earlier.writer.query("ALTER ROLE domicile PASSWORD 'rotated'")
	var nodes []coordinator.Node
	for _, zone := range []string{"eu-a", "eu-b", "eu-c"} {
		node := earlier.GetNode(zone)
		nodes = append(nodes, coordinator.Node{Name: node.Name, Region: node.Region, Zone: node.Zone, ConnectionString: formatLoginURL(t, node, "domicile", "rotated")})
	}
	_, err := (&coordinator.Cluster{Nodes: nodes}).CreateBackup(t.Context(), "nightly", 0)
	require.NoError(t, err)
	earlier.destroy()
	startBackupCluster(t, settings).runCommand("restore", "nightly", "--take-over")
}

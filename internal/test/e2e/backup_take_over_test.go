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

func TestTakeOverNeedsNeitherTheRestoredBackupNorAnyOther(t *testing.T) {
	t.Parallel()
	earlier, settings := startBackupClusterWithPeople(t)
	earlier.runCommand("backup", "--name", "monday")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "monday")
	earlier.runCommand("backup", "delete", "monday")
	earlier.erase(1)
	earlier.reuseKeys("other", 2)
	earlier.erase(2)
	earlier.destroy()

	require.Contains(t, c.runCommand("backup", "take-over"), `table "people", home "eu", key 2`)
	c.writer.requireRows("0;2", "SELECT id FROM people WHERE name IS NOT NULL ORDER BY id")
	c.waitForErasure(1, "t|")
	c.waitForErasure(2, "f|take-over")
	c.runCommand("backup", "--name", "tuesday")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 2, 'former')")
	waitUntil(t, "the erasures are purged", func() bool {
		return c.writer.query("SELECT count(*) FROM domicile.erasures WHERE purged_at IS NULL") == "0"
	})
	c.requireBackupsPurged("canary-1-")
	c.requireBackedUp("tuesday", "canary-2-name")
}

func TestErasureReachesABackupThatIsAbsentAtTheTakeOver(t *testing.T) {
	t.Parallel()
	earlier, settings := startBackupClusterWithPeople(t)
	earlier.runCommand("backup", "--name", "monday")
	earlier.runCommand("backup", "--name", "tuesday")
	earlier.destroy()
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "tuesday")
	require.NoError(t, os.Rename(c.getBackupPath("eu", "monday"), c.getBackupPath("unmounted")))
	c.runCommand("backup", "take-over")
	require.NoError(t, os.Rename(c.getBackupPath("unmounted"), c.getBackupPath("eu", "monday")))
	c.erase(1)
	c.waitForErasure(1, "t|")
	c.requireBackupsPurged("canary-1-")
	c.requireBackedUp("monday", "canary-2-name")
}

func TestTakeOverFencesTheEarlierClusterUntilThatTakesOverAgain(t *testing.T) {
	t.Parallel()
	earlier, settings := startBackupClusterWithPeople(t)
	earlier.runCommand("backup", "--name", "monday")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "monday", "--take-over")
	c.erase(1)
	c.insertPerson(3)
	c.erase(3)
	earlier.insertPerson(3)

	earlier.requireRefusal("does not own the backup repository", "backup", "--name", "tuesday")
	earlier.requireRefusal("has taken over", "backup", "delete", "monday")
	require.Contains(t, earlier.runCommand("backup", "list"), "another cluster")
	earlier.writer.query("SET statement_timeout = '3s'")
	earlier.writer.requireCode("40003", "CALL domicile.erase('people', 'eu', 2)")
	c.requireBackedUp("monday", "canary-2-name")
	c.destroy()

	require.Contains(t, earlier.runCommand("backup", "take-over"), "key 3")
	earlier.writer.requireRows("0;3", "SELECT id FROM people WHERE name IS NOT NULL ORDER BY id")
	earlier.waitForErasure(2, "t|")
	earlier.requireBackupsPurged("canary-1-", "canary-2-")
	earlier.runCommand("backup", "--name", "tuesday")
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
	_, err := (&coordinator.Cluster{Nodes: nodes}).CreateBackup(t.Context(), "nightly", coordinator.BackupOptions{})
	require.NoError(t, err)
	earlier.destroy()
	startBackupCluster(t, settings).runCommand("restore", "nightly", "--take-over")
}

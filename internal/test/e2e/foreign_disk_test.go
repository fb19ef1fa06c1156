package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// changeAllDisks kills every node, and then calls change for each data directory.
func changeAllDisks(t *testing.T, cluster *devtest.Cluster, change func(directory string)) {
	t.Helper()
	killAllNodes(t, cluster)
	for _, node := range cluster.ReadManifest().Nodes {
		change(node.DataDirectory)
	}
}

// removeClusterID leaves directory as the releases without cluster IDs wrote it.
func removeClusterID(t *testing.T, directory string) {
	for _, name := range []string{"cluster-id", "cluster-id.copy", "log/CLUSTER-ID", "personal-log/CLUSTER-ID", "rows/CLUSTER-ID", "personal/CLUSTER-ID"} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
	}
}

// A node starts on its disk of an earlier cluster, which has longer logs and higher terms.
func TestNodeOnTheDiskOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	for _, isUpgraded := range []bool{false, true} {
		t.Run(fmt.Sprint("upgraded=", isUpgraded), func(t *testing.T) {
			t.Parallel()
			cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
			createTable := func(owner string) {
				connect(t, cluster, "eu-b").query("CREATE TABLE owners (name text PRIMARY KEY)")
				connect(t, cluster, "eu-b").query(fmt.Sprintf("INSERT INTO owners VALUES ('%s')", owner))
			}
			createTable("earlier")
			for range 2 {
				restartAllNodes(t, cluster)
			}
			changeAllDisks(t, cluster, func(directory string) { require.NoError(t, os.Rename(directory, directory+".earlier")) })
			require.NoError(t, cluster.Up(t.Context()))
			createTable("current")
			if isUpgraded {
				changeAllDisks(t, cluster, func(directory string) {
					removeClusterID(t, directory)
					removeClusterID(t, directory+".earlier")
				})
				require.NoError(t, cluster.Up(t.Context()))
			}

			foreign, healthyNodes := cluster.GetNode("eu-a"), cluster.ReadManifest().Nodes[1:]
			_, err := cluster.Kill(foreign.Name)
			require.NoError(t, err)
			require.NoError(t, os.RemoveAll(foreign.DataDirectory))
			require.NoError(t, os.Rename(foreign.DataDirectory+".earlier", foreign.DataDirectory))
			require.ErrorContains(t, cluster.Up(t.Context()), "the data directory belongs to another cluster")
			connect(t, cluster, "eu-b").query("UPDATE owners SET name = 'updated' WHERE name = 'current'")

			_, err = cluster.Wipe(foreign.Name)
			require.NoError(t, err)
			require.NoError(t, cluster.Up(t.Context()))
			connect(t, cluster, foreign.Name).requireRows("updated", "SELECT name FROM owners")
			require.Equal(t, healthyNodes, cluster.ReadManifest().Nodes[1:], "no other process may have restarted")
			requireEqualDigests(t, cluster)
		})
	}
}

// The first node of a zone has no replica of the global log, and the third has no log at all. One zone has
// missed the newest era.
func TestEveryDiskWithoutAnIDJoinsItsCluster(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: []string{"eu"}, NodesPerZone: 3, CheckpointInterval: 300 * time.Millisecond,
	}})
	connect(t, cluster, "eu-a").query("CREATE TABLE counters (id bigint PRIMARY KEY)")
	connect(t, cluster, "eu-a").query("INSERT INTO counters SELECT * FROM generate_series(1, 100)")
	waitForCheckpoints(t, cluster, 2)
	_, err := cluster.Kill("eu-c")
	require.NoError(t, err)
	connect(t, cluster, "eu-a").query("CREATE TABLE later (id bigint PRIMARY KEY)")
	changeAllDisks(t, cluster, func(directory string) { removeClusterID(t, directory) })
	require.NoError(t, cluster.Up(t.Context()))
	connect(t, cluster, "eu-c").requireRows("100", "SELECT count(*) FROM counters")
}

// One remaining disk may be of another cluster, so only an operator can make the empty ones adopt its ID.
func TestRecoverGivesEmptyDisksTheIDOfTheLastZone(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	applyFault(t, cluster.Wipe, "eu-a")
	connect(t, cluster, "eu-c").query("CREATE TABLE counters (id bigint PRIMARY KEY)")
	connect(t, cluster, "eu-c").query("INSERT INTO counters VALUES (7)")
	applyFault(t, cluster.Wipe, "eu-b")
	applyFault(t, cluster.Start, "eu")
	for _, zone := range []string{"eu-a", "eu-b"} {
		waitUntilReasonIsGiven(t, cluster.GetNode(zone), "the cluster ID of eu-c-1 is")
	}
	arguments := []string{"recover", "--config", filepath.Join(cluster.GetDirectory(), "config.json"), "eu", "--accept-data-loss"}
	output, err := exec.CommandContext(newProgressContext(t), devtest.BuildExecutable(t), arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, cluster.Up(newProgressContext(t)))
	connect(t, cluster, "eu-a").requireRows("7", "SELECT id FROM counters")
}

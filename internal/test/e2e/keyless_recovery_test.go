package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// Neither region can be the source of the other's rebuild.
func TestRecoverContinuesFromKeylessZonesInAllRegions(t *testing.T) {
	t.Parallel()
	const sumQuery = "SELECT sum(score) FROM people"
	for _, nodesPerZone := range []int{1, 2} {
		t.Run(fmt.Sprintf("%d nodes per zone", nodesPerZone), func(t *testing.T) {
			t.Parallel()
			c := startKeyCluster(t, devcluster.Settings{NodesPerZone: nodesPerZone, LogRetention: time.Hour})
			us := connect(t, c.Cluster, "us-a")
			c.writer.query("INSERT INTO people VALUES ('eu', 1, 'Ada', NULL, 10)")
			us.query("INSERT INTO people VALUES ('us', 2, 'Bo', NULL, 20)")
			waitForCheckpoints(t, c.Cluster, 2)

			keyIDs := map[string]filecipher.KeyID{}
			for _, region := range []string{"eu", "us"} {
				for index := range nodesPerZone {
					name := fmt.Sprintf("%s-c-%d", region, index+1)
					keyIDs[name] = c.readKeyID(name)
				}
				// The second update reaches us-c, but not eu-c.
				c.writer.query("UPDATE people SET score = score + 1 WHERE home IN ('eu', 'us') AND id IN (1, 2)")
				connect(t, c.Cluster, region+"-c").requireRows(c.writer.query(sumQuery), sumQuery)
				// A destruction needs all holders, so zone c must stay connected to the other region.
				require.NoError(t, c.Cut(t.Context(), region+"-c", region+"-a"))
				require.NoError(t, c.Cut(t.Context(), region+"-c", region+"-b"))
				for name, keyID := range keyIDs {
					waitUntil(t, "the key of "+name+" is destroyed", func() bool { return len(c.listKeyHolders(keyID)) == 0 })
				}
			}
			applyFault(t, c.Kill, "eu")
			applyFault(t, c.Kill, "us")
			require.NoError(t, c.Heal(t.Context()))
			startWithOnlyZoneCIntact(t, c.Cluster)
			for name := range keyIDs {
				waitUntilReasonIsGiven(t, c.GetNode(name), "has destroyed it")
			}

			// This run only gives the cluster ID to the empty disks.
			output, err := runOperatorCommand(t, c.Cluster, "recover", "eu,us", "--accept-data-loss")
			require.Error(t, err, output)
			dryRunOutput, err := runOperatorCommand(t, c.Cluster, "recover", "eu,us")
			require.Error(t, err, dryRunOutput)
			for name := range keyIDs {
				require.NotContains(t, readText(t, c.GetNode(name).LogFile), "has accepted the loss")
			}
			output, err = runOperatorCommand(t, c.Cluster, "recover", "eu,us", "--accept-data-loss")
			require.NoError(t, err, output)
			for name := range keyIDs {
				require.Contains(t, dryRunOutput, "The key of "+name+" was destroyed while it was absent. Its rows continue without their personal values.")
			}

			requireRecoveredRows := func() {
				require.NoError(t, c.WaitUntilReady(newProgressContext(t)))
				for _, node := range c.ReadManifest().Nodes {
					session := connect(t, c.Cluster, node.Name)
					session.requireRows("12,22", "SELECT string_agg(score::text, ',' ORDER BY id) FROM people WHERE id IN (1, 2)")
					session.requireCode("XX001", "SELECT name FROM people WHERE home = '"+node.Region+"' AND id IN (1, 2)")
				}
			}
			requireRecoveredRows()
			connect(t, c.Cluster, "eu-a").query("INSERT INTO people VALUES ('eu', 3, 'Cy', NULL, 0)")
			connect(t, c.Cluster, "us-a").query("INSERT INTO people VALUES ('us', 4, 'Di', NULL, 0)")
			requireEqualDigests(t, c.Cluster)
			for _, fault := range []func(string) ([]string, error){c.Kill, c.Start} {
				applyFault(t, fault, "eu")
				applyFault(t, fault, "us")
			}
			requireRecoveredRows()
			connect(t, c.Cluster, "eu-c").requireRows("Cy", "SELECT name FROM people WHERE home = 'eu' AND id = 3")
			connect(t, c.Cluster, "us-c").requireRows("Di", "SELECT name FROM people WHERE home = 'us' AND id = 4")
		})
	}
}

// The lost zones had the only checkpoints with the batches that the log of world has dropped.
func TestRecoverRefusesKeylessZonesPastTheRetention(t *testing.T) {
	t.Parallel()
	c := startKeyCluster(t, devcluster.Settings{LogRetention: 2 * time.Second, CheckpointInterval: time.Second})
	c.writer.query("INSERT INTO people VALUES ('eu', 1, 'Ada', NULL, 10)")
	connect(t, c.Cluster, "us-a").query("INSERT INTO people VALUES ('us', 2, 'Bo', NULL, 20)")
	waitForCheckpoints(t, c.Cluster, 2)
	keyIDs := []filecipher.KeyID{c.readKeyID("eu-c"), c.readKeyID("us-c")}
	for _, region := range []string{"eu", "us"} {
		// A destruction needs all holders, so zone c must stay connected to the other region.
		require.NoError(t, c.Cut(t.Context(), region+"-c", region+"-a"))
		require.NoError(t, c.Cut(t.Context(), region+"-c", region+"-b"))
	}
	waitUntil(t, "both keys are destroyed", func() bool { return len(c.listKeyHolders(keyIDs[0]))+len(c.listKeyHolders(keyIDs[1])) == 0 })
	// The log keeps its last 10 s, and a truncation is durable from the next segment on, which starts within 10 s.
	time.Sleep(25 * time.Second)
	applyFaultToAll(t, c.Kill, "eu", "us")
	require.NoError(t, c.Heal(t.Context()))
	startWithOnlyZoneCIntact(t, c.Cluster)
	for _, zone := range []string{"eu-c", "us-c"} {
		waitUntilReasonIsGiven(t, c.GetNode(zone), "has destroyed it")
	}
	// This run only gives the cluster ID to the empty disks.
	output, err := runOperatorCommand(t, c.Cluster, "recover", "eu,us", "--accept-data-loss")
	require.Error(t, err, output)
	requireRefusal(t, c.Cluster, "eu,us", "Region eu lacks batches of partition 0 of world that the log has dropped")
	require.NotContains(t, readText(t, c.GetNode("eu-c").LogFile), "has accepted the loss")
}

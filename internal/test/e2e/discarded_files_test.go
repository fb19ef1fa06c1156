package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// startWithDiscardedZone returns a cluster whose zone eu-c is down, and has neither personal files nor rider 4.
func startWithDiscardedZone(t *testing.T) *devtest.Cluster {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, NodesPerZone: 2, CheckpointInterval: time.Second}})
	eu := connect(t, cluster, "eu-a-1")
	eu.query("CREATE TABLE riders (home region, id bigint, balance bigint, name personal.text, PRIMARY KEY (home, id))")
	eu.query("INSERT INTO riders VALUES ('eu', 1, 1, 'Ada'), ('eu', 2, 2, 'Bo')")
	waitForCheckpoints(t, cluster, 2)
	eu.query("INSERT INTO riders VALUES ('eu', 3, 3, 'Cy')")
	applyFault(t, cluster.Kill, "eu-c")
	eu.query("INSERT INTO riders VALUES ('eu', 4, 4, 'Di')")
	for _, name := range []string{"eu-a-1", "eu-a-2", "eu-b-1", "eu-b-2"} {
		countCheckpoints := func() float64 { return readMetric(t, cluster.GetNode(name), "domicile_checkpoints_total") }
		targetCount := countCheckpoints() + 2
		waitUntil(t, name+" has checkpointed", func() bool { return countCheckpoints() >= targetCount })
	}
	for _, name := range []string{"eu-c-1", "eu-c-2"} {
		directory := cluster.GetNode(name).DataDirectory
		require.NoError(t, storage.DiscardPersonalFiles(vfs.Default, directory))
		require.NoError(t, raftlog.DiscardPersonalFiles(vfs.Default, directory))
	}
	return cluster
}

func TestZoneWithDiscardedFilesRestoresTheQuorum(t *testing.T) {
	t.Parallel()
	cluster := startWithDiscardedZone(t)
	applyFault(t, cluster.Kill, "eu-a")
	applyFault(t, cluster.Start, "eu-c")
	waitUntilHealthy(t, cluster.GetNode("eu-c-1"))
	waitUntilHealthy(t, cluster.GetNode("eu-c-2"))
	eu := connect(t, cluster, "eu-c-1")
	eu.query("INSERT INTO riders VALUES ('eu', 5, 5, 'Ed')")
	eu.requireRows("Ada Bo Cy Di Ed", "SELECT string_agg(name, ' ' ORDER BY id) FROM riders WHERE home = 'eu'")
	require.Contains(t, readText(t, cluster.GetNode("eu-c-1").LogFile), "installed a snapshot")
}

func TestRecoverFromAZoneWithDiscardedFilesKeepsTheSharedData(t *testing.T) {
	t.Parallel()
	cluster := startWithDiscardedZone(t)
	applyFault(t, cluster.Kill, "eu")
	for _, name := range []string{"eu-a-1", "eu-a-2", "eu-b-1", "eu-b-2"} {
		require.NoError(t, os.RemoveAll(cluster.GetNode(name).DataDirectory))
	}
	applyFault(t, cluster.Start, "eu")
	recoverOnceReady(t, cluster, "takes all rows from region us")
	for _, name := range []string{"eu-a-1", "eu-c-1"} {
		eu := connect(t, cluster, name)
		eu.requireRows("10", "SELECT sum(balance) FROM riders WHERE home = 'eu'")
		for _, id := range []string{"1", "3", "4"} {
			eu.requireCode("XX001", "SELECT name FROM riders WHERE home = 'eu' AND id = "+id)
		}
	}
	requireEqualDigests(t, cluster)
}

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// The first node of each zone has the log of eu, and the second those of world and the global tables.
func TestRecoverTakesBackTheBatchesThatANodeOfTheLastZoneMissed(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 2, CheckpointInterval: time.Second}})
	session := connect(t, cluster, "eu-a-1")
	session.query("CREATE TABLE accounts (home region, id int, state text, PRIMARY KEY (home, id))")
	for _, step := range []struct{ home, stoppedNode, otherNode string }{{"eu", "eu-c-1", "eu-c-2"}, {"world", "eu-c-2", "eu-c-1"}} {
		session, other, state := connect(t, cluster, "eu-a-1"), cluster.GetNode(step.otherNode), "updated-in-"+step.home
		listSpools := func() []string {
			paths, err := filepath.Glob(filepath.Join(other.DataDirectory, "log", "*.spool"))
			require.NoError(t, err)
			return paths
		}
		session.query("INSERT INTO accounts SELECT '" + step.home + "', id FROM generate_series(1, 100) id")
		waitForCheckpoints(t, cluster, 2)
		applyFault(t, cluster.Kill, step.stoppedNode)
		session.query("UPDATE accounts SET state = '" + state + "' WHERE home = '" + step.home + "'")
		checkpointCount := readMetric(t, other, "domicile_checkpoints_total")
		waitUntil(t, other.Name+" has checkpointed and spooled the update", func() bool {
			return readMetric(t, other, "domicile_checkpoints_total") >= checkpointCount+3 &&
				slices.ContainsFunc(listSpools(), func(path string) bool { return len(listFilesWith(t, path, state)) > 0 })
		})
		applyFault(t, cluster.Kill, "eu")
		applyFault(t, cluster.Wipe, "eu-a")
		applyFault(t, cluster.Wipe, "eu-b")
		applyFault(t, cluster.Start, "eu")
		recoverOnceReady(t, cluster, "Region eu returns the commits")
		connect(t, cluster, "eu-b-1").requireRows("100", "SELECT count(*) FROM accounts WHERE state = '"+state+"'")
		requireEqualDigests(t, cluster)
		waitUntil(t, "the spools are removed", func() bool { return len(listSpools()) == 0 })
	}
}

func TestRecoverRevivesAZoneWhoseLogNodeWasDownPastTheRetention(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: []string{"eu"}, NodesPerZone: 2, CheckpointInterval: time.Second, LogRetention: 10 * time.Second,
	}})
	session, other := connect(t, cluster, "eu-a-1"), cluster.GetNode("eu-c-2")
	session.query("CREATE TABLE accounts (home region, id int, state text, PRIMARY KEY (home, id))")
	session.query("INSERT INTO accounts SELECT 'eu', id FROM generate_series(1, 100) id")
	waitForCheckpoints(t, cluster, 2)
	applyFault(t, cluster.Kill, "eu-c-1")
	session.query("UPDATE accounts SET state = 'updated' WHERE home = 'eu'")
	// A truncation is durable from the next segment on, which starts within 10 s.
	for range 30 {
		checkpointCount := readMetric(t, other, "domicile_checkpoints_total")
		waitUntil(t, other.Name+" has checkpointed", func() bool { return readMetric(t, other, "domicile_checkpoints_total") > checkpointCount })
	}
	applyFault(t, cluster.Kill, "eu")
	applyFault(t, cluster.Wipe, "eu-a")
	applyFault(t, cluster.Wipe, "eu-b")
	applyFault(t, cluster.Start, "eu")
	recoverOnceReady(t, cluster, "Region eu returns the commits")
	connect(t, cluster, "eu-b-1").requireRows("100", "SELECT count(*) FROM accounts WHERE state = 'updated'")
	requireEqualDigests(t, cluster)
}

// removeSpools deletes the spools that a late heartbeat or an executor's failover has started on the named node. If there
// are any, it first lets the node checkpoint, and kills it.
func removeSpools(t *testing.T, cluster *devtest.Cluster, name string) {
	t.Helper()
	node := cluster.GetNode(name)
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "log", "*.spool"))
	require.NoError(t, err)
	if len(paths) == 0 {
		return
	}
	checkpointCount := readMetric(t, node, "domicile_checkpoints_total")
	waitUntil(t, name+" has checkpointed", func() bool { return readMetric(t, node, "domicile_checkpoints_total") >= checkpointCount+2 })
	applyFault(t, cluster.Kill, name)
	for _, path := range paths {
		require.NoError(t, os.RemoveAll(path))
	}
}

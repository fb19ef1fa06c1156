package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestLogsDropPersonalSectionsWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: []string{"eu"}, CheckpointInterval: 500 * time.Millisecond, LogRetention: 2 * time.Second,
	}})
	faultyNode, healthyNode := cluster.GetNode("eu-c"), cluster.GetNode("eu-b")
	writer := connect(t, cluster, healthyNode.Name)
	writer.query("CREATE TABLE people (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	applyFault(t, cluster.Kill, faultyNode.Name)
	writer.query("INSERT INTO people VALUES ('eu', 1, 'retention-canary')")
	personalLog := filepath.Join(healthyNode.DataDirectory, raftlog.PersonalDirectory)
	countFiles := func() int {
		paths, err := filepath.Glob(filepath.Join(personalLog, "*.log"))
		require.NoError(t, err)
		return len(paths)
	}
	require.Positive(t, countFiles())
	waitUntil(t, "the personal section is deleted", func() bool { return countFiles() == 0 })

	applyFault(t, cluster.Start, faultyNode.Name)
	waitUntilHealthy(t, faultyNode)
	require.Positive(t, readMetric(t, faultyNode, snapshotMetric))
	connect(t, cluster, faultyNode.Name).requireRows("retention-canary", "SELECT name FROM people")
	requireEqualDigests(t, cluster)
}

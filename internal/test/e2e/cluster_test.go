package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/check"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// readMetric returns the value of a metric that has no labels.
func readMetric(t testing.TB, node devcluster.Node, name string) float64 {
	t.Helper()
	number, err := check.ReadMetric(t.Context(), node, name)
	require.NoError(t, err)
	return number
}

// waitForCheckpoints returns once every node has written count more checkpoints.
func waitForCheckpoints(t *testing.T, cluster *devtest.Cluster, count float64) {
	t.Helper()
	const name = "domicile_checkpoints_total"
	targets := map[devcluster.Node]float64{}
	for _, node := range cluster.ReadManifest().Nodes {
		targets[node] = readMetric(t, node, name) + count
	}
	for node, target := range targets {
		waitUntil(t, node.Name+" has checkpointed", func() bool { return readMetric(t, node, name) >= target })
	}
}

// requireEqualDigests checks that every zone has made the same writes, up to now, to every home.
func requireEqualDigests(t *testing.T, cluster *devtest.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	defer cancel()
	require.NoError(t, check.CompareDigests(ctx, cluster.ReadManifest()))
}

func killAllNodes(t *testing.T, cluster *devtest.Cluster) {
	t.Helper()
	for _, region := range cluster.GetSettings().Regions {
		_, err := cluster.Kill(region)
		require.NoError(t, err)
	}
}

// restartAllNodes kills every node with SIGKILL and starts it again.
func restartAllNodes(t *testing.T, cluster *devtest.Cluster) {
	t.Helper()
	killAllNodes(t, cluster)
	time.Sleep(200 * time.Millisecond)
	require.NoError(t, cluster.Up(t.Context()))
}

package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/devcluster"
	"github.com/domicile-db/domicile/internal/devcluster/devtest"
	"github.com/domicile-db/domicile/internal/executor"
	"github.com/domicile-db/domicile/internal/shard"
	"github.com/domicile-db/domicile/internal/txn"
)

func fetch(t *testing.T, node devcluster.Node, path string) []byte {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.HTTPURL+path, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return body
}

// readMetric returns the value of a metric that has no labels.
func readMetric(t *testing.T, node devcluster.Node, name string) float64 {
	t.Helper()
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindSubmatch(fetch(t, node, "/metrics"))
	require.NotNil(t, match, name)
	number, err := strconv.ParseFloat(string(match[1]), 64)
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
	nodes := cluster.ReadManifest().Nodes
	fetchDigests := func(node devcluster.Node) (digests map[string]shard.Digest) {
		require.NoError(t, json.Unmarshal(fetch(t, node, "/digests"), &digests))
		return digests
	}
	var limit txn.Seal
	end := executor.ReadClock()
	waitUntil(t, "a digest window has closed", func() bool {
		limit = fetchDigests(nodes[0])[nodes[0].Region].FinalBelow
		return limit.Time > end
	})
	sumsByZone := map[string]map[string]uint64{}
	for _, node := range nodes {
		require.Zero(t, readMetric(t, node, "domicile_missing_personal_values_total"), node.Name)
		if sumsByZone[node.Zone] == nil {
			sumsByZone[node.Zone] = map[string]uint64{}
		}
		for _, home := range cluster.Settings().Regions {
			var sum uint64
			waitUntil(t, node.Name+" has executed the log of "+home, func() (isFinal bool) {
				digest := fetchDigests(node)[home]
				sum, isFinal = digest.SumBelow(limit)
				return isFinal
			})
			sumsByZone[node.Zone][home] += sum
		}
	}
	for zone, sums := range sumsByZone {
		require.Equal(t, sumsByZone[nodes[0].Zone], sums, zone)
		require.NotZero(t, sums[nodes[0].Region], "the digests must cover some writes")
	}
}

// restartAllNodes kills every node with SIGKILL and starts it again.
func restartAllNodes(t *testing.T, cluster *devtest.Cluster) {
	t.Helper()
	for _, region := range cluster.Settings().Regions {
		_, err := cluster.Kill(region)
		require.NoError(t, err)
	}
	time.Sleep(200 * time.Millisecond)
	require.NoError(t, cluster.Up(t.Context()))
}

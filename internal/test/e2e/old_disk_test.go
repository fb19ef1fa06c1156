package e2e

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// fetchHealth returns the status code and the body of /healthz, or 0 if the node does not answer.
func fetchHealth(t *testing.T, node devcluster.Node) (int, string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.HTTPURL+"/healthz", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, ""
	}
	body, _ := io.ReadAll(response.Body) // The node may be killed meanwhile.
	require.NoError(t, response.Body.Close())
	return response.StatusCode, string(body)
}

// waitUntilReasonIsGiven returns once node has reason in /healthz, and has waited long enough to log it.
func waitUntilReasonIsGiven(t *testing.T, node devcluster.Node, reason string) {
	t.Helper()
	waitUntil(t, node.Name+" reports that its replicas "+reason, func() bool {
		_, body := fetchHealth(t, node)
		return strings.Contains(body, reason) && len(listFilesWith(t, node.LogFile, reason)) > 0
	})
}

// copyDisk copies the data directory of a running node, and returns the function that restores the copy.
func copyDisk(t *testing.T, cluster *devtest.Cluster, name string) (restoreDisk func()) {
	directory, backup := cluster.GetNode(name).DataDirectory, t.TempDir()
	applyFault(t, cluster.Pause, name)
	require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
	applyFault(t, cluster.Resume, name)
	return func() {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.CopyFS(directory, os.DirFS(backup)))
	}
}

// eu-c misses a commit, eu-a is down, and eu-b returns without the commit. One region has no witness.
func TestOldDiskWaitsForTheOnlyCopyOfACommit(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	session := connect(t, cluster, "eu-a")
	session.query("CREATE TABLE counters (id bigint PRIMARY KEY)")
	applyFault(t, cluster.Kill, "eu-c")
	restoreDisk := copyDisk(t, cluster, "eu-b-1")
	session.query("INSERT INTO counters VALUES (1)")
	applyFault(t, cluster.Kill, "eu")
	for _, restart := range []struct {
		stop           func(selector string) ([]string, error)
		expectedReason string
	}{
		{cluster.Kill, "have lost data and wait for eu-a-1"},
		{cluster.PowerOff, "have not verified that the disk is current and wait for eu-a-1"},
	} {
		applyFault(t, restart.stop, "eu-b")
		restoreDisk()
		applyFault(t, cluster.Start, "eu-b")
		applyFault(t, cluster.Start, "eu-c")
		waitUntilReasonIsGiven(t, cluster.GetNode("eu-b"), restart.expectedReason)
		require.Zero(t, readMetric(t, cluster.GetNode("eu-c"), "domicile_led_logs"))
	}
	require.NoError(t, cluster.Up(t.Context()))
	connect(t, cluster, "eu-b").requireRows("1", "SELECT id FROM counters")

	// With its mark, the same node needs no third zone.
	applyFault(t, cluster.Kill, "eu-a")
	applyFault(t, cluster.Kill, "eu-b")
	applyFault(t, cluster.Start, "eu-b")
	waitUntilHealthy(t, cluster.GetNode("eu-b"))
	connect(t, cluster, "eu-b").query("INSERT INTO counters VALUES (2)")
}

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/server/membership"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// No log has forked, so only the generation can stop eu-a. It is running at the exclusion, and us-c is down.
func TestNodeOnAnAbandonedDiskExits(t *testing.T) {
	t.Parallel()
	const expectedError = "a recovery has abandoned this data directory"
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	connect(t, cluster, "eu-b").query("CREATE TABLE counters (home region, id bigint, PRIMARY KEY (home, id))")
	applyFault(t, cluster.Kill, "us-c")
	clusterFile, err := config.Load(filepath.Join(cluster.GetDirectory(), "config.json"))
	require.NoError(t, err)
	client, err := membership.NewClient(clusterFile)
	require.NoError(t, err)
	require.NoError(t, client.ExcludeAbandonedDisks(t.Context(), []string{"eu"}, []string{"eu-b-1", "eu-c-1", "us-a-1", "us-b-1"}))
	waitUntil(t, "eu-a has exited", func() bool {
		output, err := os.ReadFile(cluster.GetNode("eu-a").LogFile)
		return err == nil && strings.Contains(string(output), expectedError)
	})
	connect(t, cluster, "eu-b").query("INSERT INTO counters VALUES ('eu', 1), ('us', 1)")

	applyFault(t, cluster.Kill, "eu-a")
	require.ErrorContains(t, cluster.Up(t.Context()), expectedError)
	applyFault(t, cluster.Wipe, "eu-a")
	require.NoError(t, cluster.Up(t.Context()))
	for _, zone := range []string{"eu-a", "us-c"} {
		connect(t, cluster, zone).requireRows("2", "SELECT count(*) FROM counters")
	}
}

// eu-c has every entry of eu-a, so no log can tell that eu-a was abandoned.
func TestRecoverExcludesTheDiskOfASilentNode(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	applyFault(t, cluster.Kill, "eu-a")
	connect(t, cluster, "eu-c").query("CREATE TABLE counters (id bigint PRIMARY KEY)")
	connect(t, cluster, "eu-c").query("INSERT INTO counters VALUES (1)")
	applyFault(t, cluster.Wipe, "eu-b")
	applyFault(t, cluster.Start, "eu-b")
	waitUntilReasonIsGiven(t, cluster.GetNode("eu-b"), "have lost data and wait for eu-a-1")
	output, err := runOperatorCommand(t, cluster, "recover", "eu", "--accept-data-loss")
	require.NoError(t, err, output)
	require.ErrorContains(t, cluster.Up(newProgressContext(t)), "a recovery has abandoned this data directory")

	killAllNodes(t, cluster)
	output, err = runOperatorCommand(t, cluster, append([]string{"salvage", "--region", "eu", "--output", t.TempDir()}, listDataDirectories(cluster, "eu")...)...)
	require.Error(t, err)
	require.Contains(t, output, "are from before and after a recovery")
}

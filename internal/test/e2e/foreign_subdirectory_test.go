package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestNodeWithASubdirectoryOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	restartAllNodes(t, cluster)
	changeAllDisks(t, cluster, func(directory string) { require.NoError(t, os.Rename(directory, directory+".earlier")) })
	require.NoError(t, cluster.Up(t.Context()))
	connect(t, cluster, "eu-b").query("CREATE TABLE counters (id bigserial PRIMARY KEY)")

	faultyNode, healthyNodes := cluster.GetNode("eu-a"), cluster.ReadManifest().Nodes[1:]
	for _, names := range [][]string{{"log", "personal-log"}, checkpointDirectories} {
		applyFault(t, cluster.Kill, faultyNode.Name)
		for _, name := range names {
			path := filepath.Join(faultyNode.DataDirectory, name)
			require.NoError(t, os.RemoveAll(path))
			require.NoError(t, os.Rename(filepath.Join(faultyNode.DataDirectory+".earlier", name), path))
		}
		require.ErrorContains(t, cluster.Up(newProgressContext(t)), "belongs to another cluster, in part: "+filepath.Join(faultyNode.DataDirectory, names[0]))
		connect(t, cluster, "eu-b").query("INSERT INTO counters DEFAULT VALUES")
	}
	applyFault(t, cluster.Wipe, faultyNode.Name)
	require.NoError(t, cluster.Up(t.Context()))
	connect(t, cluster, faultyNode.Name).requireRows("2", "SELECT count(*) FROM counters")
	require.Equal(t, healthyNodes, cluster.ReadManifest().Nodes[1:], "no other process may have restarted")
}

package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestNodeStopsOnACheckpointFromACopyOfTheCluster(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, CheckpointInterval: 300 * time.Millisecond}})
	runCluster := func() {
		require.NoError(t, cluster.Up(newProgressContext(t)))
		waitForCheckpoints(t, cluster, 2)
	}
	changeAllDisks(t, cluster, func(directory string) { require.NoError(t, os.CopyFS(directory+".original", os.DirFS(directory))) })
	runCluster()
	applyFault(t, cluster.PowerOff, "eu")
	changeAllDisks(t, cluster, func(directory string) {
		require.NoError(t, os.Rename(directory, directory+".copy"))
		require.NoError(t, os.Rename(directory+".original", directory))
	})
	runCluster()

	node := cluster.GetNode("eu-c")
	applyFault(t, cluster.Kill, node.Name)
	for _, name := range []string{"rows", "personal"} {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, name)))
		require.NoError(t, os.Rename(filepath.Join(node.DataDirectory+".copy", name), filepath.Join(node.DataDirectory, name)))
	}
	applyFault(t, cluster.Start, node.Name)
	waitUntil(t, "eu-c has refused the checkpoint", func() bool {
		return len(listFilesWith(t, node.LogFile, "checkpoint is from a copy of the cluster")) > 0
	})
}

package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// An empty disk has no layout to compare with the cluster file, so only the peers can refuse it.
func TestNodeWithAnotherLayoutIsRefused(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{})
	connect(t, cluster, "us-a").query("CREATE TABLE owners (name text PRIMARY KEY)")
	connect(t, cluster, "us-a").query("INSERT INTO owners VALUES ('current')")
	original, err := os.ReadFile(filepath.Join(cluster.GetDirectory(), "config.json"))
	require.NoError(t, err)

	for key, value := range map[string]any{"regions": []string{"br", "us", "eu"}, "partitions_per_home": 2, "virtual_nodes_per_zone": 2} {
		applyFault(t, cluster.Wipe, "us-c-1")
		var settings map[string]any
		require.NoError(t, json.Unmarshal(original, &settings))
		settings[key] = value
		edited, err := json.Marshal(settings)
		require.NoError(t, err)
		path := filepath.Join(cluster.GetDirectory(), "edited.json")
		require.NoError(t, os.WriteFile(path, edited, 0o600))
		output, err := exec.CommandContext(newProgressContext(t), devtest.BuildExecutable(t), "node", "--config", path, "--name", "us-c-1").CombinedOutput()
		require.Error(t, err, key)
		require.Contains(t, string(output), "the cluster file has another layout than the cluster", key)
		require.NotContains(t, string(output), "adopted a cluster ID", key)
	}

	applyFault(t, cluster.Wipe, "us-c-1")
	require.NoError(t, cluster.Up(newProgressContext(t)))
	connect(t, cluster, "us-c-1").requireRows("current", "SELECT name FROM owners")
}

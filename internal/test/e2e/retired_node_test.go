package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/server/membership"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestReplacedNodeEndsALongDrain(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	_, err := cluster.AddNode(newProgressContext(t), "eu-a", true)
	require.NoError(t, err)
	leaving := cluster.GetNode("eu-a-1")
	applyFault(t, cluster.Kill, leaving.Name)

	edited, err := config.Load(filepath.Join(cluster.GetDirectory(), "config.json"))
	require.NoError(t, err)
	edited.ConnectionDrainS = 1800
	content, err := json.Marshal(edited)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "config.json")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	process := exec.CommandContext(t.Context(), devtest.BuildExecutable(t), "node", "--config", path, "--name", leaving.Name)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	waitUntilHealthy(t, leaving)
	session := connect(t, cluster, leaving.Name)
	session.query("CREATE TABLE trips (id bigserial PRIMARY KEY)")

	client, err := cluster.NewMembershipClient()
	require.NoError(t, err)
	removed, ctx := make(chan error, 1), newProgressContext(t)
	go func() {
		_, err := client.ApplyChange(ctx, membership.Change{Leave: leaving.Name})
		removed <- err
	}()
	for err == nil && ctx.Err() == nil {
		_, err = session.queryAvailable("INSERT INTO trips DEFAULT VALUES")
	}
	require.Equal(t, "57P01", getCode(err), "%v", err)
	require.NoError(t, <-removed)
	require.NoDirExists(t, filepath.Join(leaving.DataDirectory, "personal"))
}

func TestMonitoringShowsEverythingThatHoldsBackThePurge(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, VirtualNodesPerZone: 2}})
	session := connect(t, cluster, "eu-b")
	session.query("CREATE TABLE riders (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	_, err := cluster.AddNode(newProgressContext(t), "eu-a", true)
	require.NoError(t, err)
	applyFault(t, cluster.Kill, "eu-a-1")
	output, err := runOperatorCommand(t, cluster, "member", "remove", "eu-a-1")
	require.NoError(t, err, output)

	t.Run("status names a dead node without virtual nodes", func(t *testing.T) {
		waitUntil(t, "status names eu-a-1", func() bool {
			output, err := runOperatorCommand(t, cluster, "status")
			require.Error(t, err, output)
			return strings.Contains(output, "eu-a-1: its old files hold back every purge")
		})
	})
	t.Run("the metric counts the erasures of all virtual nodes", func(t *testing.T) {
		const erasureCount = 20
		eraser := connect(t, cluster, "eu-b")
		for id := range erasureCount {
			eraser.query(fmt.Sprintf("CALL domicile.erase('riders', 'eu', %d)", id))
		}
		waitUntil(t, "eu-b counts all erasures", func() bool {
			return readMetric(t, cluster.GetNode("eu-b"), "domicile_unpurged_erasures") == erasureCount
		})
	})
}

package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

// Nodes that are built with the race detector run the reference load while one is killed and another is
// wiped. Then all of them drain.
func TestNodesHaveNoDataRace(t *testing.T) {
	reportPrefix := filepath.Join(t.TempDir(), "race")
	defer func() {
		paths, err := filepath.Glob(reportPrefix + "*")
		require.NoError(t, err)
		for _, path := range paths {
			report, err := os.ReadFile(path)
			require.NoError(t, err)
			t.Errorf("a process has reported a data race:\n%s", report)
		}
	}()
	cluster := devtest.Start(t, devtest.Options{
		Executable: devtest.BuildRaceExecutable(t), Environment: []string{"GORACE=log_path=" + reportPrefix},
		Settings: devcluster.Settings{Regions: []string{"eu", "us"}, CheckpointInterval: time.Second},
	})
	target := buildTarget(cluster)
	require.NoError(t, workload.Load(t.Context(), target, 200))
	run := startWorkload(t, target, workload.RunOptions{Rate: 15, Duration: 10 * time.Second, CrossBorderPercent: 30, Seed: 1})
	for _, stopNode := range []func() ([]string, error){
		func() ([]string, error) { return cluster.Kill("eu-a-1") },
		func() ([]string, error) { return cluster.Wipe("us-b-1") },
	} {
		waitForCheckpoints(t, cluster, 2)
		_, err := stopNode()
		require.NoError(t, err)
		require.NoError(t, cluster.Up(newProgressContext(t)))
	}
	run.waitForEnd(t)
	require.Positive(t, run.measurements.Latencies["cross_border"].Count)
	requireEqualDigests(t, cluster)
	require.NoError(t, cluster.Down())
}

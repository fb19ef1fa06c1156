package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

// Every node is killed twice under the reference load, with cross-border transactions in flight and
// with checkpoints that the nodes took at different times.
func TestAcknowledgedWritesSurviveSIGKILLOfEveryNode(t *testing.T) {
	for _, settings := range []devcluster.Settings{
		{Regions: []string{"eu", "us", "br"}, NodesPerZone: 1, Partitions: 1},
		{Regions: []string{"eu", "br"}, NodesPerZone: 2, Partitions: 2},
	} {
		t.Run(fmt.Sprintf("%d nodes a zone", settings.NodesPerZone), func(t *testing.T) {
			settings.RTT, settings.CheckpointInterval = devcluster.RTTZalenta, 2*time.Second
			cluster := devtest.Start(t, devtest.Options{Settings: settings})
			target := buildTarget(cluster)
			require.NoError(t, workload.Load(t.Context(), target, 3000))

			run := startWorkload(t, target, workload.RunOptions{Rate: 150, Duration: 25 * time.Second, CrossBorderPercent: 30, Seed: 1})
			for range 2 {
				time.Sleep(6 * time.Second)
				restartAllNodes(t, cluster)
			}
			run.waitForEnd(t)
			measurements := run.measurements
			require.Positive(t, measurements.Latencies["cross_border"].Count)
			require.Positive(t, measurements.Transactions.Unknown, "the kills must interrupt some transactions")

			requireEqualDigests(t, cluster)
			requireInvariants(t, target, run.history)
		})
	}
}

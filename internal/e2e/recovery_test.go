package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/devcluster"
	"github.com/domicile-db/domicile/internal/devcluster/devtest"
	"github.com/domicile-db/domicile/internal/workload"
)

func buildTarget(cluster *devtest.Cluster) workload.Target {
	var target workload.Target
	for _, name := range cluster.Settings().Regions {
		region := workload.Region{Name: name}
		for _, node := range cluster.ReadManifest().Nodes {
			if node.Region == name {
				region.GatewayURLs = append(region.GatewayURLs, node.SQLURL)
			}
		}
		target.Regions = append(target.Regions, region)
	}
	return target
}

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

			var measurements *workload.Measurements
			var history *workload.History
			var group errgroup.Group
			started := make(chan struct{})
			group.Go(func() (err error) {
				measurements, history, err = workload.Run(t.Context(), target, workload.RunOptions{
					Rate: 150, Duration: 25 * time.Second, CrossBorderPercent: 30, Seed: 1, OnStart: func() { close(started) },
				})
				return err
			})
			select {
			case <-started:
			case <-time.After(progressTimeout):
				require.NoError(t, group.Wait())
			}
			for range 2 {
				time.Sleep(6 * time.Second)
				restartAllNodes(t, cluster)
			}
			require.NoError(t, group.Wait())
			require.Positive(t, measurements.Latencies["cross_border"].Count)
			require.Positive(t, measurements.Transactions.Unknown, "the kills must interrupt some transactions")

			requireEqualDigests(t, cluster)
			verification, err := workload.Verify(t.Context(), target, history)
			require.NoError(t, err)
			require.Empty(t, verification.ListViolated(), "%+v", verification)
		})
	}
}

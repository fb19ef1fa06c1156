package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

func buildTarget(cluster *devtest.Cluster) workload.Target {
	var target workload.Target
	for _, name := range cluster.GetSettings().Regions {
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

// workloadRun is a run of the reference workload in the background. Its results are valid after waitForEnd.
type workloadRun struct {
	group        errgroup.Group
	measurements *workload.Measurements
	history      *workload.History
}

// startWorkload returns once the run sends operations.
func startWorkload(t *testing.T, target workload.Target, options workload.RunOptions) *workloadRun {
	t.Helper()
	run, started := &workloadRun{}, make(chan struct{})
	options.OnStart = func() { close(started) }
	run.group.Go(func() (err error) {
		run.measurements, run.history, err = workload.Run(t.Context(), target, options)
		return err
	})
	select {
	case <-started:
	case <-time.After(progressTimeout):
		run.waitForEnd(t)
	}
	return run
}

func (r *workloadRun) waitForEnd(t *testing.T) {
	t.Helper()
	require.NoError(t, r.group.Wait())
}

func requireInvariants(t *testing.T, target workload.Target, histories ...*workload.History) {
	t.Helper()
	verification, err := workload.Verify(t.Context(), target, histories...)
	require.NoError(t, err)
	require.Empty(t, verification.ListViolated(), "%+v", verification)
}

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/devcluster"
	"github.com/domicile-db/domicile/internal/devcluster/devtest"
	"github.com/domicile-db/domicile/internal/workload"
)

// One warehouse a region makes concurrent orders guess the same order ID, and two nodes a zone exchange their rows.
func TestContendedWorkloadsKeepTheirInvariants(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, NodesPerZone: 2}})
	for _, scenario := range []workload.ScenarioOptions{
		{Name: "hot-account", Size: 1000}, {Name: "transfers", Size: 1000, ZipfExponent: 1.1}, {Name: "tpcc", Size: 1}, {Name: "tpcc-interactive", Size: 1},
	} {
		t.Run(scenario.Name, func(t *testing.T) {
			report, err := workload.RunScenario(t.Context(), buildTarget(cluster), scenario,
				workload.RunOptions{Rate: 200, Duration: 1500 * time.Millisecond, CrossBorderPercent: 10, Seed: 1})
			require.NoError(t, err)
			require.True(t, report.InvariantsHold, "%+v", report.Invariants)
			require.Positive(t, report.Latencies["local"].Count)
			require.Positive(t, report.Latencies["cross_border"].Count)
		})
	}
}

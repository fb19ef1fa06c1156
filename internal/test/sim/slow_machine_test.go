package sim_test

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

var slowMachineSeedCount = flag.Uint64("slow-machine-seeds", 3, "the number of seeds with slow machines, from -first-seed")

func TestSlowMachinesMatchSerialExecution(t *testing.T) {
	t.Parallel()
	deriveOptions := func(seed uint64) sim.Options {
		return sim.Options{
			Seed: seed, RegionCount: 3, NodesPerZone: 2 - int(seed/3%2), PartitionCount: 1 + int(seed/6%2), LoadDuration: 16 * time.Second, Scenario: sim.SlowMachines,
		}
	}
	runSeeds(t, *slowMachineSeedCount, deriveOptions, func(t *testing.T, summary sim.Summary) {
		require.Positive(t, summary.CheckedCutCount)
	})
}

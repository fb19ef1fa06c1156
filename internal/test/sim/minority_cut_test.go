package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

func runQuorumSeeds(t *testing.T, count uint64, scenario sim.Scenario) {
	t.Parallel()
	runSeeds(t, count, func(seed uint64) sim.Options {
		return sim.Options{
			Seed: seed, RegionCount: 5 + int(seed%3/2), NodesPerZone: 1, PartitionCount: 1 + int(seed%4/3),
			LoadDuration: 16 * time.Second, Scenario: scenario, HasClientTimeouts: seed%2 == 1,
		}
	}, func(t *testing.T, summary sim.Summary) { require.Positive(t, summary.ViewChangeCount) })
}

func TestWitnessQuorumSettlesWhileAMinorityIsCutOff(t *testing.T) {
	runQuorumSeeds(t, *cutSeedCount, sim.MinorityCuts)
}

func TestWitnessQuorumSettlesWhileOneRegionIsCutOff(t *testing.T) {
	runQuorumSeeds(t, *cutSeedCount/2, sim.RegionCuts)
}

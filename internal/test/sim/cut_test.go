package sim_test

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

var cutSeedCount = flag.Uint64("cut-seeds", 4, "the number of seeds with region cuts, from -first-seed; half as many run each other scenario")

func deriveCutOptions(seed uint64, scenario sim.Scenario, duration time.Duration) sim.Options {
	return sim.Options{
		Seed: seed, RegionCount: 3 + int(seed%4/3), PartitionCount: 1 + int(seed%3/2), NodesPerZone: 1 + int(seed%5/4),
		LoadDuration: duration, Scenario: scenario, HasClientTimeouts: seed%2 == 1,
	}
}

func runCutSeeds(t *testing.T, count uint64, scenario sim.Scenario, duration time.Duration, checkSummary func(*testing.T, sim.Summary)) {
	t.Parallel()
	runSeeds(t, count, func(seed uint64) sim.Options { return deriveCutOptions(seed, scenario, duration) }, checkSummary)
}

func TestMajoritySettlesWhileARegionIsCutOff(t *testing.T) {
	runCutSeeds(t, *cutSeedCount, sim.RegionCuts, 24*time.Second, func(t *testing.T, summary sim.Summary) {
		require.Positive(t, summary.ViewChangeCount)
		require.Positive(t, summary.FencedCount)
	})
}

func requireCheckedCut(t *testing.T, summary sim.Summary) {
	require.Positive(t, summary.CheckedCutCount)
}

func TestOneCutLinkStopsNothing(t *testing.T) {
	runCutSeeds(t, *cutSeedCount/2, sim.LinkCuts, 14*time.Second, requireCheckedCut)
}

func TestPartialCutStopsNoGateway(t *testing.T) {
	runCutSeeds(t, *cutSeedCount, sim.PartialCuts, 20*time.Second, requireCheckedCut)
}

func TestWorldCommitsWhileItsLeadersRegionHasNoQuorum(t *testing.T) {
	runCutSeeds(t, *cutSeedCount/2, sim.QuorumLosses, 12*time.Second, requireCheckedCut)
}

func TestCrossRegionLogsSurviveAZoneOfEveryRegionOrARegionAndAZone(t *testing.T) {
	t.Parallel()
	runSeeds(t, *cutSeedCount/2, func(seed uint64) sim.Options {
		return sim.Options{Seed: seed, RegionCount: 6 - int(seed/2%4), NodesPerZone: 1, PartitionCount: 1, LoadDuration: 12 * time.Second, Scenario: sim.ZoneLosses}
	}, requireCheckedCut)
}

func TestSlowLeaderHandsOver(t *testing.T) {
	runCutSeeds(t, *cutSeedCount/2, sim.SlowLeaders, 12*time.Second, requireCheckedCut)
}

func TestSlowGlobalLeaderDelaysNoReadmission(t *testing.T) {
	runCutSeeds(t, *cutSeedCount/2, sim.SlowGlobalLeaders, 12*time.Second, requireCheckedCut)
}

// A defect shows only if a cut strikes a transaction in the right state, so each gets several seeds.
func TestPlantedFenceDefectsAreCaught(t *testing.T) {
	t.Parallel()
	const disagreement = "a fence aborts it|serial execution|digests"
	for name, test := range map[string]struct {
		scenario sim.Scenario
		defect   sim.Defect
		expected string
	}{
		"no certification": {sim.RegionCuts, sim.SkipCertification, disagreement},
		"no freeze":        {sim.RegionCuts, sim.SkipFreeze, disagreement},
		"no reports":       {sim.RegionCuts, sim.DropReports, "not settled|did not finish"},
		"no detour":        {sim.LinkCuts, sim.DropDetours, "committed nothing"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var err error
			for seed := uint64(0); seed < 8 && err == nil; seed++ {
				_, err = sim.Run(sim.Options{
					Seed: seed, RegionCount: 3, NodesPerZone: 1, PartitionCount: 1, LoadDuration: 16 * time.Second,
					Scenario: test.scenario, Defect: test.defect,
				})
			}
			t.Log(err)
			require.Error(t, err)
			require.Regexp(t, test.expected, err.Error())
		})
	}
}

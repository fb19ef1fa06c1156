package sim_test

import (
	"flag"
	"fmt"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

// Twelve consecutive seeds cover every cluster shape with one partition.
var disasterSeedCount = flag.Uint64("disaster-seeds", 12, "the number of seeds that TestRecoveryKeepsItsPromises runs")

func TestRecoveryKeepsItsPromises(t *testing.T) {
	var runCount, refusalCount atomic.Int64
	// A refusal is correct if its reason is true, but exercises no recovery. Rounding up lets a single seed refuse.
	t.Cleanup(func() {
		require.LessOrEqual(t, refusalCount.Load(), (runCount.Load()+3)/4, "three quarters of the recoveries must complete")
	})
	for seed := *firstSeed; seed < *firstSeed+*disasterSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := sim.Options{Seed: seed, RegionCount: []int{1, 2, 2, 3, 3, 3}[seed%6], NodesPerZone: 1 + int(seed/6%2), PartitionCount: 1 + int(seed%13/12)}
			summary, err := sim.RunRecovery(options, sim.RandomLoss)
			t.Logf("%+v", summary)
			if runCount.Add(1); summary.Obstacles != nil {
				refusalCount.Add(1)
			}
			require.NoError(t, err)
		})
	}
}

// Each disaster must pass without its defect in every seed that is tried, and fail with it in one. In some
// schedules another check notices the defect first.
func TestPlantedDefectsOfARecoveryAreCaught(t *testing.T) {
	for name, test := range map[string]struct {
		defect                    sim.Defect
		disaster                  sim.Disaster
		regionCount, nodesPerZone int
		expected                  string
	}{
		"mirror's end":    {sim.OmitMirrorEnd, sim.LostCertificate, 3, 1, "serial execution|did not state|diverged|different writes"},
		"mirror's freeze": {sim.OmitMirrorFreeze, sim.LostFreeze, 3, 1, "did not state|diverged|different writes"},
		"era check":       {sim.OmitEraCheck, sim.LostGlobalWrite, 2, 1, "serial execution"},
		"intact logs":     {sim.OmitIntactLogs, sim.LostFragment, 3, 1, "serial execution"},
		"verdicts":        {sim.OmitVerdicts, sim.LostGlobalWrite, 2, 1, "serial execution"},
		"generation":      {sim.OmitGenerationCheck, sim.LostFragment, 3, 1, "forked"},
		"dependencies":    {sim.OmitInheritedDependencies, sim.LostInputs, 2, 2, "diverged|different writes|serial execution"},
		"peer state":      {sim.KeepPeerState, sim.LostPeers, 1, 2, "diverged|different writes|serial execution"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var err error
			for seed := *firstSeed; seed < *firstSeed+12 && !regexp.MustCompile(test.expected).MatchString(fmt.Sprint(err)); seed++ {
				options := sim.Options{Seed: seed, RegionCount: test.regionCount, NodesPerZone: test.nodesPerZone, PartitionCount: 1}
				options.ReplaysLocalRecords = test.defect == sim.OmitVerdicts
				summary, correctErr := sim.RunRecovery(options, test.disaster)
				t.Logf("%+v", summary)
				require.NoError(t, correctErr)
				options.Defect = test.defect
				_, err = sim.RunRecovery(options, test.disaster)
			}
			t.Log(err)
			require.Error(t, err)
			require.Regexp(t, test.expected, err.Error())
		})
	}
}

// With three nodes a zone, the only replica without lost batches may need discarded inputs. The command must then refuse
// instead of advising the removal of the other checkpoints (F530).
func TestRecoveryTrustsOnlyReplicasThatCanFinishTheirReplay(t *testing.T) {
	t.Parallel()
	const firstSeed, seedCount = 113, 8
	var refusalCount atomic.Int64
	t.Run("seeds", func(t *testing.T) {
		for seed := uint64(firstSeed); seed < firstSeed+seedCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				summary, err := sim.RunRecovery(sim.Options{Seed: seed, RegionCount: 2, NodesPerZone: 3, PartitionCount: 1}, sim.LostInputs)
				require.NoError(t, err)
				if summary.Obstacles != nil {
					refusalCount.Add(1)
				}
			})
		}
	})
	require.Less(t, refusalCount.Load(), int64(seedCount), "no recovery has completed")
}

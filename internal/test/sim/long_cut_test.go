package sim_test

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

var longCutSeedCount = flag.Uint64("long-cut-seeds", 3, "the number of seeds with a cut past retention, from -first-seed")

func deriveLongCutOptions(seed uint64) sim.Options {
	return sim.Options{
		Seed: seed, RegionCount: 2 + int(seed%2), NodesPerZone: 1 + int(seed%7/6), PartitionCount: 1 + int(seed%5/3),
		HasUnequalRegions: seed%3 == 2, HasClientTimeouts: seed%4 >= 2,
		LoadDuration: 48 * time.Second, Scenario: sim.LongCut, RegionRetentionBytes: 64 << 10,
	}
}

func requireHomeTransfer(t *testing.T, summary sim.Summary) {
	require.Positive(t, summary.HomeTransferCount)
}

func TestRegionThatIsCutOffPastRetentionCopiesTheOtherHomes(t *testing.T) {
	t.Parallel()
	runSeeds(t, *longCutSeedCount, deriveLongCutOptions, requireHomeTransfer)
}

func TestCopyThatOmitsRowsIsCaught(t *testing.T) {
	t.Parallel()
	options := deriveLongCutOptions(*firstSeed)
	options.Defect = sim.DropCopiedRows
	_, err := sim.Run(options)
	require.Error(t, err)
	require.Regexp(t, "diverged|serial execution", err.Error())
}

func TestCutWithinRetentionHealsByReplay(t *testing.T) {
	t.Parallel()
	options := deriveLongCutOptions(1)
	options.RegionRetentionBytes, options.LoadDuration = 0, 34*time.Second
	summary, err := sim.Run(options)
	require.NoError(t, err)
	require.Zero(t, summary.HomeTransferCount)
}

func TestMirrorWithoutAQuorumPastRetentionRecovers(t *testing.T) {
	t.Parallel()
	deriveOptions := func(seed uint64) sim.Options {
		return sim.Options{
			Seed: seed, RegionCount: 3, NodesPerZone: 1 + int(seed%3/2), PartitionCount: 1 + int(seed%5/4),
			LoadDuration: 45 * time.Second, Scenario: sim.StalledMirror, RegionRetentionBytes: 64 << 10,
		}
	}
	runSeeds(t, *longCutSeedCount, deriveOptions, requireHomeTransfer)
}

func TestRegionThatRestartsDuringACutPastRetentionRecovers(t *testing.T) {
	t.Parallel()
	deriveOptions := func(seed uint64) sim.Options {
		return sim.Options{
			Seed: seed, RegionCount: []int{4, 3, 3, 4, 3, 4, 3, 6}[seed%8], NodesPerZone: 1, PartitionCount: 1 + int(seed%5/4),
			HasClientTimeouts: seed%3 == 0, LoadDuration: 55 * time.Second, Scenario: sim.RestartedCut, RegionRetentionBytes: 64 << 10,
		}
	}
	runSeeds(t, *longCutSeedCount, deriveOptions, requireHomeTransfer)
}

// runMirrorFaultSeeds runs scenario on the numbers of regions in regionCounts, in turn.
func runMirrorFaultSeeds(t *testing.T, scenario sim.Scenario, regionCounts ...int) {
	deriveOptions := func(seed uint64) sim.Options {
		return sim.Options{
			Seed: seed, RegionCount: regionCounts[seed%uint64(len(regionCounts))], NodesPerZone: 1, PartitionCount: 1 + int(seed%5/4),
			LoadDuration: 45 * time.Second, Scenario: scenario, RegionRetentionBytes: 64 << 10,
		}
	}
	runSeeds(t, *longCutSeedCount, deriveOptions, requireHomeTransfer)
}

func TestCutAfterLostProgressReportsRecovers(t *testing.T) {
	t.Parallel()
	runMirrorFaultSeeds(t, sim.UnreportedMirror, 2, 3)
}

func TestStalledMirrorRecoversAfterAThirdRegionCaughtUpFirst(t *testing.T) {
	t.Parallel()
	runMirrorFaultSeeds(t, sim.RecoveredThirdRegion, 3)
}

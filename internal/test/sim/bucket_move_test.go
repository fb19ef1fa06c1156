package sim_test

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

var bucketMoveSeedCount = flag.Uint64("bucket-move-seeds", 2, "the number of seeds of each test with moves of buckets, from -first-seed")

func deriveBucketMoveOptions(seed uint64) sim.Options {
	return sim.Options{
		Seed: seed, RegionCount: 2, NodesPerZone: 1 + int(seed%2), AddedSetCount: 2 - int(seed%2), PartitionCount: 1 + int(seed%5/4),
		LoadDuration: 24 * time.Second, LogRetention: time.Duration(1+seed%7) * 500 * time.Millisecond,
		HasClientTimeouts: seed%4 < 2, HasBlindErasures: seed%3 == 1, ReplaysCrossBorderRecords: seed%7 < 5,
	}
}

func requireSwitch(t *testing.T, summary sim.Summary) { require.Positive(t, summary.SwitchCount) }

func TestBucketMovesSurviveCrashes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runSeeds(t, *bucketMoveSeedCount, func(seed uint64) sim.Options {
		options := deriveBucketMoveOptions(seed)
		options.ChangeLogDirectory = directory
		return options
	}, requireSwitch)
}

func TestBucketMovesSurviveRegionCuts(t *testing.T) {
	t.Parallel()
	runSeeds(t, *bucketMoveSeedCount/2, func(seed uint64) sim.Options {
		options := deriveBucketMoveOptions(seed)
		options.Scenario, options.RegionCount, options.NodesPerZone, options.AddedSetCount = sim.RegionCuts, 3, 1, 1
		return options
	}, requireSwitch)
}

func TestBucketMovesSurviveCutPastRetention(t *testing.T) {
	t.Parallel()
	runSeeds(t, *bucketMoveSeedCount/2, func(seed uint64) sim.Options {
		options := deriveLongCutOptions(seed)
		options.AddedSetCount = 1
		return options
	}, requireHomeTransfer)
}

func TestBucketMoveDefectsAreCaught(t *testing.T) {
	t.Parallel()
	for name, defect := range map[string]sim.Defect{
		"no handoff": sim.ExecuteWithoutHandoff, "no changed rows": sim.SkipChangedRows, "foreign rows": sim.ScanForeignRows,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireFailingSeed(t, "serial execution|diverged|digests", func(seed uint64) sim.Options {
				options := deriveBucketMoveOptions(seed)
				options.Defect, options.LoadDuration = defect, 8*time.Second
				return options
			})
		})
	}
}

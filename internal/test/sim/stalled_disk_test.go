package sim_test

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

var stalledDiskSeedCount = flag.Uint64("stalled-disk-seeds", 4, "the number of seeds with stalled disks, from -first-seed")

func deriveStalledDiskOptions(seed uint64) sim.Options {
	return sim.Options{
		Seed: seed, RegionCount: 3, NodesPerZone: 1 + int(seed%2), PartitionCount: 1, LoadDuration: 24 * time.Second,
		Scenario: sim.StalledDisks, UnsavedBytes: int(seed/2%2) * (16 << 10),
	}
}

func TestStalledDiskStopsNoRegion(t *testing.T) {
	t.Parallel()
	runSeeds(t, *stalledDiskSeedCount, deriveStalledDiskOptions, func(t *testing.T, summary sim.Summary) {
		require.Positive(t, summary.CheckedCutCount)
	})
}

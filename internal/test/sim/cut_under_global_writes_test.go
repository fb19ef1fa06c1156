package sim_test

import (
	"testing"
	"time"

	"github.com/domicile-db/domicile/internal/test/sim"
)

func TestCopyPastRetentionFinishesUnderGlobalWrites(t *testing.T) {
	t.Parallel()
	deriveOptions := func(seed uint64) sim.Options {
		return sim.Options{
			Seed: seed, RegionCount: 3, NodesPerZone: 1 + int(seed%4/3), PartitionCount: 1, LoadDuration: 54 * time.Second,
			Scenario: sim.CutUnderGlobalWrites, RegionRetentionBytes: 64 << 10,
		}
	}
	runSeeds(t, *longCutSeedCount, deriveOptions, func(t *testing.T, summary sim.Summary) {
		requireHomeTransfer(t, summary)
		requireCheckedCut(t, summary)
	})
}

package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

func TestCrossRegionLogsServeOverSlowLinks(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*cutSeedCount/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := sim.Run(sim.Options{
				Seed: seed, RegionCount: 3, NodesPerZone: 1, PartitionCount: 1, LoadDuration: 30 * time.Second, Scenario: sim.SlowRegion,
				AddedRoundTrip: 1300*time.Millisecond + time.Duration(seed%2)*300*time.Millisecond, SlowsAllRegions: true,
			})
			require.NoError(t, err)
		})
	}
}

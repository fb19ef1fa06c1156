package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/test/sim"
)

// The run compares every seal with the true time. With two seeds in three, the region leads the global log.
func TestWrongClocksOfOneRegionMoveNoLog(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*cutSeedCount/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			summary, err := sim.Run(sim.Options{
				Seed: seed, RegionCount: 3, NodesPerZone: 1, PartitionCount: 1, LoadDuration: 25 * time.Second, Scenario: sim.SlowRegion,
				RegionClockError: []time.Duration{time.Hour, -20 * time.Second, 6 * time.Second, -time.Hour}[seed%4], SlowRegionOffset: txn.Home(seed % 3 / 2),
			})
			require.NoError(t, err)
			require.Equal(t, 1, summary.ClockFaultCount)
			for _, sample := range summary.Latencies {
				require.Less(t, sample.Latency, 2*time.Second, "%+v", sample)
			}
		})
	}
}

package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

func TestUnusableRegionDelaysNoEra(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]sim.Options{"slow": {AddedRoundTrip: 6 * time.Second}, "paused": {PausesSlowRegion: true}} {
		for seed := *firstSeed; seed < *firstSeed+*cutSeedCount/2; seed++ {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				t.Parallel()
				options := options
				options.Seed, options.RegionCount, options.NodesPerZone, options.PartitionCount = seed, 3, 1, 1
				options.LoadDuration, options.Scenario, options.SlowRegionOffset = 25*time.Second, sim.SlowRegion, 1
				summary, err := sim.Run(options)
				require.NoError(t, err)
				require.Less(t, summary.MaxEraLead, time.Second)
				require.NotEmpty(t, summary.Latencies)
				for _, sample := range summary.Latencies {
					require.Less(t, sample.Latency, 2*time.Second, "%+v", sample)
				}
			})
		}
	}
}

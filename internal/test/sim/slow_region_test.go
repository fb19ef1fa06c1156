package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/test/sim"
)

func computeP99(latencies []time.Duration) time.Duration {
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// The samples cover the whole fault with its start and its end. Three seeds in four slow the region of the
// global log's leader, and odd seeds add the 800 ms in each direction.
func TestSlowRegionDelaysNoOtherWork(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*cutSeedCount/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := sim.Options{
				Seed: seed, RegionCount: 6, NodesPerZone: 1, PartitionCount: 1, LoadDuration: 25 * time.Second, Scenario: sim.SlowRegion,
				AddedRoundTrip: time.Duration(1+seed%2) * 800 * time.Millisecond, SlowRegionOffset: txn.Home(seed % 4 / 3),
			}
			summary, err := sim.Run(options)
			require.NoError(t, err)
			require.Zero(t, summary.ViewChangeCount)

			var healthy, impaired []time.Duration
			var maxLocalLatency time.Duration
			var retryTimes []time.Duration
			for _, sample := range summary.Latencies {
				switch {
				case sample.Region == sample.Home:
					maxLocalLatency = max(maxLocalLatency, sample.Latency)
				case sample.StartedAt < -time.Second:
					healthy = append(healthy, sample.Latency)
				default:
					if impaired = append(impaired, sample.Latency); sample.LateCount > 0 {
						retryTimes = append(retryTimes, sample.StartedAt)
					}
				}
			}
			t.Logf("cross-border p99 %v, then %v; maximum %v; local maximum %v; %d retried, at %v",
				computeP99(healthy), computeP99(impaired), slices.Max(impaired), maxLocalLatency, len(retryTimes), retryTimes)
			// The promise is for 800 ms of round trip. Twice that makes the one late era cost more, and a slow us
			// moves the nearest witness of br from 150 to 200 ms.
			maxRatio := 1.1 + 0.1*float64(seed%2)
			require.LessOrEqual(t, computeP99(impaired).Seconds(), computeP99(healthy).Seconds()*maxRatio)
			require.LessOrEqual(t, slices.Max(impaired), 3*computeP99(healthy))
			require.LessOrEqual(t, len(retryTimes), len(impaired)*15/1000)
			require.Less(t, maxLocalLatency, 100*time.Millisecond)
		})
	}
}

func TestEraThatCommitsAfterItsStartCostsNoRetry(t *testing.T) {
	t.Parallel()
	summary, err := sim.Run(sim.Options{
		Seed: *firstSeed, RegionCount: 3, NodesPerZone: 1, PartitionCount: 1, LoadDuration: 13 * time.Second, Scenario: sim.SlowRegion,
		AddedRoundTrip: 800 * time.Millisecond, HasLateEra: true,
	})
	require.NoError(t, err)
	require.Greater(t, summary.Latencies[len(summary.Latencies)-1].StartedAt, 2*time.Second)
	for _, sample := range summary.Latencies {
		require.Zero(t, sample.LateCount, "%+v", sample)
	}
}

package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/test/sim"
)

// With this PendingBytes, nine unfinished transactions pause the log of their home. The cluster must still settle.
func TestPausedHomesDoNotDeadlock(t *testing.T) {
	t.Parallel()
	deriveOptions := func(seed uint64) sim.Options {
		options := sim.DeriveOptions(seed)
		options.PendingBytes, options.LoadDuration = 8, 8*time.Second
		return options
	}
	runSeeds(t, max(*seedCount/4, 1), deriveOptions, func(t *testing.T, summary sim.Summary) {
		require.Positive(t, summary.OutcomeCounts[shard.StatusCommitted])
	})
}

// The region has about 1,000 transactions to replay after the heal. The simulation also requires that it finishes them.
func TestBacklogOfACutStaysInTheLog(t *testing.T) {
	t.Parallel()
	const pendingCount = 8
	deriveOptions := func(seed uint64) sim.Options {
		return sim.Options{
			Seed: seed, RegionCount: 3, NodesPerZone: 2 + int(seed%2), PartitionCount: 1 + int(seed/2%2), LoadDuration: 20 * time.Second,
			Scenario: sim.Backlog, PendingCount: pendingCount, ReplaysLocalRecords: true, ReplaysCrossBorderRecords: true,
		}
	}
	runSeeds(t, max(*seedCount/6, 1), deriveOptions, func(t *testing.T, summary sim.Summary) {
		require.Greater(t, summary.MaxUnblockedCount, pendingCount)
		require.Less(t, summary.MaxUnblockedCount, 16*pendingCount)
	})
}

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

package sim_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/test/sim"
)

// The serial execution erases row by row, so it checks the sweeps that checkpoints, restarts and transfers interrupt.
func TestBlindErasuresMatchSerialExecution(t *testing.T) {
	t.Parallel()
	deriveOptions := func(seed uint64) sim.Options {
		options := sim.DeriveOptions(seed)
		options.HasBlindErasures = true
		if seed%3 != 0 {
			options.LargeInputBytes, options.UnsavedBytes = 16, 32<<10
		}
		return options
	}
	runSeeds(t, max(*seedCount/4, 1), deriveOptions, func(t *testing.T, summary sim.Summary) {
		require.Positive(t, summary.OutcomeCounts[shard.StatusCommitted])
	})
}

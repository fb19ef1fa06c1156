package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/test/sim"
)

// With limits of a few bytes, ordinary transactions stream their spans, exchange chunks, wait for checkpoints and
// exceed their input limit, under all the usual faults.
func TestLargeInputsMatchSerialExecution(t *testing.T) {
	t.Parallel()
	deriveOptions := func(seed uint64) sim.Options {
		options := sim.DeriveOptions(seed)
		options.LargeInputBytes, options.UnsavedBytes, options.InputLimit = 8<<(seed%3), 32<<10, 7
		options.LoadDuration, options.HasUnequalRegions = 8*time.Second, true
		return options
	}
	runSeeds(t, max(*seedCount/4, 1), deriveOptions, func(t *testing.T, summary sim.Summary) {
		require.Positive(t, summary.OutcomeCounts[shard.StatusCommitted])
	})
}

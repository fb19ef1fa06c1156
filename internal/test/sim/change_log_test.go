package sim_test

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

var changeLogSeedCount = flag.Uint64("change-log-seeds", 4, "the number of seeds with change logs, from -first-seed")

func TestChangeLogsMatchSerialExecution(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	deriveOptions := func(seed uint64) sim.Options {
		options := sim.DeriveOptions(seed)
		if seed%4 == 3 {
			options = deriveResolverOptions(seed)
		}
		options.ChangeLogDirectory, options.ReplaysCrossBorderRecords = directory, seed%8 != 7
		return options
	}
	runSeeds(t, *changeLogSeedCount, deriveOptions, func(t *testing.T, summary sim.Summary) {
		require.Positive(t, summary.ChangeCount)
		require.Positive(t, summary.CompleteChangeLogCount)
	})
}

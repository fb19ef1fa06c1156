package sim_test

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

var fullDiskSeedCount = flag.Uint64("full-disk-seeds", 2, "the number of seeds with full disks, from -first-seed")

func deriveFullDiskOptions(seed uint64) sim.Options {
	options := sim.DeriveOptions(seed)
	options.Scenario, options.LoadDuration = sim.FullDisks, 10*time.Second
	return options
}

func TestFullDiskLosesNothingAcknowledged(t *testing.T) {
	t.Parallel()
	runSeeds(t, *fullDiskSeedCount, deriveFullDiskOptions, func(t *testing.T, summary sim.Summary) {
		require.Positive(t, summary.FullDiskCount)
	})
}

// In this schedule a write checks its keys against a quarantined bulk write, at an owner that has no version at the gateway's frontier.
func TestQuarantineCheckSurvivesAnOwnerWithOnlyNewerVersions(t *testing.T) {
	t.Parallel()
	_, err := sim.Run(deriveFullDiskOptions(1700272))
	require.NoError(t, err)
}

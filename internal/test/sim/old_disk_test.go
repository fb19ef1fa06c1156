package sim_test

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

var oldDiskSeedCount = flag.Uint64("old-disk-seeds", 2, "the number of seeds with old disks and reboots, from -first-seed")

func deriveOldDiskOptions(seed uint64) sim.Options {
	options := sim.DeriveOptions(seed)
	options.HasOldDisks, options.LoadDuration = true, 24*time.Second
	return options
}

func TestOldDisksLoseNoCommitAndRebootsResume(t *testing.T) {
	t.Parallel()
	runSeeds(t, *oldDiskSeedCount, deriveOldDiskOptions, func(t *testing.T, summary sim.Summary) {
		require.Positive(t, summary.RestoredLogCount)
		require.Positive(t, summary.OutageRebootCount)
	})
}

func TestMarkThatIsRestoredWithTheDiskIsDetected(t *testing.T) {
	t.Parallel()
	var err error
	for seed := uint64(0); seed < 6 && err == nil; seed++ {
		options := deriveOldDiskOptions(seed)
		options.Defect, options.RegionCount, options.NodesPerZone = sim.KeepMarkOnDisk, 2, 1
		_, err = sim.Run(options)
	}
	require.Error(t, err)
	require.Regexp(t, "forked|acknowledged", err.Error())
}

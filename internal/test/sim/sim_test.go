package sim_test

import (
	"flag"
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/test/sim"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed that TestClusterMatchesSerialExecution runs")
	// Twelve consecutive seeds cover every cluster shape.
	seedCount         = flag.Uint64("seeds", 12, "the number of seeds that TestClusterMatchesSerialExecution runs")
	hasClientTimeouts = flag.Bool("client-timeouts", false, "make the clients of TestClusterMatchesSerialExecution abandon some records")
)

// runSeeds runs count seeds from -first-seed as parallel subtests, and passes the summary of each to checkSummary.
func runSeeds(t *testing.T, count uint64, deriveOptions func(seed uint64) sim.Options, checkSummary func(*testing.T, sim.Summary)) {
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			summary, err := sim.Run(deriveOptions(seed))
			t.Logf("%+v", summary)
			require.NoError(t, err)
			checkSummary(t, summary)
		})
	}
}

// requireFailingSeed requires that one of the first 24 seeds fails with an error that matches the pattern expected. In some
// schedules a defect does no harm, or another check notices it first, and any change to the system changes the schedules.
func requireFailingSeed(t *testing.T, expected string, deriveOptions func(seed uint64) sim.Options) {
	pattern := regexp.MustCompile(expected)
	for seed := range uint64(24) {
		options := deriveOptions(seed)
		if _, err := sim.Run(options); err != nil {
			if t.Log(err); pattern.MatchString(err.Error()) {
				return
			}
			options.Defect = sim.NoDefect
			_, err = sim.Run(options)
			require.NoError(t, err, "the seed also fails without the defect")
		}
	}
	t.Fatalf("no seed fails with an error that matches %q", expected)
}

func TestClusterMatchesSerialExecution(t *testing.T) {
	deriveOptions := func(seed uint64) sim.Options {
		options := sim.DeriveOptions(seed)
		options.HasClientTimeouts, options.ReplaysCrossBorderRecords = *hasClientTimeouts, (seed+1)%4 < 2
		return options
	}
	runSeeds(t, *seedCount, deriveOptions, func(t *testing.T, summary sim.Summary) {
		require.Positive(t, summary.OutcomeCounts[shard.StatusCommitted])
	})
}

func TestSeedReplaysExactlyAndReachesTheRarePaths(t *testing.T) {
	t.Parallel()
	options := sim.Options{Seed: 1, RegionCount: 3, NodesPerZone: 2, PartitionCount: 2, LoadDuration: 10 * time.Second}
	first, err := sim.Run(options)
	require.NoError(t, err)
	second, err := sim.Run(options)
	require.NoError(t, err)
	require.Equal(t, first, second)

	for name, count := range map[string]int{
		"failed guards": first.OutcomeCounts[shard.StatusFailed], "stale guesses": first.OutcomeCounts[shard.StatusStaleGuess],
		"late records": first.OutcomeCounts[shard.StatusNotSequenced], "cross-border commits": first.CrossBorderCount,
		"records in only some logs": first.PartialCount, "snapshot reads": first.ReadCount,
		"crashes": first.CrashCount, "ambiguous adds": first.AmbiguousAddCount,
		"jobs": first.JobCount, "checkpoints that waited for slices": first.DelayedCheckpointCount,
		"SQL commits": first.SQL.CommitCount, "interactive commits": first.SQL.InteractiveCommitCount, "SQL retries": first.SQL.RetriedCount,
		"final statuses": first.SQL.StatusCount,
	} {
		require.Positive(t, count, name)
	}
}

func TestPlantedDefectsAreCaught(t *testing.T) {
	for defect, expected := range map[sim.Defect]string{
		sim.LoseSyncedWrites:      "acknowledged",
		sim.AcknowledgeBeforeSync: "acknowledged|forked",
		sim.CorruptExecution:      "serial execution",
		sim.VoteWithEmptyDisk:     "forked|acknowledged",
		sim.TrustOwnClock:         "from the true time",
		sim.LeakPersonalSection:   "personal value abroad",
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			requireFailingSeed(t, expected, func(index uint64) sim.Options {
				return sim.Options{Seed: 2 + index, RegionCount: 2, NodesPerZone: 1, PartitionCount: 1, LoadDuration: 8 * time.Second, Defect: defect}
			})
		})
	}
}

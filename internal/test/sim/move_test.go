package sim_test

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

var moveSeedCount = flag.Uint64("move-seeds", 2, "the number of seeds with moved nodes, from -first-seed")

func deriveMoveOptions(seed uint64) sim.Options {
	options := sim.DeriveOptions(seed)
	options.Scenario, options.LoadDuration = sim.Moves, 14*time.Second
	return options
}

func TestMovedNodeThatKeepsRunningDoesNoHarm(t *testing.T) {
	t.Parallel()
	runSeeds(t, *moveSeedCount, deriveMoveOptions, func(t *testing.T, summary sim.Summary) {
		require.Positive(t, summary.MoveCount)
	})
}

func TestMoveWithoutFencingIsDetected(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		options := deriveMoveOptions(seed)
		options.Defect, options.RegionCount, options.NodesPerZone = sim.KeepSupersededNode, 2, 1
		if _, err := sim.Run(options); err != nil {
			t.Log(err)
			return
		}
	}
	require.Fail(t, "no seed has noticed the defect")
}

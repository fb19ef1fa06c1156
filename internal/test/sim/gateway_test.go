package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

func TestSessionsOfLaggingNodesMatchSerialExecution(t *testing.T) {
	t.Parallel()
	deriveOptions := func(seed uint64) sim.Options {
		return sim.Options{
			Seed: seed, RegionCount: 2, NodesPerZone: 3 - int(seed%3), PartitionCount: 1 + int(seed%4/3), HasUnequalRegions: seed%2 == 1,
			LoadDuration: 8 * time.Second, Scenario: sim.LaggingNodes,
		}
	}
	runSeeds(t, max(*seedCount/6, 1), deriveOptions, func(t *testing.T, summary sim.Summary) {
		require.Positive(t, summary.ReadCount)
		require.Positive(t, summary.SQL.CommitCount)
	})
}

func TestPlantedGatewayDefectsAreCaught(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		defect   sim.Defect
		expected string
	}{
		"WithholdEarlierResults": {sim.WithholdEarlierResults, "fails at call"},
		"ReuseReadIndex":         {sim.ReuseReadIndex, "fresh read misses|after its erasure"},
		"ReuseErasureBarrier":    {sim.ReuseErasureBarrier, "after its erasure"},
		"IgnoreToken":            {sim.IgnoreToken, "mode 1.*serial execution of call"},
		"DropIdempotencyKey":     {sim.DropIdempotencyKey, "second commit with idempotency key"},
		"RetryUnknownOutcome":    {sim.RetryUnknownOutcome, "its error says that it did not"},
		"RetryResolvedCommit":    {sim.RetryResolvedCommit, "attempts committed|its error says that it did not"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireFailingSeed(t, test.expected, func(seed uint64) sim.Options {
				return sim.Options{Seed: seed, RegionCount: 2, NodesPerZone: 1, PartitionCount: 1, LoadDuration: 6 * time.Second, Defect: test.defect}
			})
		})
	}
}

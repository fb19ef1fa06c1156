package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/test/sim"
)

// One node is down for 18 s of simulated time. A transaction that waited for it would take that long.
// Its peers discard the inputs that it needs, so it returns through a snapshot.
func TestOutageOfOneNodeStallsNoOtherGateway(t *testing.T) {
	for nodesPerZone, node := range map[int]txn.NodeID{2: 1, 3: 5} {
		t.Run(fmt.Sprint(nodesPerZone), func(t *testing.T) {
			t.Parallel()
			summary, err := sim.Run(sim.Options{
				Seed: uint64(node), RegionCount: 2, NodesPerZone: nodesPerZone, PartitionCount: 1, LoadDuration: 20 * time.Second, OutageNode: node,
			})
			t.Logf("%+v", summary)
			require.NoError(t, err)
			require.Zero(t, summary.OutcomeCounts[executor.StatusUnknown]+summary.UnansweredCount)
			require.Less(t, summary.MaxHomedLatency, 5*time.Second)
			require.Positive(t, summary.AmbiguousAddCount)
			require.Equal(t, 1, summary.SnapshotCount)
		})
	}
}

func TestLostCheckpointsAreReplacedBySnapshots(t *testing.T) {
	options := sim.Options{Seed: 3, RegionCount: 2, NodesPerZone: 2, PartitionCount: 1, LoadDuration: 15 * time.Second, RequiresSnapshot: true}
	t.Run("correct", func(t *testing.T) {
		t.Parallel()
		summary, err := sim.Run(options)
		require.NoError(t, err)
		require.Positive(t, summary.SnapshotCount)
	})
	t.Run("rows dropped", func(t *testing.T) {
		t.Parallel()
		defective := options
		defective.Defect = sim.DropSnapshotRows
		_, err := sim.Run(defective)
		require.Error(t, err)
		require.Regexp(t, "diverged|serial execution", err.Error())
	})
}

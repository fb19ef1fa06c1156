package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Nodes 1, 3 and 5 store one half of the buckets, and nodes 2, 4 and 6 the other.
func TestExecutorNeedsASurvivingSupplierOfDiscardedInputs(t *testing.T) {
	writer := ExecutorReport{VirtualNode: 1, Replicas: map[txn.NodeID]string{3: "eu-b", 5: "eu-c"}, DiscardingNodes: []txn.NodeID{2}}
	discarding := ExecutorReport{VirtualNode: 2, Replicas: map[txn.NodeID]string{4: "eu-b", 6: "eu-c"}}
	supplier := ExecutorReport{VirtualNode: 4, Replicas: map[txn.NodeID]string{2: "eu-a", 6: "eu-c"}}
	require.Len(t, selectExecutorsWithInputs([]ExecutorReport{writer, discarding, supplier}), 3)
	require.Equal(t, []ExecutorReport{discarding}, selectExecutorsWithInputs([]ExecutorReport{writer, discarding}))
	supplier.IsSnapshotPending = true
	require.Equal(t, []ExecutorReport{discarding}, selectExecutorsWithInputs([]ExecutorReport{writer, discarding, supplier}))
}

func TestReplicaThatIsStillReplayingReplacesNoCheckpoint(t *testing.T) {
	for sequence, expected := range map[uint64]string{2: "eu-b may still be replaying", 3: "move rows/ and personal/"} {
		replica, conflicting := newReport("eu-b", 1), newReport("eu-c", 3)
		replica.Executors[0].Streams[0].Sequence = sequence
		conflicting.Executors[0].Replicas = map[txn.NodeID]string{2: "eu-b"}
		conflicting.Executors[0].Streams[0] = StreamReport{Home: "eu", Sequence: 4, LastRecordSequence: 4, CheckpointedSequence: 4}
		require.Contains(t, buildPlanForEU(replica, conflicting, newReport("us-a", 3), newReport("us-b", 3)).Obstacles[0], expected)
	}
}

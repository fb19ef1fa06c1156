package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestAddedReplicaSetsHaveFixedIDsAndNoLogs(t *testing.T) {
	topology := NewUniformTopology([]string{"eu", "us"}, 1, 1)
	voters, mirror := topology.ListSequencers(txn.GlobalStream), topology.ListReplicas(1, txn.Stream{})
	require.Equal(t, Location{Region: 1, Zone: 2, Index: 2}, topology.GetLocation(18))
	require.False(t, topology.IsActive(18))

	topology.SetZoneSize(1, 3)
	require.Equal(t, []txn.NodeID{1, 2, 3, 4, 10, 16, 5, 11, 17, 6, 12, 18}, topology.ListNodes())
	require.Equal(t, []txn.NodeID{16, 17}, topology.ListBucketReplicas(18))
	require.True(t, topology.IsActive(18))
	require.Equal(t, voters, topology.ListSequencers(txn.GlobalStream))
	require.Equal(t, mirror, topology.ListReplicas(1, txn.Stream{}))

	topology.SetZoneSize(1, 2)
	require.Equal(t, []txn.NodeID{6, 12}, topology.ListZoneNodes(1, 2))
	require.Equal(t, 9, topology.GetNodeCount())
}

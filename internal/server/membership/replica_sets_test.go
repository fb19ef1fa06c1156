package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestRegionGrowsToEightSetsAndShrinksAgain(t *testing.T) {
	topology, initial := buildRegion(t, 0)
	current, owners := initial, placement.NewModuloOwners(2)
	applyChange := func(change Change) (counts []int, movedCount int) {
		next, err := current.planChange(topology, change, reachAll)
		require.NoError(t, err)
		require.NoError(t, next.validate(topology, initial))
		repeated, err := next.planChange(topology, change, reachAll)
		require.NoError(t, err)
		require.Nil(t, repeated)
		counts, previous := next.computeBucketCounts(topology, initial), owners
		current, owners = next, owners.Rebalance(counts)
		require.Equal(t, counts, owners.CountBuckets(len(counts)))
		return counts, previous.CountDifferences(owners)
	}
	for size := 3; size <= 8; size++ {
		counts, movedCount := applyChange(Change{Join: &Member{ID: txn.NodeID(100 + size), Name: fmt.Sprint("n", size), Region: "eu", Zone: "a"}})
		require.Len(t, counts, size)
		require.Equal(t, counts[size-1], movedCount, "only the new set receives buckets")
		require.Nil(t, current.listSurplusNodes(topology))
	}
	require.Equal(t, []int{320, 320, 576, 576, 576, 576, 576, 576}, owners.CountBuckets(0))

	counts, _ := applyChange(Change{Leave: "n3"})
	require.Zero(t, counts[2])
	require.Nil(t, current.listSurplusNodes(topology), "only the last set can be dropped")
	for size := 8; size > 3; size-- {
		for applyChange(Change{Leave: fmt.Sprint("n", size)}); current.listSurplusNodes(topology) != nil; {
			require.False(t, owners.HasSet(current.getZoneSize()-1))
			current = current.buildSuccessor()
			current.dropReplicaSet()
			require.NoError(t, current.validate(topology, initial))
			require.Equal(t, current.Version, current.FindMemberByName("eu-b-1").UnpurgedVersion)
		}
	}
	require.Equal(t, initial.Assignments, current.Assignments)
	require.Equal(t, []int{2048, 2048}, owners.CountBuckets(0))
}

package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestCrossRegionQuorumsMeetThePromisesForEveryRegionCount(t *testing.T) {
	for regionCount := 1; regionCount < txn.MaxRegionCount; regionCount++ {
		topology := NewUniformTopology(make([]string, regionCount), 1, 1+regionCount%3)
		for _, stream := range []txn.Stream{txn.GlobalStream, {Home: topology.GetWorld()}} {
			voters, description := topology.ListSequencers(stream), fmt.Sprintf("stream %v in %d regions", stream, regionCount)
			quorumSize, zoneVoterCounts := len(voters)/2+1, make([][ZonesPerRegion]int, regionCount)
			regionVoterCounts, maxZoneVoterCounts := make([]int, regionCount), make([]int, regionCount)
			for _, voter := range voters {
				location := topology.GetLocation(voter)
				regionVoterCounts[location.Region]++
				zoneVoterCounts[location.Region][location.Zone]++
				maxZoneVoterCounts[location.Region] = slices.Max(zoneVoterCounts[location.Region][:])
			}
			require.Less(t, sumLargest(regionVoterCounts, regionCount/2), quorumSize, "a quorum without a majority of the regions: %s", description)
			require.GreaterOrEqual(t, len(voters)-sumLargest(maxZoneVoterCounts, regionCount), quorumSize, "a zone of every region: %s", description)
			if regionCount >= 3 {
				lostCount := sumLargest(regionVoterCounts, 1) + sumLargest(maxZoneVoterCounts, 1)
				require.GreaterOrEqual(t, len(voters)-lostCount, quorumSize, "a region and a zone: %s", description)
			}
		}
	}
}

func sumLargest(values []int, count int) (sum int) {
	for _, value := range slices.Sorted(slices.Values(values))[len(values)-count:] {
		sum += value
	}
	return sum
}

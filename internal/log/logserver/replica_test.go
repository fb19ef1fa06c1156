package logserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

var sixRegionNames = []string{"eu", "us", "in", "br", "jp", "au"}

func TestOnlyLargeZonesSpreadTheLeadersOfTheMirrors(t *testing.T) {
	for zoneSize, expected := range map[int]map[txn.NodeID]int{2: {2: 5}, 6: {2: 1, 8: 2, 14: 2}} {
		topology, mirrorCounts := placement.NewUniformTopology(sixRegionNames, 1, zoneSize), map[txn.NodeID]int{}
		for _, r := range listReplicas(topology, 2) {
			if !topology.IsCrossRegion(r.stream.Home) {
				mirrorCounts[r.preferredLeader]++
			}
		}
		require.Equal(t, expected, mirrorCounts)
	}
}

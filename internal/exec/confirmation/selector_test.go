package confirmation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// avoidedNodes implements Prober. A suspect is found slow at once.
type avoidedNodes map[txn.NodeID]bool

func (a avoidedNodes) IsAvoided(node txn.NodeID) bool { return a[node] }

func (a avoidedNodes) SuspectNode(_ txn.Time, node txn.NodeID, _ txn.Time) { a[node] = true }

// selectAtRate returns the last choice of s after a second with recordCount records.
func selectAtRate(s *Selector, start txn.Time, recordCount int) (node txn.NodeID) {
	for index := range recordCount {
		node = s.SelectNode(start.Add(time.Second*time.Duration(index)/time.Duration(recordCount)), testLeader)
	}
	return node
}

func TestBusyGatewaysShareFewGatesOutsideTheirZones(t *testing.T) {
	for _, zoneSize := range []int{2, 3, 10, 55} {
		topology, groupZones := placement.NewUniformTopology([]string{"eu"}, 1, zoneSize), map[txn.NodeID][]int{}
		for _, gateway := range topology.ListRegionNodes(0) {
			s := &Selector{Self: gateway, Topology: topology, Prober: avoidedNodes{}}
			fairShare := DefaultRelayRate / (zoneSize * placement.ZonesPerRegion)
			require.Equal(t, testLeader, selectAtRate(s, 1e9, fairShare/2))
			node, zone := selectAtRate(s, 2e9, 2*fairShare), topology.GetLocation(gateway).Zone
			require.NotEqual(t, testLeader, node)
			require.NotEqual(t, zone, topology.GetLocation(node).Zone)
			groupZones[node] = append(groupZones[node], zone)
		}
		for _, zones := range groupZones {
			require.LessOrEqual(t, len(zones), maxGroupSize)
			require.True(t, zoneSize == 2 || len(slices.Compact(zones)) == 1, "a gate serves one zone")
		}
	}
}

func TestBurstAfterAStallAvoidsTheGateOfTheLeader(t *testing.T) {
	s := &Selector{Self: 11, Topology: placement.NewUniformTopology([]string{"eu"}, 1, 10), Prober: avoidedNodes{}}
	gate, now := selectAtRate(s, 1e9, 1000), txn.Time(1e9).Add(2*time.Second)
	require.Equal(t, gate, s.SelectNode(now, testLeader))
	require.Equal(t, gate, s.SelectNode(now.Add(time.Second), testLeader))

	now = now.Add(relayLifetime)
	require.Equal(t, testLeader, s.SelectNode(now, testLeader))
	for range DefaultRelayRate / 10 / 30 {
		s.SelectNode(now, testLeader)
	}
	require.Equal(t, gate, s.SelectNode(now, testLeader), "expected a switch within the window")
}

func TestGatewayLeavesAGateThatIsSlowOrLosesRecords(t *testing.T) {
	s := &Selector{Self: 11, Topology: placement.NewUniformTopology([]string{"eu"}, 1, 10), Prober: avoidedNodes{}}
	first, now := selectAtRate(s, 1e9, 1000), txn.Time(1e9).Add(time.Second)
	s.ReportLoss(now, now-2)
	s.ReportLoss(now, now-1)
	require.Equal(t, first-1, s.SelectNode(now, testLeader), "the losses through one gate count once")
	now = now.Add(rotationLifetime)
	require.Equal(t, first, selectAtRate(s, now, 1000))

	now = now.Add(time.Second)
	require.False(t, s.CheckGate(now, first, now-1))
	require.True(t, s.CheckGate(now, first, now.Add(-minSuspectAge)))
	require.Equal(t, first-1, s.SelectNode(now, testLeader))

	for _, node := range s.Topology.ListZoneNodes(0, 0) {
		s.Prober.SuspectNode(now, node, 0)
	}
	require.Equal(t, 2, s.Topology.GetLocation(s.SelectNode(now, testLeader)).Zone)
}

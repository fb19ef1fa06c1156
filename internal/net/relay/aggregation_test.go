package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/relay"
)

type nodePair struct{ from, to txn.NodeID }

// reportingNetwork has every node send the number of each second tick to its region. It fails if one arrives twice or out of order.
type reportingNetwork struct {
	*testNetwork
	topology     *placement.Topology
	tickCount    int
	clockOffsets map[txn.NodeID]time.Duration
	// newest holds the last delivered number.
	newest map[nodePair]int
}

func newReportingNetwork(t *testing.T, zoneSize int, regions ...string) *reportingNetwork {
	topology := placement.NewUniformTopology(regions, 1, zoneSize)
	n := &reportingNetwork{testNetwork: newTestNetworkWithTopology(t, topology), topology: topology, newest: map[nodePair]int{}}
	n.now = n.now.Add(time.Hour)
	return n
}

// runTicks returns the number of messages on the links.
func (n *reportingNetwork) runTicks(count int) (messageCount int) {
	for range count {
		n.now, n.tickCount = n.now.Add(relay.TickInterval), n.tickCount+1
		for index, router := range n.routers {
			self := txn.NodeID(index + 1)
			for _, node := range n.topology.ListRegionNodes(n.topology.GetLocation(self).Region) {
				if node != self && n.tickCount%2 == 0 {
					router.Send(message.Message{To: node, Kind: message.PurgeReport, Public: []byte{byte(n.tickCount)}})
				}
			}
			router.Tick(n.now.Add(n.clockOffsets[self]))
		}
		delivered, hopCount := n.drainQueue()
		for _, m := range delivered {
			require.Greater(n.t, int(m.Public[0]), n.newest[nodePair{m.From, m.To}])
			n.newest[nodePair{m.From, m.To}] = int(m.Public[0])
		}
		messageCount += hopCount
	}
	return messageCount
}

// requireMaxAge runs 40 ticks, after each of which the reports between the nodes that satisfy isUp must be at most tickCount old.
func (n *reportingNetwork) requireMaxAge(tickCount int, isUp func(txn.NodeID) bool) {
	n.t.Helper()
	for range 40 {
		n.runTicks(1)
		for pair, number := range n.newest {
			if isUp(pair.from) && isUp(pair.to) {
				require.LessOrEqual(n.t, n.tickCount-number, tickCount, "%+v in tick %d", pair, n.tickCount)
			}
		}
	}
}

func TestMessagesAndConnectionsOfANodeDoNotGrowWithTheCluster(t *testing.T) {
	measure := func(zoneSize int) (messageCount, connectionCount float64) {
		n, connections := newReportingNetwork(t, zoneSize, "eu", "us", "in", "br", "jp", "au"), map[nodePair]bool{}
		n.isBlocked = func(from, to txn.NodeID) bool {
			connections[nodePair{min(from, to), max(from, to)}] = true
			return false
		}
		total, nodeCount := n.runTicks(30), len(n.routers)
		require.Len(t, n.newest, nodeCount*(3*zoneSize-1))
		return float64(total) / float64(nodeCount), float64(len(connections)) / float64(nodeCount)
	}
	smallMessageCount, smallConnectionCount := measure(1)
	messageCount, connectionCount := measure(16)
	require.Less(t, messageCount, 1.2*smallMessageCount)
	require.Less(t, connectionCount, 1.5*smallConnectionCount)
}

func TestReportsSurviveTheLossOfAggregators(t *testing.T) {
	// The protocols count a node as silent after 15 ticks.
	for failedZoneCount, maxAge := range []int{2, 2, 2, 8} {
		n := newReportingNetwork(t, 5, "eu")
		n.runTicks(10)
		isUp := func(node txn.NodeID) bool {
			location := n.topology.GetLocation(node)
			return location.Zone >= failedZoneCount || location.Index >= 3
		}
		n.isBlocked = func(from, to txn.NodeID) bool { return !isUp(from) || !isUp(to) }
		n.requireMaxAge(maxAge, isUp)
		n.isBlocked = func(_, _ txn.NodeID) bool { return false }
		n.runTicks(80)
		require.Less(t, n.runTicks(10), 10*8*len(n.routers), "the nodes have not converged on one aggregator in each zone")
	}
}

func TestReportsGoDirectlyIfTheirClockIsWrong(t *testing.T) {
	for _, offset := range []time.Duration{-time.Minute, -time.Second, time.Minute} {
		n := newReportingNetwork(t, 4, "eu")
		n.runTicks(10)
		n.clockOffsets = map[txn.NodeID]time.Duration{2: offset}
		n.requireMaxAge(12, func(txn.NodeID) bool { return true })
	}
}

// A late report of a node that has since lost its disk could confirm a purge.
func TestAggregateOfAPausedNodeIsNotDelivered(t *testing.T) {
	n := newReportingNetwork(t, 4, "eu")
	n.runTicks(2)
	n.routers[0].Tick(n.now)
	held := n.queue
	n.now = n.now.Add(2 * time.Second)
	delivered, _ := n.drainQueue()
	require.Empty(t, delivered)
	n.now, n.queue = n.now.Add(-time.Second), held
	delivered, _ = n.drainQueue()
	require.Len(t, delivered, 12*11)
}

func TestDigestsOfALargeZoneCrossTheBorderAtItsFirstNode(t *testing.T) {
	topology := placement.NewUniformTopology([]string{"eu", "us"}, 1, 4)
	n, foreignZone := newTestNetworkWithTopology(t, topology), topology.ListZoneNodes(1, 2)
	n.isBlocked = func(from, to txn.NodeID) bool { return from != foreignZone[0] && to != foreignZone[0] }
	n.requireHopCount(1, message.Message{To: foreignZone[0], Kind: message.DigestRequest, Public: []byte("limits")})
	n.requireHopCount(2, message.Message{To: foreignZone[3], Kind: message.DigestRequest, Public: []byte("limits")})
	n.routers[foreignZone[3]-1].Send(message.Message{To: euNode, Kind: message.DigestReply})
	delivered, _ := n.drainQueue()
	require.Len(t, delivered, 1)
}

package relay_test

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// cutFirstNode cuts euNode from the nodes that satisfy isCut, in both directions, while it sends messages to destination.
func (n *testNetwork) cutFirstNode(destination txn.NodeID, isCut func(txn.NodeID) bool) {
	n.routers[euNode-1].Send(message.Message{To: destination, Kind: message.Progress})
	for range 2 {
		n.setCut(func(from, to txn.NodeID) bool { return from == euNode && isCut(to) || to == euNode && isCut(from) })
	}
}

func TestMessagesGoAroundACutBetweenZonesOfTwoRegions(t *testing.T) {
	for _, regions := range [][]string{{"eu", "us"}, {"eu", "us", "br"}} {
		n := newTestNetworkWithTopology(t, placement.NewUniformTopology(regions, 1, 1))
		report := message.Message{To: usNode, Kind: message.Progress, Public: []byte("sequence")}
		n.cutFirstNode(usNode, func(node txn.NodeID) bool { return node == usNode })
		n.requireHopCount(2, report)
		n.requireHopCount(1, message.Message{To: usNode + 1, Kind: message.Progress})

		n.cutFirstNode(usNode, func(node txn.NodeID) bool { return node >= usNode || node == euNode+1 })
		n.requireHopCount(2, report)
		n.requireHopCount(2, message.Message{To: usNode, Kind: message.Subscribe, Public: []byte("stream")})

		n.cutFirstNode(usNode, func(txn.NodeID) bool { return false })
		n.requireHopCount(1, report)
	}
}

func TestRecordWithPersonalSectionGoesAroundACutBetweenTwoNodes(t *testing.T) {
	topology := placement.NewUniformTopology([]string{"eu", "us"}, 1, 2)
	for _, leader := range topology.ListRegionNodes(0)[1:] {
		n := newTestNetworkWithTopology(t, topology)
		record := message.Message{To: leader, Kind: message.Submit, Public: []byte("record"), Personal: []byte("alice")}
		n.cutFirstNode(leader, func(node txn.NodeID) bool { return node == leader })
		n.requireHopCount(2, record)

		// Only the nodes abroad reach both.
		n.cutFirstNode(leader, func(node txn.NodeID) bool { return topology.GetLocation(node).Region == 0 })
		n.requireHopCount(0, record)
	}
}

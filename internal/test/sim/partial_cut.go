package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// partialCutDuration outlasts the excerpt of a log, at whose end a home refuses fragments if a mirror's reports are lost.
const partialCutDuration = 14 * time.Second

// findReplicaLeader returns the node of region that leads its group of stream, or a random one during an election.
func (s *simulation) findReplicaLeader(region txn.Home, stream txn.Stream) txn.NodeID {
	for _, id := range s.topology.ListReplicas(region, stream) {
		for _, replica := range s.nodes[id-1].logs.GetStatus().Replicas {
			if replica.Stream == stream && replica.Leader == id {
				return id
			}
		}
	}
	return s.pickRunningNode(region).id
}

func (s *simulation) listZoneOf(node txn.NodeID) []txn.NodeID {
	location := s.topology.GetLocation(node)
	return s.topology.ListZoneNodes(location.Region, location.Zone)
}

// selectPartialCut returns the two sets of nodes that the seed cuts from each other.
func (s *simulation) selectPartialCut() (first, second []txn.NodeID) {
	stream := txn.Stream{Home: s.pickRegion(s.topology.GetRegions())}
	mirrorRegion := s.pickRegion(s.topology.GetRegions().Without(stream.Home))
	homeLeader, mirrorZone := s.findLeader(stream).id, s.listZoneOf(s.findReplicaLeader(mirrorRegion, stream))
	switch s.options.Seed % 3 {
	case 0:
		return mirrorZone, s.listZoneOf(homeLeader)
	case 1:
		for region := range s.topology.GetRegions().Without(mirrorRegion).All() {
			second = append(second, s.topology.ListRegionNodes(region)...)
		}
		return mirrorZone, second
	default:
		others := slices.DeleteFunc(s.topology.ListRegionNodes(stream.Home), func(id txn.NodeID) bool { return id == homeLeader })
		return []txn.NodeID{homeLeader}, others[s.random.IntN(len(others)):][:1]
	}
}

// injectPartialCut requires every node, those at the ends of the cut included, to commit with every home at its end.
func (s *simulation) injectPartialCut() {
	const probesPerGateway = 4
	first, second := s.selectPartialCut()
	s.network.isBlocked = func(m message.Message) bool {
		return slices.Contains(first, m.From) && slices.Contains(second, m.To) || slices.Contains(first, m.To) && slices.Contains(second, m.From)
	}
	s.checkSettling(s.topology.GetRegions(), s.now.Add(partialCutDuration))
	probeDelay := partialCutDuration - 2*commitWindow
	since := s.now.Add(probeDelay)
	for _, n := range s.nodes {
		for home := range s.topology.GetHomes().All() {
			for range probesPerGateway {
				s.scheduleUnlessDraining(probeDelay+s.drawDuration(commitWindow), func() { s.startWrite(n, home) })
			}
			s.scheduleUnlessDraining(partialCutDuration, func() { s.checkGatewayCommitted(n, home, since) })
		}
	}
	s.scheduleUnlessDraining(partialCutDuration, func() {
		s.summary.CheckedCutCount++
		s.endCut()
	})
}

// checkGatewayCommitted requires a commit through n that names home, at a position after since.
func (s *simulation) checkGatewayCommitted(n *node, home txn.Home, since txn.Time) {
	if !slices.ContainsFunc(s.attempts, func(a attempt) bool {
		logged := s.observer.records[a.outcome.ID]
		return a.outcome.ID.Origin == n.id && a.outcome.Status == shard.StatusCommitted && a.outcome.Position.Time > since &&
			logged != nil && logged.record.Homes.Contains(home)
	}) {
		n.check(fmt.Errorf("it committed nothing with home %d at the end of a partial cut", home))
	}
}

package membership

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// getZoneSize returns the number of replica sets of p.
func (p *Placement) getZoneSize() int { return len(p.Assignments) / placement.ZonesPerRegion }

func (p *Placement) getRegion(topology *placement.Topology) txn.Home {
	return topology.GetLocation(p.Assignments[0].VirtualNode).Region
}

// getZoneName returns Member.Zone for a placement.Location.Zone.
func (p *Placement) getZoneName(topology *placement.Topology, zone int) string {
	return p.FindMember(p.getAssignment(topology.GetNode(placement.Location{Region: p.getRegion(topology), Zone: zone})).Host).Zone
}

// listSetNodes returns the virtual nodes of the replica set at index, by zone.
func listSetNodes(topology *placement.Topology, region txn.Home, index int) (nodes []txn.NodeID) {
	for zone := range placement.ZonesPerRegion {
		nodes = append(nodes, topology.GetNode(placement.Location{Region: region, Zone: zone, Index: index}))
	}
	return nodes
}

// addReplicaSet puts each node of a new set on the least loaded member of its zone for which isEligible is true.
func (p *Placement) addReplicaSet(topology *placement.Topology, isEligible func(Member) bool) error {
	region, index := p.getRegion(topology), p.getZoneSize()
	if index == topology.GetMaxZoneSize(region) {
		return fmt.Errorf("each zone of region %s has %d virtual nodes, which is its limit", p.Region, index)
	}
	for zone, virtualNode := range listSetNodes(topology, region, index) {
		zoneName := p.getZoneName(topology, zone)
		hosts := slices.DeleteFunc(slices.Clone(p.Members), func(m Member) bool { return m.IsRemoved || m.Zone != zoneName || !isEligible(m) })
		if len(hosts) == 0 {
			return fmt.Errorf("%w: no node of zone %s answers, so none can run a replica of the new virtual node", ErrRetryable, zoneName)
		}
		// The first members run the logs.
		slices.Reverse(hosts)
		host := p.FindMember(slices.MinFunc(hosts, p.compareLoads).ID)
		p.Assignments, host.MovedVersion = append(p.Assignments, Assignment{VirtualNode: virtualNode, Host: host.ID, Incarnation: p.Version}), p.Version
	}
	return nil
}

// listSurplusNodes returns the last replica set of p if that is an added one and runs no gateway, and otherwise nil.
func (p *Placement) listSurplusNodes(topology *placement.Topology) []Assignment {
	last := p.getZoneSize() - 1
	if last < topology.GetInitialZoneSize(p.getRegion(topology)) || slices.Contains(p.listGatewaySets(topology), last) {
		return nil
	}
	return p.Assignments[last*placement.ZonesPerRegion:]
}

// dropReplicaSet removes the result of listSurplusNodes.
func (p *Placement) dropReplicaSet() {
	keptCount := len(p.Assignments) - placement.ZonesPerRegion
	for _, a := range p.Assignments[keptCount:] {
		p.FindMember(a.Host).UnpurgedVersion = p.Version
	}
	p.Assignments = p.Assignments[:keptCount]
}

// getExpectedNode returns the virtual node at index in the Assignments of any successor of p, which is version 0.
func (p *Placement) getExpectedNode(topology *placement.Topology, index int) txn.NodeID {
	if index < len(p.Assignments) {
		return p.Assignments[index].VirtualNode
	}
	return listSetNodes(topology, p.getRegion(topology), index/placement.ZonesPerRegion)[index%placement.ZonesPerRegion]
}

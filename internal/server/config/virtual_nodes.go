package config

import (
	"fmt"
	"slices"
)

// MaxVirtualNodesPerZone bounds Cluster.VirtualNodesPerZone.
const MaxVirtualNodesPerZone = 256

// countInitialNodes returns the number of nodes with which the cluster first started.
func (c *Cluster) countInitialNodes() int {
	if count := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.ID != 0 }); count >= 0 {
		return count
	}
	return len(c.Nodes)
}

// ListInitialHosts returns, for each virtual node in order of ID, the index in c.Nodes of the node that
// runs it at the first start. Each initial node has the virtual node with its own ID. Further ones follow,
// until all zones of a region have equally many, and at least VirtualNodesPerZone.
func (c *Cluster) ListInitialHosts() []int {
	type zoneKey struct{ region, zone string }
	var hosts []int
	var zones []zoneKey
	zoneNodes, zoneSizes := map[zoneKey][]int{}, map[string]int{}
	for i, node := range c.Nodes[:c.countInitialNodes()] {
		zone := zoneKey{node.Region, node.Zone}
		if zoneNodes[zone] == nil {
			zones = append(zones, zone)
		}
		hosts, zoneNodes[zone] = append(hosts, i), append(zoneNodes[zone], i)
		zoneSizes[node.Region] = max(zoneSizes[node.Region], len(zoneNodes[zone]), c.VirtualNodesPerZone)
	}
	for _, zone := range zones {
		for nodes, index := zoneNodes[zone], len(zoneNodes[zone]); index < zoneSizes[zone.region]; index++ {
			hosts = append(hosts, nodes[index%len(nodes)])
		}
	}
	return hosts
}

func (c *Cluster) validateVirtualNodes() error {
	if c.VirtualNodesPerZone < 0 || c.VirtualNodesPerZone > MaxVirtualNodesPerZone {
		return fmt.Errorf("virtual_nodes_per_zone is %d, expected 1 to %d", c.VirtualNodesPerZone, MaxVirtualNodesPerZone)
	}
	if count := len(c.ListInitialHosts()); count > MaxNodeCount {
		return fmt.Errorf("the zones have %d virtual nodes, the limit is %d", count, MaxNodeCount)
	}
	initialCount := c.countInitialNodes()
	for i := initialCount; i < len(c.Nodes); i++ {
		node := c.Nodes[i]
		switch {
		case int(node.ID) <= initialCount:
			return fmt.Errorf("nodes[%d].id is %d, expected more than %d: added nodes follow the %d initial ones, and each needs an id", i, node.ID, initialCount, initialCount)
		case slices.ContainsFunc(c.Nodes[:i], func(other Node) bool { return other.ID == node.ID && other.Region == node.Region }):
			return fmt.Errorf("nodes[%d].id: %d is used twice in region %q", i, node.ID, node.Region)
		case !slices.ContainsFunc(c.Nodes[:initialCount], func(other Node) bool { return other.Region == node.Region && other.Zone == node.Zone }):
			return fmt.Errorf("nodes[%d].zone: region %q has no zone %q", i, node.Region, node.Zone)
		}
	}
	return nil
}

package config

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// BuildTopology returns the layout of the virtual nodes of c (see ListInitialHosts). The zones of a region are
// numbered in the order in which they first appear in c.Nodes.
func (c *Cluster) BuildTopology() (*placement.Topology, error) {
	zoneNames := make([][]string, len(c.Regions))
	var locations []placement.Location
	for _, i := range c.ListInitialHosts() {
		node := c.Nodes[i]
		region := slices.Index(c.Regions, node.Region)
		if region < 0 {
			return nil, fmt.Errorf("nodes[%d].region: %q is not in regions %q", i, node.Region, c.Regions)
		}
		if !slices.Contains(zoneNames[region], node.Zone) {
			zoneNames[region] = append(zoneNames[region], node.Zone)
		}
		locations = append(locations, placement.Location{Region: txn.Home(region), Zone: slices.Index(zoneNames[region], node.Zone)})
	}
	for region, names := range zoneNames {
		if len(names) != placement.ZonesPerRegion {
			return nil, fmt.Errorf("nodes: region %q has %d zones %q, expected exactly %d",
				c.Regions[region], len(names), names, placement.ZonesPerRegion)
		}
	}
	return placement.NewTopology(c.Regions, max(c.PartitionsPerHome, 1), locations)
}

// FindNode returns the number of the node with the given name. Its entry is c.Nodes[number-1].
func (c *Cluster) FindNode(name string) (txn.NodeID, error) {
	index := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return 0, fmt.Errorf("the configuration has no node named %q", name)
	}
	return txn.NodeID(index + 1), nil
}

// GetPeerListenAddress returns the address that the node binds for peer connections.
func (n Node) GetPeerListenAddress() string {
	if n.PeerListenAddress != "" {
		return n.PeerListenAddress
	}
	return n.PeerAddress
}

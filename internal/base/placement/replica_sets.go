package placement

import (
	"math"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A replica set is the nodes of one region with equal Location.Index. They store the same buckets. A region adds
// sets after its initial ones, and drops only its last added set. The logs stay on the initial sets.
//
// Every set that a region can add has its node IDs from the start. So regions grow without coordination, and
// the location of a record's origin is known even if that node has been dropped, or is not known to exist yet.

// maxAddedSetCount bounds the replica sets that a region can add to its initial ones.
const maxAddedSetCount = 127

// reserveAddedNodes numbers the nodes of the added sets by set, then region, then zone. Stored records depend on that order.
func (t *Topology) reserveAddedNodes() {
	t.addedSetLimit = min(maxAddedSetCount, (math.MaxUint16-len(t.locations))/(ZonesPerRegion*len(t.zones)))
	for range t.addedSetLimit {
		for region := range t.GetRegions().All() {
			for zone := range ZonesPerRegion {
				t.appendNode(Location{Region: region, Zone: zone})
			}
		}
	}
}

// GetZoneSize returns the current number of replica sets of region.
func (t *Topology) GetZoneSize(region txn.Home) int { return len(t.ListZoneNodes(region, 0)) }

// GetInitialZoneSize returns the lowest argument of SetZoneSize.
func (t *Topology) GetInitialZoneSize(region txn.Home) int {
	return len(t.ListInitialZoneNodes(region, 0))
}

// GetMaxZoneSize returns the highest argument of SetZoneSize.
func (t *Topology) GetMaxZoneSize(region txn.Home) int { return len(t.zones[region][0]) }

// SetZoneSize adds or drops replica sets of region. It may be called concurrently with every other method.
// Nodes learn of a size at different times, so it may select the peers of a node, but never affect a result.
func (t *Topology) SetZoneSize(region txn.Home, size int) {
	t.addedSetCounts[region].Store(int32(size - t.GetInitialZoneSize(region)))
}

// GetNode is the inverse of GetLocation. location.Index must be below GetMaxZoneSize.
func (t *Topology) GetNode(location Location) txn.NodeID {
	return t.zones[location.Region][location.Zone][location.Index]
}

// ListInitialZoneNodes returns the prefix of ListZoneNodes that never changes.
func (t *Topology) ListInitialZoneNodes(region txn.Home, zone int) []txn.NodeID {
	nodes := t.zones[region][zone]
	count := len(nodes) - t.addedSetLimit
	return nodes[:count:count]
}

// IsActive reports whether node, which may come from a message, belongs to a current replica set of its region.
func (t *Topology) IsActive(node txn.NodeID) bool {
	if !t.HasNode(node) {
		return false
	}
	location := t.GetLocation(node)
	return location.Index < len(t.ListZoneNodes(location.Region, location.Zone))
}

// ListNodes returns the current nodes of all regions.
func (t *Topology) ListNodes() (nodes []txn.NodeID) {
	for region := range t.GetRegions().All() {
		nodes = append(nodes, t.ListRegionNodes(region)...)
	}
	return nodes
}

// GetNodeCount returns the length of ListNodes. Once a region has added a set, IDs may exceed it.
func (t *Topology) GetNodeCount() (count int) {
	for region := range t.GetRegions().All() {
		for zone := range ZonesPerRegion {
			count += len(t.ListZoneNodes(region, zone))
		}
	}
	return count
}

// GetMaxNodeID returns the highest ID that a node can ever have.
func (t *Topology) GetMaxNodeID() int { return len(t.locations) }

// GetRank returns a small number that identifies the node within its region, at every zone size.
func (l Location) GetRank() int { return l.Index*ZonesPerRegion + l.Zone }

// Package placement says which node stores which log and which bucket. The locations of nodes and logs are a pure
// function of the cluster's initial node list, so every node computes the same answers.
package placement

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// ZonesPerRegion is the number of zones in every region, and of replicas of every regional log.
const ZonesPerRegion = 3

// Location is where a node is: its region, its zone in the region, and its index in the zone.
type Location struct {
	Region txn.Home
	Zone   int
	Index  int
}

// Topology is the layout of a cluster. Only SetZoneSize changes it. Callers must not modify the slices it returns.
type Topology struct {
	regionNames    []string
	partitionCount int
	// locations, which is indexed by NodeID-1, and zones include the nodes of addedSetLimit added replica sets in each region.
	locations      []Location
	zones          [][ZonesPerRegion][]txn.NodeID
	addedSetLimit  int
	addedSetCounts []atomic.Int32 // by region
}

// NewTopology returns the layout in which node i+1 is in the Region and Zone of nodes[i], and each
// home has partitionCount log partitions. It assigns each Index itself.
func NewTopology(regionNames []string, partitionCount int, nodes []Location) (*Topology, error) {
	t := &Topology{
		regionNames: regionNames, partitionCount: partitionCount,
		zones: make([][ZonesPerRegion][]txn.NodeID, len(regionNames)), addedSetCounts: make([]atomic.Int32, len(regionNames)),
	}
	for _, location := range nodes {
		t.appendNode(location)
	}
	for region, zones := range t.zones {
		if slices.ContainsFunc(zones[:], func(zone []txn.NodeID) bool { return len(zone) == 0 }) {
			return nil, fmt.Errorf("region %q needs nodes in %d zones", regionNames[region], ZonesPerRegion)
		}
	}
	t.reserveAddedNodes()
	return t, nil
}

func (t *Topology) appendNode(location Location) {
	zone := &t.zones[location.Region][location.Zone]
	location.Index = len(*zone)
	t.locations = append(t.locations, location)
	*zone = append(*zone, txn.NodeID(len(t.locations)))
}

// NewUniformTopology returns a layout with nodesPerZone >= 1 nodes in every zone, numbered by
// region, then zone.
func NewUniformTopology(regionNames []string, partitionCount, nodesPerZone int) *Topology {
	var nodes []Location
	for i := range len(regionNames) * ZonesPerRegion * nodesPerZone {
		zone := i / nodesPerZone
		nodes = append(nodes, Location{Region: txn.Home(zone / ZonesPerRegion), Zone: zone % ZonesPerRegion})
	}
	topology, err := NewTopology(regionNames, partitionCount, nodes)
	if err != nil {
		panic(err)
	}
	return topology
}

// GetRegionNames returns the regions' names, indexed by home.
func (t *Topology) GetRegionNames() []string { return t.regionNames }

// GetRegions returns the homes of all regions.
func (t *Topology) GetRegions() txn.HomeSet { return 1<<len(t.regionNames) - 1 }

// GetWorld returns the home that a majority of the regions owns. No node is located in it.
func (t *Topology) GetWorld() txn.Home { return txn.Home(len(t.regionNames)) }

// GetHomes returns the homes whose rows the shards store: the regions and World. They are consecutive from 0.
func (t *Topology) GetHomes() txn.HomeSet { return t.GetRegions().With(t.GetWorld()) }

// IsCrossRegion reports whether the group that sequences home spans the regions. Such a log has one
// partition, and a mirror in every region.
func (t *Topology) IsCrossRegion(home txn.Home) bool {
	return home == txn.Global || home == t.GetWorld()
}

// GetHomeName returns the name of a region, "world" or "global".
func (t *Topology) GetHomeName(home txn.Home) string {
	switch home {
	case txn.Global:
		return "global"
	case t.GetWorld():
		return txn.WorldName
	default:
		return t.regionNames[home]
	}
}

// HasNode reports whether node, which may come from a message, is a valid argument of the other methods. It need not be active.
func (t *Topology) HasNode(node txn.NodeID) bool { return node != 0 && int(node) <= len(t.locations) }

// GetLocation returns where node is.
func (t *Topology) GetLocation(node txn.NodeID) Location { return t.locations[node-1] }

// ListZoneNodes returns the current nodes of a zone, by Location.Index.
func (t *Topology) ListZoneNodes(region txn.Home, zone int) []txn.NodeID {
	nodes := t.zones[region][zone]
	count := len(nodes) - t.addedSetLimit + int(t.addedSetCounts[region].Load())
	return nodes[:count:count]
}

// ListRegionNodes returns the current nodes of a region, by zone.
func (t *Topology) ListRegionNodes(region txn.Home) []txn.NodeID {
	zones, unusedCount := t.zones[region], t.addedSetLimit-int(t.addedSetCounts[region].Load())
	for zone, nodes := range zones {
		zones[zone] = nodes[:len(nodes)-unusedCount]
	}
	return slices.Concat(zones[:]...)
}

// MayHoldPersonal reports whether node may store or receive the personal values of home.
func (t *Topology) MayHoldPersonal(node txn.NodeID, home txn.Home) bool {
	return t.GetLocation(node).Region == home
}

// ListBucketReplicas returns the nodes in the other zones of node's region that store exactly its
// buckets, starting with the next zone.
func (t *Topology) ListBucketReplicas(node txn.NodeID) []txn.NodeID {
	var replicas []txn.NodeID
	location := t.GetLocation(node)
	zones := &t.zones[location.Region]
	for offset := 1; offset < ZonesPerRegion; offset++ {
		if zone := zones[(location.Zone+offset)%ZonesPerRegion]; len(zone) == len(zones[location.Zone]) {
			replicas = append(replicas, zone[location.Index])
		}
	}
	return replicas
}

// GetPartitionCount returns the number of log partitions of home.
func (t *Topology) GetPartitionCount(home txn.Home) int {
	if t.IsCrossRegion(home) {
		return 1
	}
	return t.partitionCount
}

// ListStreams returns every region's log partitions, and then the logs of World and txn.Global.
func (t *Topology) ListStreams() []txn.Stream {
	var streams []txn.Stream
	for home := range t.GetHomes().With(txn.Global).All() {
		for partition := range t.GetPartitionCount(home) {
			streams = append(streams, txn.Stream{Home: home, Partition: uint8(partition)})
		}
	}
	return streams
}

// ListReplicas returns the nodes, indexed by zone, of the Raft group that stores stream in region:
// the home log if the region is the stream's home, and otherwise a mirror. A home log has a node to
// itself, since it serves every submission and read index. The mirrors of one partition share the next node, and
// so their syncs and their messages to each executor.
func (t *Topology) ListReplicas(region txn.Home, stream txn.Stream) []txn.NodeID {
	index := 2 * int(stream.Partition)
	if stream.Home != region {
		index++
	}
	replicas := make([]txn.NodeID, ZonesPerRegion)
	for zone := range replicas {
		nodes := t.ListInitialZoneNodes(region, zone)
		replicas[zone] = nodes[index%len(nodes)]
	}
	return replicas
}

// ListSequencers returns the voters of the Raft group that sequences stream. A cross-region group has one in
// every zone. So each quorum spans a majority of the regions, and one remains without a zone of every region or,
// from three regions up, without one region and one zone.
func (t *Topology) ListSequencers(stream txn.Stream) []txn.NodeID {
	if !t.IsCrossRegion(stream.Home) {
		return t.ListReplicas(stream.Home, stream)
	}
	var voters []txn.NodeID
	for region := range t.GetRegions().All() {
		voters = append(voters, t.ListReplicas(region, stream)...)
	}
	return voters
}

// ListFormerSequencers returns the voters that the first release gave the group that sequences stream, or nil if
// they equal ListSequencers. From five regions up, a cross-region group had one in each region.
func (t *Topology) ListFormerSequencers(stream txn.Stream) (voters []txn.NodeID) {
	if !t.IsCrossRegion(stream.Home) || len(t.regionNames) < 5 {
		return nil
	}
	for region := range t.GetRegions().All() {
		voters = append(voters, t.ListReplicas(region, stream)[int(region)%ZonesPerRegion])
	}
	return voters
}

package membership

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// logCost is the estimated number of buckets that cost a zone as much CPU as all its log replicas (journal/growth.md).
const logCost = txn.BucketCount / 8

// listGatewaySets returns, in ascending order, the indexes of the replica sets of which some node runs the gateway of its process.
// The nodes of any other set only compete with those for their machines.
func (p *Placement) listGatewaySets(topology *placement.Topology) (indexes []int) {
	for _, member := range p.Members {
		if hosted := p.ListAssignments(member.ID); len(hosted) > 0 {
			indexes = append(indexes, topology.GetLocation(hosted[0].VirtualNode).Index)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// computeBucketCounts returns the number of buckets that each replica set of p should own. initial is version 0 of p.
func (p *Placement) computeBucketCounts(topology *placement.Topology, initial *Placement) []int {
	sets, initialSize, loads := p.listGatewaySets(topology), initial.getZoneSize(), make([]int, p.getZoneSize())
	// A region of its initial size has the initial counts, so neither a first start nor an upgrade moves rows.
	// One with virtual_nodes_per_zone is balanced by moving those, for as long as they suffice.
	hasReserve := len(initial.listGatewaySets(topology)) < initialSize
	if slices.Max(sets) < initialSize && (hasReserve || len(sets) == initialSize) {
		return placement.NewModuloOwners(initialSize).CountBuckets(len(loads))
	}
	// The home's own log costs about as much as all mirrors and cross-region logs.
	region := p.getRegion(topology)
	partitionCount := topology.GetPartitionCount(region)
	for partition := range uint8(partitionCount) {
		for _, home := range []txn.Home{region, txn.Global} {
			loads[topology.GetLocation(topology.ListReplicas(region, txn.Stream{Home: home, Partition: partition})[0]).Index] += logCost / (2 * partitionCount)
		}
	}
	counts := make([]int, len(loads))
	for range txn.BucketCount {
		index := slices.MinFunc(sets, func(a, b int) int { return loads[a] - loads[b] })
		loads[index]++
		counts[index]++
	}
	return counts
}

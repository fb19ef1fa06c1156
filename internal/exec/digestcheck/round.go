package digestcheck

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// optionalSum is the result of shard.Digest.SumBelow for a node, a zone or a region.
type optionalSum struct {
	value   uint64
	isKnown bool
}

func (s optionalSum) String() string {
	if !s.isKnown {
		return "unknown"
	}
	return fmt.Sprintf("%016x", s.value)
}

func (s optionalSum) encode(w *codec.Writer) {
	w.PutFixed64(s.value)
	w.PutBool(s.isKnown)
}

func decodeOptionalSum(r *codec.Reader) optionalSum {
	return optionalSum{value: r.GetFixed64(), isKnown: r.GetBool()}
}

// round is one comparison. limits and each reply are parallel to Config.CollectDigests.
type round struct {
	limits  []txn.Seal
	replies map[txn.NodeID][]optionalSum
}

// listRegionSums returns, by region, the sum at index on which a majority of its zones agree.
func (r *round) listRegionSums(topology *placement.Topology, maps *placement.BucketMaps, index int) (sums []optionalSum) {
	for region := range topology.GetRegions().All() {
		var zoneSums [placement.ZonesPerRegion]optionalSum
		for zone := range zoneSums {
			nodes := topology.ListInitialZoneNodes(region, zone)
			if GetDigestHome(topology, index) == txn.Global {
				// Each node has all of its rows.
				nodes = nodes[:1]
			} else {
				// An added set has a part in the sum only while it owns buckets. The first set has that of each copy between regions.
				nodes = slices.Concat(nodes, maps.GetZoneMap(nodes[0], getLastEraBelow(r.limits[index])).Members)
				nodes = slices.Compact(slices.Sorted(slices.Values(nodes)))
			}
			zoneSums[zone] = r.addSums(nodes, index)
		}
		sums = append(sums, findMajority(zoneSums[:]))
	}
	return sums
}

// getLastEraBelow returns the era of the highest position below limit, or 0.
func getLastEraBelow(limit txn.Seal) txn.Era {
	if limit.Time == 0 && limit.Era > 0 {
		return limit.Era - 1
	}
	return limit.Era
}

func (r *round) addSums(nodes []txn.NodeID, index int) optionalSum {
	total := optionalSum{isKnown: true}
	for _, node := range nodes {
		reply := r.replies[node]
		if reply == nil || !reply[index].isKnown {
			return optionalSum{}
		}
		total.value += reply[index].value
	}
	return total
}

// findMajority returns the value of more than half of sums, or an unknown sum.
func findMajority(sums []optionalSum) optionalSum {
	counts := map[optionalSum]int{}
	for _, sum := range sums {
		counts[sum]++
		if 2*counts[sum] > len(sums) {
			return sum
		}
	}
	return optionalSum{}
}

// hasDifference reports whether two known sums differ.
func hasDifference(sums []optionalSum) bool {
	known := slices.DeleteFunc(slices.Clone(sums), func(sum optionalSum) bool { return !sum.isKnown })
	return len(slices.Compact(known)) > 1
}

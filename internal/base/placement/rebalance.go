package placement

import "slices"

// CountBuckets returns the number of buckets of each replica set, for at least minSetCount sets.
func (o *Owners) CountBuckets(minSetCount int) []int {
	counts := make([]int, max(int(slices.Max(o[:]))+1, minSetCount))
	for _, index := range o {
		counts[index]++
	}
	return counts
}

// Rebalance returns owners that give each replica set its element of counts, and differ from o in as few buckets as
// possible. The sum of counts must be txn.BucketCount.
func (o *Owners) Rebalance(counts []int) *Owners {
	target, surpluses, destination := *o, o.CountBuckets(len(counts)), 0
	for index, count := range counts {
		surpluses[index] -= count
	}
	for bucket, source := range o {
		if surpluses[source] > 0 {
			for surpluses[destination] >= 0 {
				destination++
			}
			target[bucket] = uint16(destination)
			surpluses[source]--
			surpluses[destination]++
		}
	}
	return &target
}

// CountDifferences returns the number of buckets that have another owner in target.
func (o *Owners) CountDifferences(target *Owners) (count int) {
	for bucket, index := range o {
		if target[bucket] != index {
			count++
		}
	}
	return count
}

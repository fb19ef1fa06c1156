package placement

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Owners holds, by bucket, the Location.Index of the replica set that stores it for every home.
type Owners [txn.BucketCount]uint16

// CollectMoved returns the buckets that o assigns to the replica set at source, and target to the one at destination.
func (o *Owners) CollectMoved(target *Owners, source, destination int) (moved BucketSet) {
	for bucket, owner := range o {
		if int(owner) == source && int(target[bucket]) == destination {
			moved.Add(txn.Bucket(bucket))
		}
	}
	return moved
}

// HasSet reports whether the replica set at index owns a bucket. o may be nil.
func (o *Owners) HasSet(index int) bool { return o != nil && slices.Contains(o[:], uint16(index)) }

// ZoneMap is the division of the buckets among the nodes of one zone during a range of eras. It is immutable.
type ZoneMap struct {
	// FirstEra starts that range. It is 0 for the initial division.
	FirstEra txn.Era
	// Members is the nodes that own a bucket, in the order of their lowest buckets.
	Members []txn.NodeID
	owners  [txn.BucketCount]txn.NodeID
}

func newZoneMap(firstEra txn.Era, nodes []txn.NodeID, owners *Owners) *ZoneMap {
	m := &ZoneMap{FirstEra: firstEra}
	for bucket, index := range owners {
		if m.owners[bucket] = nodes[index]; !slices.Contains(m.Members, nodes[index]) {
			m.Members = append(m.Members, nodes[index])
		}
	}
	return m
}

// NewModuloOwners returns the initial division of the buckets among setCount replica sets.
func NewModuloOwners(setCount int) *Owners {
	owners := new(Owners)
	for bucket := range owners {
		owners[bucket] = uint16(bucket % setCount)
	}
	return owners
}

// GetOwner returns the node that stores bucket.
func (m *ZoneMap) GetOwner(bucket txn.Bucket) txn.NodeID { return m.owners[bucket%txn.BucketCount] }

// GetKeyOwner returns the node that stores key.
func (m *ZoneMap) GetKeyOwner(key txn.Key) txn.NodeID {
	if len(m.Members) == 1 {
		return m.Members[0]
	}
	return m.owners[key.GetBucket()]
}

// ListSpanOwners returns the nodes that store part of span. If span.End is nil, span is the single key span.Start.
func (m *ZoneMap) ListSpanOwners(span txn.Span) []txn.NodeID {
	if len(m.Members) > 1 {
		if bucket, isSingle := span.GetSingleBucket(); isSingle {
			return m.owners[bucket : bucket+1 : bucket+1]
		}
	}
	return m.Members
}

// CollectBuckets returns the buckets that node stores.
func (m *ZoneMap) CollectBuckets(node txn.NodeID) (buckets BucketSet) {
	for bucket, owner := range &m.owners {
		if owner == node {
			buckets.Add(txn.Bucket(bucket))
		}
	}
	return buckets
}

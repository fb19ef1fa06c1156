package eval

import "github.com/domicile-db/domicile/internal/base/txn"

// PartitionSet maps partition prefixes to their indexes in the order of insertion.
type PartitionSet map[string]int

// MarkDetached adds prefix to DetachedPartitions, except in a branch that is not taken.
func (c *Context) MarkDetached(prefix txn.Key) {
	if c.probeDepth > 0 {
		return
	}
	if c.DetachedPartitions == nil {
		c.DetachedPartitions = PartitionSet{}
	}
	if _, exists := c.DetachedPartitions[string(prefix)]; !exists {
		c.DetachedPartitions[string(prefix)] = len(c.DetachedPartitions)
	}
}

// ContainsRow reports whether key, which may be nil, is in one of the partitions.
func (s PartitionSet) ContainsRow(key txn.Key) bool {
	if key == nil {
		return false
	}
	_, exists := s[string(key.PartitionPrefix())]
	return exists
}

package eval

import "github.com/domicile-db/domicile/internal/base/txn"

// PartitionSet is a set of partition prefixes.
type PartitionSet map[string]bool

// MarkDetached adds prefix to DetachedPartitions, except in a branch that is not taken.
func (c *Context) MarkDetached(prefix txn.Key) {
	if c.probeDepth > 0 {
		return
	}
	if c.DetachedPartitions == nil {
		c.DetachedPartitions = PartitionSet{}
	}
	c.DetachedPartitions[string(prefix)] = true
}

// ContainsRow reports whether key, which may be nil, is in one of the partitions.
func (s PartitionSet) ContainsRow(key txn.Key) bool {
	return key != nil && s[string(key.PartitionPrefix())]
}

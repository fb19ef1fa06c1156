package eval

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Detachment describes a partition that a transaction may have taken from its data subject.
type Detachment struct {
	// index is the position in the order of insertion, and erasureCount was Budget.ErasureCount then.
	index, erasureCount int
	// ownerKeys holds the partition prefixes that led to the former subject, which is the last. It is nil if that is not known.
	ownerKeys []txn.Key
}

// PartitionSet is keyed by partition prefix.
type PartitionSet map[string]Detachment

// MarkDetached adds prefix to DetachedPartitions, except in a branch that is not taken. ownerKeys may be nil. isOrphan means
// that they end at a deleted row, whose own detachment has recorded the subject.
func (c *Context) MarkDetached(prefix txn.Key, ownerKeys []txn.Key, isOrphan bool) {
	if c.probeDepth > 0 {
		return
	}
	if c.DetachedPartitions == nil {
		c.DetachedPartitions = PartitionSet{}
	}
	detachment, exists := c.DetachedPartitions[string(prefix)]
	if !exists {
		detachment = Detachment{len(c.DetachedPartitions), c.ErasureCount, ownerKeys}
	} else if !isOrphan && !HaveSameSubject(detachment.ownerKeys, ownerKeys) {
		detachment.ownerKeys = nil
	}
	c.DetachedPartitions[string(prefix)] = detachment
}

// HaveSameSubject compares two results of catalog.Catalog.ListSubjectKeys. It returns false if either is nil.
func HaveSameSubject(a, b []txn.Key) bool {
	return a != nil && b != nil && bytes.Equal(a[len(a)-1], b[len(b)-1])
}

// ContainsRow reports whether key, which may be nil, is in one of the partitions.
func (s PartitionSet) ContainsRow(key txn.Key) bool {
	if key == nil || s == nil {
		return false
	}
	_, exists := s[string(key.PartitionPrefix())]
	return exists
}

// CheckFormerSubject returns 42501 unless the row at key, which is in DetachedPartitions, was taken only from the subject of
// targetKeys, and no erasure has missed it since.
func (c *Context) CheckFormerSubject(key txn.Key, targetKeys []txn.Key) error {
	detachment := c.DetachedPartitions[string(key.PartitionPrefix())]
	if !HaveSameSubject(detachment.ownerKeys, targetKeys) {
		return NewOtherSubjectError()
	}
	if c.Erasures != nil && slices.ContainsFunc(detachment.ownerKeys, func(prefix txn.Key) bool {
		return c.Erasures.erasedAt[string(prefix)] > detachment.erasureCount
	}) {
		return newErasedSubjectError()
	}
	return nil
}

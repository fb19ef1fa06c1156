package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
)

// maxSummedWeight is the weight of a chain up to which no sum of its amounts overflows.
const maxSummedWeight = 1<<31 - 1

// pendingVersion is a placeholder if writer is set, and otherwise an executed bounded add whose row is
// unknown because a placeholder lies below it.
type pendingVersion struct {
	position txn.Position
	writer   *transaction
	// bounds is set if the placeholder stands for a bounded add.
	bounds []txn.AddBound
	deltas []row.Delta
}

// computeWeight returns an upper bound on the sum of v's absolute amounts, in units of 1<<32. A placeholder that is not an
// add exceeds maxSummedWeight by itself.
func (v *pendingVersion) computeWeight() (weight int64) {
	if v.writer != nil && v.bounds == nil {
		return maxSummedWeight + 1
	}
	for _, bound := range v.bounds {
		weight += 1 + max(^bound.Min, bound.Max)>>32
	}
	for _, delta := range v.deltas {
		weight += 1 + max(^delta.Amount, delta.Amount)>>32
	}
	return weight
}

// addSums is the lowest and the highest effect of some pending adds, and that of the executed ones.
type addSums struct {
	low, high, executed []row.Delta
	hasOverflowed       bool
}

func (s *addSums) accumulate(sums *[]row.Delta, field int, amount int64) {
	var fits bool
	if *sums, fits = row.AccumulateDelta(*sums, row.Delta{Field: field, Amount: amount}); !fits {
		s.hasOverflowed = true
	}
}

// include adds v if sign is 1, and takes it out again if it is -1.
func (s *addSums) include(v *pendingVersion, sign int64) {
	for _, bound := range v.bounds {
		s.accumulate(&s.low, bound.Field, sign*bound.Min)
		s.accumulate(&s.high, bound.Field, sign*bound.Max)
	}
	for _, delta := range v.deltas {
		s.accumulate(&s.low, delta.Field, sign*delta.Amount)
		s.accumulate(&s.high, delta.Field, sign*delta.Amount)
		s.accumulate(&s.executed, delta.Field, sign*delta.Amount)
	}
}

func (s *addSums) reset() { *s = addSums{low: s.low[:0], high: s.high[:0], executed: s.executed[:0]} }

// weightedSums covers some versions. sums wraps around, and is exact whenever weight is at most maxSummedWeight.
type weightedSums struct {
	sums   addSums
	weight int64
	// barrierCount counts the placeholders that are not adds.
	barrierCount int64
}

func (s *weightedSums) includeVersion(v *pendingVersion, sign int64) {
	s.sums.include(v, sign)
	if s.weight += sign * v.computeWeight(); v.writer != nil && v.bounds == nil {
		s.barrierCount += sign
	}
}

func (s *weightedSums) copyFrom(other *weightedSums) {
	s.sums.reset()
	s.sums.low, s.sums.high = append(s.sums.low, other.sums.low...), append(s.sums.high, other.sums.high...)
	s.weight, s.barrierCount = other.weight, other.barrierCount
}

// chain is the versions of one key whose rows are not known yet, in position order. They all lie above
// the key's versions in the log, because every write but a bounded add waits for the placeholders below
// it. Between two transactions the first is a placeholder. A nil chain has no versions.
type chain struct {
	key      txn.Key
	hash     versionlog.Hash
	versions []pendingVersion
	// weightedSums covers all versions, so that an add to a hot row does not visit the whole chain.
	weightedSums
	// prefix covers the versions through prefixEnd, near which the last read in the middle of a long chain was.
	prefix, scratch weightedSums
	prefixEnd       txn.Position
	inline          [2]pendingVersion
}

// countThrough returns the number of versions at or below position.
func (c *chain) countThrough(position txn.Position) int {
	if count := len(c.versions); count == 0 || !position.Less(c.versions[count-1].position) {
		return count
	}
	index, isExact := slices.BinarySearchFunc(c.versions, position, func(v pendingVersion, position txn.Position) int {
		return v.position.Compare(position)
	})
	if isExact {
		return index + 1
	}
	return index
}

func (c *chain) updateSums(v *pendingVersion, sign int64) {
	c.includeVersion(v, sign)
	if !c.prefixEnd.Less(v.position) {
		c.prefix.includeVersion(v, sign)
	}
}

func (c *chain) insert(v pendingVersion) {
	c.versions = slices.Insert(c.versions, c.countThrough(v.position), v)
	c.updateSums(&v, 1)
}

// remove deletes the version at position. The caller then calls versionStore.resolveChain.
func (c *chain) remove(position txn.Position) {
	index := 0
	if c.versions[0].position != position {
		index = c.countThrough(position) - 1
	}
	if c.updateSums(&c.versions[index], -1); index > 0 {
		c.versions = slices.Delete(c.versions, index, index+1)
		return
	}
	c.versions[0], c.versions = pendingVersion{}, c.versions[1:]
}

// isPendingAt reports whether the row at position is unknown.
func (c *chain) isPendingAt(position txn.Position) bool {
	return c != nil && len(c.versions) > 0 && !position.Less(c.versions[0].position)
}

// findBlocker returns the nearest transaction that a read at position waits for, or nil.
func (c *chain) findBlocker(position txn.Position) *transaction {
	if !c.isPendingAt(position) {
		return nil
	}
	index := c.countThrough(position) - 1
	for c.versions[index].writer == nil {
		index--
	}
	return c.versions[index].writer
}

// guessRow returns the newest row, as if every placeholder wrote nothing. base is the newest known row.
func (c *chain) guessRow(base row.Row) row.Row {
	if c == nil {
		return base
	}
	sums := c.sums
	if c.weight > maxSummedWeight {
		sums = addSums{}
		for i := range c.versions {
			sums.include(&c.versions[i], 1)
		}
	}
	if updated, fits := base.ApplyDeltas(sums.executed); fits {
		return updated
	}
	return base
}

// sumLowest sets c.scratch to cover the first count versions. It starts from the nearest of no version, c.prefix and all versions, and
// returns the number that it has visited. Reads proceed in about the order of their positions, so that is small.
func (c *chain) sumLowest(count int) (visitedCount int) {
	const maxUncachedCount = 8
	measureDistance := func(start int) int { return max(start-count, count-start) }
	start, sums := 0, &weightedSums{}
	if measureDistance(len(c.versions)) < count {
		start, sums = len(c.versions), &c.weightedSums
	}
	if measureDistance(start) > maxUncachedCount {
		if prefixCount := c.countThrough(c.prefixEnd); measureDistance(prefixCount) < measureDistance(start) {
			start, sums = prefixCount, &c.prefix
		}
	}
	c.scratch.copyFrom(sums)
	for i := start; i < count; i++ {
		c.scratch.includeVersion(&c.versions[i], 1)
	}
	for i := count; i < start; i++ {
		c.scratch.includeVersion(&c.versions[i], -1)
	}
	if measureDistance(start) > maxUncachedCount {
		c.prefix.copyFrom(&c.scratch)
		c.prefixEnd = c.versions[count-1].position
	}
	return measureDistance(start)
}

// readInterval returns bounds on the row at position, which it appends to buffer. base is the newest
// known row. It fails if a placeholder other than a bounded add lies in the way, or if a bound overflows.
func (c *chain) readInterval(base row.Row, position txn.Position, buffer *row.Row) (interval workspace.KeyInput, isBounded bool) {
	count, sums := c.countThrough(position), &c.scratch.sums
	if c.sumLowest(count); c.scratch.barrierCount > 0 {
		return interval, false
	}
	if sums.hasOverflowed = false; c.scratch.weight > maxSummedWeight {
		sums.reset()
		for i := range count {
			sums.include(&c.versions[i], 1)
		}
	}
	if base == nil || sums.hasOverflowed {
		return interval, !sums.hasOverflowed
	}
	start := len(*buffer)
	rows, lowFits := base.AppendWithDeltas(*buffer, sums.low)
	middle := len(rows)
	rows, highFits := base.AppendWithDeltas(rows, sums.high)
	if !lowFits || !highFits {
		return interval, false
	}
	*buffer = rows
	return workspace.KeyInput{Row: rows[start:middle:middle], High: slices.Clip(rows[middle:])}, true
}

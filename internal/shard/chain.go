package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/row"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/txn"
	"github.com/domicile-db/domicile/internal/workspace"
)

// version is one element of a chain. Its Row is meaningful only if unresolved is nil.
type version struct {
	storage.Version
	unresolved *unresolvedVersion
}

// unresolvedVersion is a placeholder if writer is set, and otherwise an executed bounded add whose
// row is unknown because a placeholder lies below it.
type unresolvedVersion struct {
	writer *transaction
	// bounds is set if the placeholder stands for a bounded add.
	bounds []txn.AddBound
	deltas []row.Delta
}

// chain is the recent versions of one key, in position order. While it exists it overrides storage.
// versions[:resolvedCount] have rows, and resolvedCount >= 1. None of the rest does, because every
// write but a bounded add waits for all placeholders below it.
type chain struct {
	key           txn.Key
	versions      []version
	resolvedCount int
	// validFrom is the lowest position at which the chain knows the row.
	validFrom txn.Position
	// The newest row is element dirtyIndex of checkpoint number dirtyEpoch.
	dirtyEpoch uint64
	dirtyIndex int
	inline     [2]version
}

// findVersion returns the index of the newest version at or below position, or 0 if there is none.
func (c *chain) findVersion(position txn.Position) int {
	if last := len(c.versions) - 1; !position.Less(c.versions[last].Position) {
		return last
	}
	index, isExact := slices.BinarySearchFunc(c.versions, position, func(v version, position txn.Position) int {
		return v.Position.Compare(position)
	})
	if isExact {
		return index
	}
	return max(index-1, 0)
}

// insert adds v in position order. The caller then calls resolve if v has a row or deltas.
func (c *chain) insert(v version) {
	c.versions = slices.Insert(c.versions, c.findVersion(v.Position)+1, v)
}

// read returns the version at position, or the nearest transaction that it waits for.
func (c *chain) read(position txn.Position) (storage.Version, *transaction) {
	index := c.findVersion(position)
	for ; index >= c.resolvedCount; index-- {
		if writer := c.versions[index].unresolved.writer; writer != nil {
			return storage.Version{}, writer
		}
	}
	return c.versions[index].Version, nil
}

// guess returns the newest row, as if every placeholder wrote nothing.
func (c *chain) guess() storage.Version {
	newest := c.versions[c.resolvedCount-1].Version
	var sums []row.Delta
	for _, v := range c.versions[c.resolvedCount:] {
		for _, delta := range v.unresolved.deltas {
			sums, _ = row.AccumulateDelta(sums, delta)
		}
	}
	if sums != nil {
		if updated, fits := newest.Row.ApplyDeltas(sums); fits {
			newest.Row = updated
		}
	}
	return newest
}

// readInterval returns bounds on the row at position. It fails if a placeholder other than a bounded
// add lies in the way, or if a bound overflows.
func (c *chain) readInterval(position txn.Position) (workspace.KeyInput, bool) {
	var lowSums, highSums []row.Delta
	fits := true
	widen := func(field int, low, high int64) {
		var lowFits, highFits bool
		lowSums, lowFits = row.AccumulateDelta(lowSums, row.Delta{Field: field, Amount: low})
		highSums, highFits = row.AccumulateDelta(highSums, row.Delta{Field: field, Amount: high})
		fits = fits && lowFits && highFits
	}
	for _, v := range c.versions[c.resolvedCount : c.findVersion(position)+1] {
		if v.unresolved.writer != nil && v.unresolved.bounds == nil {
			return workspace.KeyInput{}, false
		}
		for _, bound := range v.unresolved.bounds {
			widen(bound.Field, bound.Min, bound.Max)
		}
		for _, delta := range v.unresolved.deltas {
			widen(delta.Field, delta.Amount, delta.Amount)
		}
	}
	base := c.versions[c.resolvedCount-1].Row
	low, lowFits := base.ApplyDeltas(lowSums)
	high, highFits := base.ApplyDeltas(highSums)
	return workspace.KeyInput{Row: low, High: high}, fits && lowFits && highFits
}

// resolve extends the resolved prefix as far as it can, and reports whether it grew.
func (c *chain) resolve() bool {
	before := c.resolvedCount
	for ; c.resolvedCount < len(c.versions); c.resolvedCount++ {
		v := &c.versions[c.resolvedCount]
		if v.unresolved == nil {
			continue
		}
		if v.unresolved.writer != nil {
			break
		}
		previous := c.versions[c.resolvedCount-1]
		var fits bool
		if v.Row, fits = previous.Row.ApplyDeltas(v.unresolved.deltas); !fits {
			panic("shard: a bounded add overflowed inside the interval that was checked")
		}
		v.Personal, v.unresolved = previous.Personal, nil
	}
	return c.resolvedCount > before
}

// dropOldest removes the first count versions, which are resolved and superseded.
func (c *chain) dropOldest(count int) {
	if count > 0 {
		c.versions = slices.Delete(c.versions, 0, count)
		c.resolvedCount -= count
		c.validFrom = txn.MaxPosition(c.validFrom, c.versions[0].Position)
	}
}

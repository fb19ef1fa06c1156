package shard

import (
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// minFoldedLength spares the short chains, which are nearly all.
const minFoldedLength = 4

// foldAdds merges the executed adds that no read can tell apart: no snapshot may read at or below
// collectedTime, and no pending transaction lies between them. So the chain of a hot row stays bounded however long a
// transaction below its adds is in doubt.
func (e *homeEngine) foldAdds() {
	var pending []txn.Position
	for _, c := range e.rows.chains {
		if len(c.versions) < minFoldedLength || c.versions[0].position.Time > e.rows.collectedTime {
			continue
		}
		if pending == nil {
			for t := range e.iteratePending {
				pending = append(pending, t.position)
			}
			slices.SortFunc(pending, txn.Position.Compare)
		}
		e.rows.foldedTime = max(e.rows.foldedTime, c.foldAdds(e.rows.collectedTime, pending))
	}
}

// foldAdds merges each executed add into the next, if that is an executed add at or below limit and no position of
// pending, which is sorted, lies between them. It returns the highest time of a merged add, or 0.
func (c *chain) foldAdds(limit txn.Time, pending []txn.Position) (foldedTime txn.Time) {
	folded := c.versions[:0]
	for _, v := range c.versions {
		lowerCount := sort.Search(len(pending), func(index int) bool { return v.position.Less(pending[index]) })
		isSeparated := lowerCount > 0
		pending = pending[lowerCount:]
		if last := len(folded) - 1; !isSeparated && v.writer == nil && last >= 0 && folded[last].writer == nil && v.position.Time <= limit {
			if sum, fits := sumDeltas(folded[last].deltas, v.deltas); fits {
				c.updateSums(&folded[last], -1)
				c.updateSums(&v, -1)
				folded[last] = pendingVersion{position: v.position, deltas: sum}
				c.updateSums(&folded[last], 1)
				foldedTime = max(foldedTime, v.position.Time)
				continue
			}
		}
		folded = append(folded, v)
	}
	clear(c.versions[len(folded):])
	c.versions = folded
	return foldedTime
}

func sumDeltas(a, b []row.Delta) (sum []row.Delta, fits bool) {
	sum = slices.Clone(a)
	for _, delta := range b {
		if sum, fits = row.AccumulateDelta(sum, delta); !fits {
			return nil, false
		}
	}
	return sum, true
}

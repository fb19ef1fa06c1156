package shard

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// eraCounts counts the distributed transactions of one home in each era that has any, in ascending order.
type eraCounts []eraCount

type eraCount struct {
	era   txn.Era
	count int
}

func (counts *eraCounts) add(era txn.Era, delta int) {
	index, isFound := slices.BinarySearchFunc(*counts, era, func(c eraCount, era txn.Era) int { return cmp.Compare(c.era, era) })
	if !isFound {
		*counts = slices.Insert(*counts, index, eraCount{era: era})
	}
	if (*counts)[index].count += delta; (*counts)[index].count == 0 {
		*counts = slices.Delete(*counts, index, index+1)
	}
}

// countEra adds t, which enters or leaves the pending set, delta times to distributedEras. That is nil in a home.
func (e *tracker) countEra(t *transaction, delta int) {
	if e.distributedEras != nil {
		for home := range t.record.Homes.All() {
			e.distributedEras[home].add(t.position.Era, delta)
		}
	}
}

// findOldestEraOf returns an era below which no transaction of home will execute.
func (e *Engine) findOldestEraOf(home int) txn.Era {
	oldest := e.links[home].summary.oldestEra
	if counts := e.distributedEras[home]; len(counts) > 0 {
		return min(oldest, counts[0].era)
	}
	return oldest
}

package valuesearch

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// Frontier is a seal such that no erasure through it has reached the personal values of some guessing reads. It is
// zero while they have returned none.
type Frontier struct{ Seal txn.Seal }

// AddPage takes the answer to one of those reads.
func (f *Frontier) AddPage(page *shard.ReadResult) {
	if !slices.ContainsFunc(page.Rows, func(found shard.KeyVersion) bool { return len(found.Personal) > 0 }) {
		return
	}
	seal := page.Provenance.Frontier
	if seal == (txn.Seal{}) {
		// The earlier owner of a moved row reports no frontier. An erasure that it lacks follows all its versions.
		seal = txn.Seal{Era: page.Position.Era, Time: max(page.Position.Time-1, 1)}
	}
	f.Seal = txn.MinSeal(cmp.Or(f.Seal, seal), seal)
}

// Precedes reports whether the values may be those of an erasure through floor.
func (f *Frontier) Precedes(floor txn.Seal) bool {
	return f.Seal != txn.Seal{} && f.Seal.Less(floor)
}

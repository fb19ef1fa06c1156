package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Add returns the Digest of the writes of both d and other, which cover different buckets.
func (d *Digest) Add(other *Digest) Digest {
	windows := slices.Concat(d.Windows, other.Windows)
	slices.SortStableFunc(windows, func(a, b DigestWindow) int { return a.Start.Compare(b.Start) })
	return Digest{
		Base:    DigestWindow{Start: txn.MaxSeal(d.Base.Start, other.Base.Start), Sum: d.Base.Sum + other.Base.Sum},
		Windows: windows, FinalBelow: txn.MinSeal(d.FinalBelow, other.FinalBelow),
	}
}

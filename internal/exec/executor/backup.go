package executor

import "github.com/domicile-db/domicile/internal/base/txn"

// CheckFinishedThrough reports whether this node has caught up, and has executed every transaction of homes
// at or below seal. After a switch of buckets, it must also have all their rows.
func (x *Executor) CheckFinishedThrough(homes txn.HomeSet, seal txn.Seal) bool {
	for home := range homes.All() {
		if !x.IsCaughtUp() || !x.shards.HasFinishedThrough(home, seal) {
			return false
		}
	}
	return true
}

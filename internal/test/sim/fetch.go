package sim

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// getCacheBytes gives most nodes a cache so small that they evict and move versions all the time.
func (n *node) getCacheBytes() int {
	if n.simulation.options.HasDefaultLimits {
		return shard.DefaultCacheBytes
	}
	return [...]int{1 << 10, 16 << 10, 1 << 20}[n.id%3]
}

// fetchRows is shard.Driver.LoadRows. On every other node it takes time, during which the executor continues.
func (n *node) fetchRows(fetch *shard.Fetch) (isLoaded bool) {
	switch n.id % 4 {
	case 0:
		loadRows(fetch)
		n.schedule(time.Duration(fetch.GetRowCount())*time.Millisecond, func(now txn.Time) {
			n.executor.FinishFetch(fetch)
			n.runExecutor(now)
		})
	case 2:
		n.scheduleWork(func() { loadRows(fetch) }, func() { n.executor.FinishFetch(fetch) })
	default:
		loadRows(fetch)
		return true
	}
	return false
}

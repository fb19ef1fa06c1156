package executor

import (
	"time"

	"github.com/domicile-db/domicile/internal/shard"
)

// minPreloadRowTime is the average time to load a row from which reads are preloaded. That repeats their
// storage access, which is a loss while the data fits in memory.
const minPreloadRowTime = 50 * time.Microsecond

// PreloadRead waits for the disk blocks of request without the lock, if storage has recently been slow.
func (r *Runner) PreloadRead(request *shard.ReadRequest) {
	r.preloadIfSlow(func(shards *shard.Engine) shard.Preload { return shards.PlanPreload(request) })
}

func (r *Runner) preloadIfSlow(plan func(*shard.Engine) shard.Preload) {
	if r.fetches.rowTime.Load() >= int64(minPreloadRowTime) {
		var preload shard.Preload
		r.View(func(x *Executor) { preload = plan(x.shards) })
		preload.Run()
	}
}

package gateway

import (
	"context"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/advisorylock"
	"github.com/domicile-db/domicile/internal/sql"
)

const lockSweepInterval = 500 * time.Millisecond

// expireAdvisoryLocks ends the abandoned holds in this node's buckets, until ctx ends. Every zone does so, and a
// second removal changes nothing.
func (g *Gateway) expireAdvisoryLocks(ctx context.Context) {
	var watcher advisorylock.ExpiryWatcher
	for clock.SleepUnlessDone(ctx, lockSweepInterval) {
		// After an error the next sweep tries again.
		err := g.scanOwnBuckets(ctx, sql.NewLockSpan(g.Topology.GetWorld()), func(rows []shard.KeyVersion) (err error) {
			var removals []sql.InternalCall
			for _, found := range rows {
				removals = append(removals, watcher.ObserveLock(found.Key, found.Row, g.Now())...)
			}
			if removals != nil {
				_, _, err = g.queryInternal(txn.Position{}, internalTimeout, removals...)
			}
			return err
		})
		if err == nil {
			watcher.FinishSweep()
		}
	}
}

package maintenance

import (
	"context"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
)

// ResetSweepInterval is the pause between two attempts to publish a queued setval.
const ResetSweepInterval = time.Second

// sweepQueuedResets publishes the queues in this node's buckets until ctx ends, since their gateway may have failed after the
// commit. Every zone does so, and a second publication changes nothing.
func (w *Worker) sweepQueuedResets(ctx context.Context) {
	for clock.SleepUnlessDone(ctx, ResetSweepInterval) {
		// After an error the next sweep tries again.
		_ = w.Gateway.ScanOwnBuckets(ctx, sql.NewCounterBacklogSpan(w.Region), func(rows []shard.KeyVersion) error {
			var counterIDs []int64
			for _, found := range rows {
				if queue, err := sql.DecodeQueuedResets(found.Row); err != nil {
					return err
				} else if len(queue) > 0 {
					counterIDs = append(counterIDs, queue[0].CounterID)
				}
			}
			if counterIDs == nil || w.Gateway.IsRestoring() {
				return nil
			}
			return w.Gateway.PublishQueuedResets(counterIDs)
		})
	}
}

package maintenance

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
)

// sweepsPerLifetime is the mean number of times that a node examines a key before it expires.
const sweepsPerLifetime = 4

// sweepPagePause limits a sweep to 50,000 rows a second.
const sweepPagePause = 5 * time.Millisecond

// collectExpiredRows deletes the expired system rows of the region's home in this node's buckets. The
// three replicas of a bucket sweep at independent random times, so none is essential and they rarely
// overlap. The first sweep comes early, or a node that restarts often would never sweep.
func (w *Worker) collectExpiredRows(ctx context.Context) {
	maxInterval := 2 * w.IdempotencyKeyLifetime / sweepsPerLifetime
	for delay := rand.N(min(maxInterval, 10*time.Minute)); clock.SleepUnlessDone(ctx, delay); delay = rand.N(maxInterval) {
		for _, span := range sql.ListExpiringSpans(w.Region) {
			err := w.Gateway.ScanOwnBuckets(ctx, span, func(rows []shard.KeyVersion) error {
				clock.SleepUnlessDone(ctx, sweepPagePause)
				return w.deleteExpiredRows(rows)
			})
			if err != nil && ctx.Err() == nil {
				w.Logger.Warn("a sweep of expired system rows stopped early", "error", err)
			}
		}
	}
}

func (w *Worker) deleteExpiredRows(rows []shard.KeyVersion) error {
	now, _ := w.Gateway.ReadTimeBounds()
	var keys []txn.Key
	for _, found := range rows {
		if sql.IsExpired(found.Row, now) {
			keys = append(keys, found.Key)
		}
	}
	if keys == nil {
		return nil
	}
	err := w.writeInternal(sql.NewExpiredRowDeletion(keys, now))
	if err == nil {
		w.ExpiredRows.Add(float64(len(keys)))
	}
	return err
}

package maintenance

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

const (
	// passesPerDeadline sets the longest pause between two passes over the pending erasures.
	passesPerDeadline = 50
	// passPauseFactor keeps the passes over a long backlog to a small share of one core.
	passPauseFactor = 10
)

// reportPurges sets purged_at of the erasures in this node's buckets, until ctx ends. The three replicas
// of a bucket do so at independent random times, so none is essential and they rarely overlap.
func (w *Worker) reportPurges(ctx context.Context) {
	maxPause := time.Duration(w.Purge.GetDeadline()) / passesPerDeadline
	for pause := time.Duration(0); clock.SleepUnlessDone(ctx, pause); {
		pause = min(maxPause, purge.TickInterval)
		if !w.Executor.IsCaughtUp() {
			w.Purge.MarkBacklogIncomplete()
			continue
		}
		scanDuration := w.passOverErasures(ctx)
		if w.Purge.GetBacklog().IsComplete {
			pause = rand.N(maxPause)
		}
		pause += passPauseFactor * scanDuration
	}
}

// passOverErasures returns the time that it spent other than waiting for its transactions.
func (w *Worker) passOverErasures(ctx context.Context) time.Duration {
	confirmed, startedAt, canWrite := w.Purge.GetConfirmedPoint(), time.Now(), w.Gateway.IsHomeCurrent(w.Region)
	if !w.noteUnpurgedTables(confirmed) {
		confirmed = purge.Point{}
	}
	backlog := purge.Backlog{IsComplete: canWrite}
	var writeDuration time.Duration
	err := w.Gateway.ScanOwnBuckets(ctx, erasure.NewPendingSpan(w.Region), func(rows []shard.KeyVersion) error {
		var keys []txn.Key
		for _, found := range rows {
			if confirmed.Covers(found.Position) && w.IsPurgedFromBackups(found.Key, confirmed.Through) {
				keys = append(keys, found.Key)
			} else {
				backlog.Count, backlog.OldestAt = backlog.Count+1, cmp.Or(backlog.OldestAt, found.Position.Time)
			}
		}
		if keys != nil && canWrite {
			// After an error the rows stay pending, and the next pass repeats the report.
			writeStartedAt := time.Now()
			canWrite = w.writeInternal(sql.NewPurgeReport(keys)) == nil
			writeDuration += time.Since(writeStartedAt)
		}
		return nil
	})
	if err == nil {
		w.Purge.RecordBacklog(w.Gateway.ReadClock(), backlog)
	} else {
		w.Purge.MarkBacklogIncomplete()
	}
	return time.Since(startedAt) - writeDuration
}

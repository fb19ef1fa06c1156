package maintenance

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
func (w *Worker) expireAdvisoryLocks(ctx context.Context) {
	var watcher advisorylock.ExpiryWatcher
	for clock.SleepUnlessDone(ctx, lockSweepInterval) {
		// After an error the next sweep tries again.
		err := w.Gateway.ScanOwnBuckets(ctx, sql.NewLockSpan(w.World), func(rows []shard.KeyVersion) error {
			var removals []sql.InternalCall
			var tickets []int64
			for _, found := range rows {
				for _, holder := range watcher.ObserveLock(found.Row, w.Gateway.ReadInstant()) {
					removals, tickets = append(removals, sql.NewLockExpiry(found.Key, holder)), append(tickets, holder.Ticket)
				}
			}
			if removals == nil {
				return nil
			}
			token, err := w.fenceHolds(tickets)
			if err == nil {
				_, err = w.Gateway.WriteInternal(token, removals...)
			}
			return err
		})
		if err == nil {
			watcher.FinishSweep()
		}
	}
}

// fenceHolds returns a position after every global record that can commit under a hold with one of tickets.
func (w *Worker) fenceHolds(tickets []int64) (txn.Position, error) {
	global, _, err := w.Gateway.LoadEra(w.Executor.GetNewestEra())
	if err != nil {
		return txn.Position{}, err
	}
	var token txn.Position
	var fences []sql.InternalCall
	now, _ := w.Gateway.ReadTimeBounds()
	for _, ticket := range tickets {
		key := sql.BuildLockFenceKey(ticket)
		if stored, _ := global.Get(key, 0); stored == nil { // a snapshot is in memory
			fences = append(fences, sql.NewLockFence(ticket, now))
		}
		token = global.GetModifiedAt(key.GetRelation())
	}
	if fences != nil {
		token, err = w.Gateway.WriteInternal(token, fences...)
	}
	return token, err
}

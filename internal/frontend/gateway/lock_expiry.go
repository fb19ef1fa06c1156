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
		err := g.scanOwnBuckets(ctx, sql.NewLockSpan(g.Topology.GetWorld()), func(rows []shard.KeyVersion) error {
			var removals []sql.InternalCall
			var tickets []int64
			for _, found := range rows {
				for _, holder := range watcher.ObserveLock(found.Row, g.readInstant()) {
					removals, tickets = append(removals, sql.NewLockExpiry(found.Key, holder)), append(tickets, holder.Ticket)
				}
			}
			if removals == nil {
				return nil
			}
			token, err := g.fenceHolds(tickets)
			if err == nil {
				_, _, err = g.queryInternal(token, internalTimeout, removals...)
			}
			return err
		})
		if err == nil {
			watcher.FinishSweep()
		}
	}
}

// readInstant returns the clocks that measure the lease of an advisory lock.
func (g *Gateway) readInstant() advisorylock.Instant {
	return advisorylock.Instant{Monotonic: g.Now(), Median: g.ReadClock()}
}

// fenceHolds returns a position after every global record that can commit under a hold with one of tickets.
func (g *Gateway) fenceHolds(tickets []int64) (txn.Position, error) {
	era, err := g.loadDeliveredEra(g.getNewestEra())
	if err != nil {
		return txn.Position{}, err
	}
	var token txn.Position
	var fences []sql.InternalCall
	now, _ := g.readTimeBounds()
	for _, ticket := range tickets {
		key := sql.BuildLockFenceKey(ticket)
		if stored, _ := era.global.Get(key, 0); stored == nil { // a snapshot is in memory
			fences = append(fences, sql.NewLockFence(ticket, now))
		}
		token = era.global.GetModifiedAt(key.GetRelation())
	}
	if fences != nil {
		_, token, err = g.queryInternal(token, internalTimeout, fences...)
	}
	return token, err
}

// listLockTickets returns the tickets of the holds under which the session writes.
func (s *session) listLockTickets() []int64 {
	if s.effects == nil {
		return s.inheritedLockTickets
	}
	return s.effects.locks.ListTickets()
}

package executor

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// startHomeWorkers gives each home a goroutine, which sleeps unless the home has more work than a short turn.
func (r *Runner) startHomeWorkers(ctx context.Context, group *errgroup.Group) {
	var wakeups []chan struct{}
	for home := range r.executor.config.Topology.GetHomes().All() {
		wakeup := make(chan struct{}, 1)
		wakeups = append(wakeups, wakeup)
		group.Go(func() error {
			for {
				select {
				case <-ctx.Done():
					return nil
				case <-wakeup:
					r.runHome(ctx, home)
				}
			}
		})
	}
	r.Update(func(x *Executor, _ txn.Time) {
		x.SetDriver(shard.Driver{StartHome: func(home txn.Home) {
			r.meters.homes[home].NoteQueued()
			signalWakeup(wakeups[home])
		}, LoadRows: r.fetches.load})
	})
}

// runHome takes the turns of home until it has no more work.
func (r *Runner) runHome(ctx context.Context, home txn.Home) {
	r.meters.homes[home].StartTurn()
	defer r.meters.homes[home].EndTurn()
	shards := r.published.Load().shards
	for hasWork := true; hasWork && ctx.Err() == nil; {
		turn := shards.RunHome(home)
		if turn.NeedsRun {
			signalWakeup(r.runWakeup)
		}
		hasWork = turn.HasMoreWork
	}
}

package executor

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/snapshot"
)

// checkpointWorker is the goroutine of a Runner that writes to the store. It also makes the snapshot
// transfers, so that a chunk is never read while a checkpoint is half written.
type checkpointWorker struct {
	runner   *Runner
	store    snapshot.Store
	endpoint *snapshot.Endpoint
	changes  *changelog.Store
	interval time.Duration
	dueAt    time.Time
	// retry fires soon after a checkpoint that could not start, because large write sets wait for it.
	retry   <-chan time.Time
	rebuild rebuildProgress
	// isReplayingLostSections is set from Runner.AcceptValueLoss until the node has caught up.
	isReplayingLostSections bool
}

func (r *Runner) newCheckpointWorker(interval time.Duration, store snapshot.Store) *checkpointWorker {
	config := &r.executor.config
	return &checkpointWorker{
		runner: r, store: store, changes: config.Changes, interval: interval,
		dueAt: computeDueTime(config.Self, time.Now().Add(interval/2), interval),
		endpoint: snapshot.NewEndpoint(snapshot.Config{
			Self: config.Self, Topology: config.Topology, Store: store, Send: config.Send, Logger: config.Logger,
			Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), SupplyValues: r.supplyValues,
		}),
	}
}

// computeDueTime returns the time of node's first periodic checkpoint after start. Multiples of the golden ratio spread
// any run of node IDs evenly over interval, so neither the replicas of a log nor the nodes of a machine checkpoint together.
func computeDueTime(node txn.NodeID, start time.Time, interval time.Duration) time.Time {
	phase := time.Duration(math.Mod(float64(node)*math.Phi, 1) * float64(interval))
	return start.Add(interval - (time.Duration(start.UnixNano())+phase)%interval)
}

func (c *checkpointWorker) run(ctx context.Context) (err error) {
	ticker := time.NewTicker(min(c.interval, 200*time.Millisecond))
	defer ticker.Stop()
	defer func() { err = errors.Join(err, c.endpoint.Close()) }()
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			if err = errors.Join(c.changes.GetFailure(), c.tickValueLoss(), c.tickRebuild(ReadClock())); !c.isReadingLog() {
				c.endpoint.Tick(ReadClock(), c.getRole())
			}
			if err = errors.Join(err, c.writeCheckpointIfDue()); err == nil && c.getRole() == snapshot.Source {
				err = c.endpoint.TickBackfill(ReadClock())
			}
		case <-c.retry:
			err = c.writeCheckpointIfDue()
		case m := <-c.runner.snapshotInbox:
			err = c.stepTransfer(m)
		}
		if errors.Is(err, storage.ErrCorrupt) {
			c.runner.Update(func(x *Executor, _ txn.Time) { err = x.RequireSnapshot(err) })
		}
		c.publishValueCoverage()
	}
	return err
}

func (c *checkpointWorker) publishValueCoverage() {
	c.runner.hasAllValues.Store(c.getRole() != snapshot.Receiver && c.endpoint.HasAllValues())
}

// supplyValues is snapshot.Config.SupplyValues.
func (r *Runner) supplyValues(rows []storage.KeyVersion) (err error) {
	r.Update(func(x *Executor, _ txn.Time) {
		if r.failure == nil && x.IsCaughtUp() {
			err = x.shards.SupplyValues(rows)
			x.RequestCheckpoint()
		}
	})
	return err
}

func (c *checkpointWorker) getRole() (role snapshot.Role) {
	c.runner.View(func(x *Executor) { role = x.GetSnapshotRole() })
	return role
}

func (c *checkpointWorker) writeCheckpointIfDue() error {
	r := c.runner
	var checkpoint *Checkpoint
	r.Update(func(x *Executor, _ txn.Time) {
		x.shards.SetRebuildSource(c.endpoint.IsRebuildSource(ReadClock()))
		// A failed Executor may have stopped in the middle of a transaction.
		if r.failure == nil && !x.isAwaitingSnapshot() && (time.Now().After(c.dueAt) || x.IsCheckpointUrgent() || x.checkpoints.isRequested) {
			checkpoint = x.TakeCheckpoint()
			x.checkpoints.isRequested = checkpoint == nil
			if checkpoint == nil {
				c.retry = time.After(TickInterval)
			}
		}
	})
	if checkpoint == nil {
		return nil
	}
	r.meters.checkpointer.StartTurn()
	defer r.meters.checkpointer.EndTurn()
	c.dueAt = computeDueTime(r.executor.config.Self, time.Now(), c.interval)
	built, err := checkpoint.Build()
	if err == nil {
		err = c.changes.Sync(built.State)
	}
	if err == nil {
		err = c.endpoint.WriteCheckpoint(built)
	}
	if err != nil {
		return fmt.Errorf("write checkpoint: %w", err)
	}
	c.publishValueCoverage()
	r.Update(func(x *Executor, _ txn.Time) {
		x.FinishCheckpoint(checkpoint)
		x.checkpoints.advanceDroppedPurgePoint()
	})
	r.checkpointCount.Add(1)
	return nil
}

func (c *checkpointWorker) stepTransfer(m message.Message) error {
	if m.Kind == message.SliceBatches {
		c.receiveLoggedValues(ReadClock(), m)
	}
	if m.Kind == message.SliceBatches || c.isReadingLog() {
		return nil
	}
	isInstalled, err := c.endpoint.Step(ReadClock(), c.getRole(), m)
	if err != nil {
		return fmt.Errorf("snapshot transfer with node %d: %w", m.From, err)
	}
	if !isInstalled {
		return nil
	}
	state, personalState, err := c.store.LoadState()
	if err == nil {
		c.runner.Update(func(x *Executor, now txn.Time) {
			if err = x.Reload(now, state, personalState); err != nil {
				x.role = snapshot.Receiver // the partial state must not execute
			}
		})
	}
	if err != nil {
		return fmt.Errorf("load the snapshot from node %d: %w", m.From, err)
	}
	c.runner.snapshotCount.Add(1)
	if c.rebuild.source != 0 {
		c.endRebuild()
	}
	return nil
}

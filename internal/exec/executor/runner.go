package executor

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage/snapshot"
)

const (
	// inboxCapacity bounds the messages that wait for the Executor. Further ones are dropped.
	inboxCapacity = 1 << 16
	// snapshotInboxCapacity does the same for snapshot transfers, each of which has one chunk in flight.
	snapshotInboxCapacity = 16
	// maxStepCount bounds the messages handled under one hold of the lock.
	maxStepCount = 256
)

// ReadClock returns the current time by the median of the zones' clocks.
func ReadClock() txn.Time { return clock.ReadProcessClock() }

// Runner drives an Executor with the real clock, and shares it with the gateway's goroutines.
type Runner struct {
	mutex    sync.RWMutex
	executor *Executor
	// These are the parts of executor that are used without mutex.
	*Handle
	send         message.Sender
	logger       *slog.Logger
	fetches      *fetchPool
	finishedJobs chan *shard.Job
	// runWakeup has capacity 1, and signals the NeedsRun of a shard.Work or shard.Turn.
	runWakeup chan struct{}
	// failure is the Executor's error, guarded by mutex.
	failure       error
	inbox         chan message.Message
	snapshotInbox chan message.Message
	gatewayQueues
	turns           turnState
	topology        *placement.Topology
	meters          stageMeters
	checkpointCount atomic.Uint64
	snapshotCount   atomic.Uint64
	maxRoundTrip    atomic.Int64
	rebuildRequest  atomic.Pointer[RebuildRequest]
	hasAllValues    atomic.Bool
	// isValueLossRequested is set from AcceptValueLoss until the checkpointWorker has handled it.
	isValueLossRequested atomic.Bool
}

// NewRunner returns a Runner of executor.
func NewRunner(executor *Executor) *Runner {
	handle := executor.NewHandle(ReadClock)
	handle.localLoads = make(chan *localLoad, maxQueuedReadJobCount)
	return &Runner{
		executor: executor, Handle: handle, send: executor.config.Send, logger: executor.config.Logger, topology: executor.config.Topology,
		fetches: newFetchPool(executor.config.Storage), gatewayQueues: newGatewayQueues(), finishedJobs: make(chan *shard.Job), runWakeup: make(chan struct{}, 1),
		inbox: make(chan message.Message, inboxCapacity), snapshotInbox: make(chan message.Message, snapshotInboxCapacity),
	}
}

// Deliver queues a message without waiting for the Executor.
func (r *Runner) Deliver(m message.Message) {
	if m.Kind == message.ReadRequest {
		r.receiveReads(m)
		return
	}
	inbox := r.inbox
	if m.Kind.IsForSnapshotTransfer() || m.Kind == message.SliceBatches && r.IsRebuilding() {
		inbox = r.snapshotInbox
	} else {
		r.meters.consumer.NoteQueued()
		defer r.requestTurn(len(m.Public))
	}
	select {
	case inbox <- m:
	default:
	}
}

// View calls read, which may use only the Executor's concurrent methods.
func (r *Runner) View(read func(*Executor)) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	read(r.executor)
}

// Update calls change with exclusive use of the Executor.
func (r *Runner) Update(change func(x *Executor, now txn.Time)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(r.executor, ReadClock())
}

// GetSnapshotCount returns the number of snapshots installed since the node started.
func (r *Runner) GetSnapshotCount() uint64 { return r.snapshotCount.Load() }

// GetCheckpointCount returns the number of checkpoints written since the node started.
func (r *Runner) GetCheckpointCount() uint64 { return r.checkpointCount.Load() }

// HasAllPersonalValues reports whether the durable checkpoint has every personal value that its rows refer to, apart from those that
// all replicas lack. It is false until the rows have been scanned, and during a snapshot transfer. It never waits for the Executor.
func (r *Runner) HasAllPersonalValues() bool { return r.hasAllValues.Load() }

// GetMaxRoundTrip is Executor.GetMaxRoundTrip as of the last tick. It never waits for the Executor.
func (r *Runner) GetMaxRoundTrip() time.Duration { return time.Duration(r.maxRoundTrip.Load()) }

// Run processes messages, writes a checkpoint to store every checkpointInterval, and transfers snapshots,
// until ctx ends or the Executor fails. store is the Executor's storage.
func (r *Runner) Run(ctx context.Context, checkpointInterval time.Duration, store snapshot.Store) error {
	group, ctx := errgroup.WithContext(ctx)
	checkpointWorker := r.newCheckpointWorker(checkpointInterval, store)
	r.startHomeWorkers(ctx, group)
	group.Go(func() error { return r.processMessages(ctx) })
	group.Go(func() error { return checkpointWorker.run(ctx) })
	for range loaderCount {
		group.Go(func() error { return r.fetches.runLoader(ctx) })
	}
	r.startReadServers(ctx, group)
	return group.Wait()
}

func (r *Runner) processMessages(ctx context.Context) (err error) {
	r.setTurnContext(ctx)
	// This waits for a short turn. A later one finds a failure, or that ctx has ended.
	defer r.setTurnContext(ctx)
	tick, delay := clock.ScheduleTick(TickInterval)
	tickDueAt, offload := time.Now().Add(delay), offloadController{}
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
			dueAt := tickDueAt
			tick, delay = clock.ScheduleTick(TickInterval)
			tickDueAt = time.Now().Add(delay)
			err = r.runTurn(ctx, func(x *Executor, now txn.Time) {
				x.logs.pace.observeTickDelay(time.Since(dueAt))
				r.failure = x.Tick(now)
				r.maxRoundTrip.Store(int64(x.GetMaxRoundTrip()))
				x.shards.SetStorageSlow(r.IsReadingDisk())
				x.shards.SetOffloadLevel(offload.updateLevel(time.Now(), r.meters.measureOffloadLoad(r.topology.GetHomes())))
			})
		case <-r.runWakeup:
			err = r.runTurn(ctx, func(*Executor, txn.Time) {})
		case job := <-r.finishedJobs:
			err = r.runTurn(ctx, func(x *Executor, _ txn.Time) { x.FinishJob(job) })
		case fetch := <-r.fetches.finished:
			r.fetches.runningCount.Add(-1)
			err = r.runTurn(ctx, func(x *Executor, _ txn.Time) { x.FinishFetch(fetch) })
		}
	}
	return err
}

func (r *Runner) startWork(ctx context.Context, work shard.Work) {
	for _, job := range work.Jobs {
		// Run does not wait for this goroutine, because a program cannot be interrupted.
		go func() {
			job.Run()
			select {
			case r.finishedJobs <- job:
			case <-ctx.Done():
			}
		}()
	}
	if work.NeedsRun {
		signalWakeup(r.runWakeup)
	}
}

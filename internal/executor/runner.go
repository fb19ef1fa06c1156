package executor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/message"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/txn"
)

const (
	// inboxCapacity bounds the messages that wait for the Executor. Further ones are dropped.
	inboxCapacity = 1 << 16
	// maxStepCount bounds the messages handled under one hold of the lock.
	maxStepCount = 256
	// prefetchChunkSize is the number of keys that one goroutine fetches from storage.
	prefetchChunkSize = 128
)

// ReadClock returns the current time.
func ReadClock() txn.Time { return txn.ConvertTime(time.Now()) }

// Runner drives an Executor with the real clock, and shares it with the gateway's goroutines.
type Runner struct {
	mutex    sync.RWMutex
	executor *Executor
	// failure is the Executor's error, guarded by mutex.
	failure         error
	inbox           chan message.Message
	checkpointCount atomic.Uint64
	maxRoundTrip    atomic.Int64
}

// NewRunner returns a Runner of executor.
func NewRunner(executor *Executor) *Runner {
	return &Runner{executor: executor, inbox: make(chan message.Message, inboxCapacity)}
}

// Deliver queues a message without waiting for the Executor. It serves a read at once if it can.
func (r *Runner) Deliver(m message.Message) {
	if m.Kind == message.ReadRequest && r.mutex.TryRLock() {
		isServed := r.executor.shards.TryServeRead(m)
		if r.mutex.RUnlock(); isServed {
			return
		}
	}
	select {
	case r.inbox <- m:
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

// GetCheckpointCount returns the number of checkpoints written since the node started.
func (r *Runner) GetCheckpointCount() uint64 { return r.checkpointCount.Load() }

// GetMaxRoundTrip is Executor.GetMaxRoundTrip as of the last tick. It never waits for the Executor.
func (r *Runner) GetMaxRoundTrip() time.Duration { return time.Duration(r.maxRoundTrip.Load()) }

// Run processes messages, and passes a checkpoint to write every checkpointInterval, until ctx ends
// or the Executor fails.
func (r *Runner) Run(ctx context.Context, checkpointInterval time.Duration, write func(storage.Checkpoint) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.processMessages(ctx) })
	group.Go(func() error { return r.writeCheckpoints(ctx, checkpointInterval, write) })
	return group.Wait()
}

func (r *Runner) processMessages(ctx context.Context) error {
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for r.failure == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			r.Update(func(x *Executor, now txn.Time) {
				r.failure = x.Tick(now)
				r.maxRoundTrip.Store(int64(x.GetMaxRoundTrip()))
			})
		case m := <-r.inbox:
			r.processInbox(m)
		}
	}
	return r.failure
}

// processInbox handles first and the messages behind it, and executes what they make possible.
func (r *Runner) processInbox(first message.Message) {
	var storedKeys []txn.Key
	r.Update(func(x *Executor, now txn.Time) {
		r.failure = x.Step(now, first)
		for count := min(len(r.inbox), maxStepCount); count > 0 && r.failure == nil; count-- {
			r.failure = x.Step(now, <-r.inbox)
		}
		if storedKeys = x.shards.TakeStoredKeys(); storedKeys == nil && r.failure == nil {
			r.failure = x.Run(now)
		}
	})
	if storedKeys == nil || r.failure != nil {
		return
	}
	// Reads are served meanwhile. Run reads these keys again, and reports any error.
	var fetchers sync.WaitGroup
	fetch := func(keys []txn.Key) {
		for _, key := range keys {
			_, _ = r.executor.config.Storage.Get(key)
		}
	}
	for ; len(storedKeys) > prefetchChunkSize; storedKeys = storedKeys[prefetchChunkSize:] {
		chunk := storedKeys[:prefetchChunkSize]
		fetchers.Go(func() { fetch(chunk) })
	}
	fetch(storedKeys)
	fetchers.Wait()
	r.Update(func(x *Executor, now txn.Time) { r.failure = x.Run(now) })
}

func (r *Runner) writeCheckpoints(ctx context.Context, interval time.Duration, write func(storage.Checkpoint) error) error {
	ticker := time.NewTicker(min(interval, 200*time.Millisecond))
	defer ticker.Stop()
	// Nodes that start together take their checkpoints at different times.
	dueAt := time.Now().Add(interval/2 + rand.N(interval))
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		var checkpoint *Checkpoint
		r.Update(func(x *Executor, _ txn.Time) {
			// A failed Executor may have stopped in the middle of a transaction.
			if r.failure == nil && (time.Now().After(dueAt) || x.IsCheckpointUrgent()) {
				checkpoint = x.TakeCheckpoint()
			}
		})
		if checkpoint == nil {
			continue
		}
		dueAt = time.Now().Add(interval)
		if err := write(checkpoint.Build()); err != nil {
			return fmt.Errorf("write checkpoint: %w", err)
		}
		r.Update(func(x *Executor, _ txn.Time) { x.FinishCheckpoint(checkpoint) })
		r.checkpointCount.Add(1)
	}
}

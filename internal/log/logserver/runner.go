package logserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/stagetime"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

const (
	// MaxSleep bounds the effect of a clock step on a deadline.
	MaxSleep = 50 * time.Millisecond
	// refusalLogInterval limits the rate of log lines about refused messages.
	refusalLogInterval = time.Second
	// maxWaitingRemovals bounds the jobs whose obsolete files are not deleted yet.
	maxWaitingRemovals = 16
)

// Runner runs a Server with the real clock and disk. Its methods are safe for concurrent use.
type Runner struct {
	logger *slog.Logger
	flush  func()
	// These channels have capacity 1. One job runs at a time and one pass fails, so sends never block.
	wakeup             chan struct{}
	jobs, finishedJobs chan *raftlog.Job
	failure            chan error

	// hasEvents is set when a pass is needed. mayStartPass is false before Run and during a pass.
	hasEvents, mayStartPass atomic.Bool
	// timerDeadline is the txn.Time for which timer is set, or 0. slowAt is that of the last sign of slow passes.
	timerDeadline, slowAt atomic.Int64
	timer                 clock.Timer

	passMeter, writeMeter stagetime.Meter

	// workers is constant after NewRunner.
	workers          []*stageWorker
	workerGoroutines sync.WaitGroup

	inbox inbox

	serverMutex     sync.Mutex
	server          *Server
	refusalLoggedAt txn.Time
	isClosed        bool
	messages        []queuedMessage
	// isStopped is set once no pass may run, which is before the last job has ended.
	isStopped bool
}

// NewRunner recovers the node's logs. The caller must then call Run, which closes them at its end.
// logger replaces config.Logger, and also receives a sample of the refused messages.
func NewRunner(config Config, logger *slog.Logger) (*Runner, error) {
	config.Logger = logger
	send, flush := config.Send, config.Flush
	if flush == nil {
		flush = func() {}
	}
	config.Send = func(m message.Message) {
		send(m)
		// The notice must precede the rest of the pass.
		if m.Kind == message.StallNotice {
			flush()
		}
	}
	r := &Runner{
		logger: logger, flush: flush, wakeup: make(chan struct{}, 1), failure: make(chan error, 1),
		jobs: make(chan *raftlog.Job, 1), finishedJobs: make(chan *raftlog.Job, 1),
	}
	var err error
	if r.server, err = New(readClock(), config); err != nil {
		return nil, err
	}
	for _, replica := range r.server.replicas {
		home := config.Topology.GetHomeName(replica.stream.Home)
		replica.publisher.SliceWorker, replica.publisher.MirrorWorker = r.openWorker(slicingStage, home), r.openWorker(compressionStage, home)
		replica.publisher.BacklogWorker = r.openWorker(backlogStage, fmt.Sprint(replica.id))
		if replica.sequencer != nil {
			replica.sequencer.SetWorker(r.openWorker(validationStage, home))
		}
	}
	return r, nil
}

func readClock() txn.Time { return clock.ReadProcessClock() }

// ListStages returns the totals of the passes, the write jobs and the busiest workers. It waits for none of them.
func (r *Runner) ListStages() []stagetime.Reading {
	return []stagetime.Reading{
		r.passMeter.GetReading("log_pass", ""), r.writeMeter.GetReading("log_write", ""),
		r.findBusiestWorker(validationStage), r.findBusiestWorker(slicingStage), r.findBusiestWorker(compressionStage),
	}
}

// MeasurePendingWrite returns the duration of the write job in progress, or 0.
func (r *Runner) MeasurePendingWrite() time.Duration { return r.writeMeter.MeasureTurn() }

// GetStatus returns the server's status. Config.Send and Config.GetEraLead must not call it.
func (r *Runner) GetStatus() Status {
	r.serverMutex.Lock()
	defer r.serverMutex.Unlock()
	return r.server.GetStatus()
}

// Run serves until ctx ends, and then returns nil. It returns an error if the node must stop.
func (r *Runner) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	r.timer = clock.NewTimer(ctx)
	group.Go(r.serveTimer)
	removals := make(chan *raftlog.Job, maxWaitingRemovals)
	group.Go(func() error {
		defer close(r.jobs)
		return r.serveWakeups(ctx)
	})
	group.Go(func() error {
		defer close(removals)
		for job := range r.jobs {
			r.writeMeter.StartTurn()
			err := writeJob(job)
			r.writeMeter.EndTurn()
			if err != nil {
				return fmt.Errorf("write the log: %w", err)
			}
			r.finishedJobs <- job
			r.hasEvents.Store(true)
			r.ProcessQueued()
			if job.HasObsoleteFiles() {
				select {
				case removals <- job:
				case <-ctx.Done():
				}
			}
		}
		return nil
	})
	// Deleting a large file is slow, so it stays off the commit path.
	group.Go(func() error {
		for job := range removals {
			if err := job.RemoveObsoleteFiles(); err != nil {
				return fmt.Errorf("delete log segments: %w", err)
			}
		}
		return nil
	})
	err := group.Wait()
	r.workerGoroutines.Wait()
	r.serverMutex.Lock()
	defer r.serverMutex.Unlock()
	r.isClosed = true
	return errors.Join(err, r.server.Close())
}

func writeJob(job *raftlog.Job) error {
	if !job.HasPersonal() {
		return job.WritePublic()
	}
	personalResult := make(chan error, 1)
	go func() { personalResult <- job.WritePersonal() }()
	return errors.Join(job.WritePublic(), <-personalResult)
}

// serveWakeups runs the passes that no other goroutine does. No pass uses the server once it has returned.
func (r *Runner) serveWakeups(ctx context.Context) error {
	defer func() {
		r.serverMutex.Lock()
		defer r.serverMutex.Unlock()
		r.isStopped = true
	}()
	r.mayStartPass.Store(true)
	r.requestPass()
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-r.failure:
			return err
		case <-r.wakeup:
			if r.hasEvents.Load() && r.tryRunPass() && r.hasEvents.Load() {
				r.requestPass()
			}
		}
	}
}

func (r *Runner) serveTimer() error {
	for r.timer.Wait() {
		r.timerDeadline.Store(0)
		r.hasEvents.Store(true)
		r.runPasses()
	}
	return nil
}

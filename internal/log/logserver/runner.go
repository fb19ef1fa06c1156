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
	// maxInboxBytes is the volume of waiting messages from which further ones are dropped. Submit
	// messages are dropped from half of it, so that overload cannot displace Raft's messages.
	maxInboxBytes = 256 << 20
	// messageOverheadBytes is the cost of a waiting message beyond its sections.
	messageOverheadBytes = 1 << 10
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

	inboxMutex   sync.Mutex
	inbox        []message.Message
	inboxBytes   int
	droppedCount uint64

	serverMutex     sync.Mutex
	server          *Server
	refusalLoggedAt txn.Time
	isClosed        bool
	messages        []message.Message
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
	server, err := New(readClock(), config)
	if err != nil {
		return nil, err
	}
	return &Runner{
		logger: logger, flush: flush, server: server, wakeup: make(chan struct{}, 1), failure: make(chan error, 1),
		jobs: make(chan *raftlog.Job, 1), finishedJobs: make(chan *raftlog.Job, 1),
	}, nil
}

func readClock() txn.Time { return clock.ReadProcessClock() }

// Deliver is Queue, and causes a pass on another goroutine. Config.Send may call it.
func (r *Runner) Deliver(m message.Message) {
	if r.Queue(m) {
		r.requestPass()
	}
}

// Queue queues a message without blocking, or drops it if the inbox is full. It reports whether the message needs
// a call of ProcessQueued. Otherwise its reply has been passed to Config.Send, without Config.Flush.
func (r *Runner) Queue(m message.Message) (needsPass bool) {
	if m.Kind == message.ReadIndexRequest && r.serverMutex.TryLock() {
		err := r.server.handleReadIndexRequest(m)
		r.serverMutex.Unlock()
		if err == nil {
			return false
		}
	}
	if len(m.Public)+len(m.Personal) >= minSlowBytes {
		r.noteSlowWork()
	}
	limit := maxInboxBytes
	if m.Kind == message.Submit {
		limit /= 2
	}
	r.passMeter.NoteQueued()
	r.inboxMutex.Lock()
	if r.inboxBytes < limit {
		r.inbox = append(r.inbox, m)
		r.inboxBytes += messageOverheadBytes + len(m.Public) + len(m.Personal)
	} else {
		r.droppedCount++
	}
	r.inboxMutex.Unlock()
	r.hasEvents.Store(true)
	return true
}

// GetDroppedCount returns the number of messages that found the inbox full.
func (r *Runner) GetDroppedCount() uint64 {
	r.inboxMutex.Lock()
	defer r.inboxMutex.Unlock()
	return r.droppedCount
}

// ListStages returns the totals of the passes and of the write jobs. It never waits for either.
func (r *Runner) ListStages() []stagetime.Reading {
	return []stagetime.Reading{r.passMeter.GetReading("log_pass", ""), r.writeMeter.GetReading("log_write", "")}
}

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

// swapInbox returns the waiting messages, and reuses buffer for later ones.
func (r *Runner) swapInbox(buffer []message.Message) []message.Message {
	r.inboxMutex.Lock()
	defer r.inboxMutex.Unlock()
	messages := r.inbox
	r.inbox, r.inboxBytes = buffer[:0], 0
	return messages
}

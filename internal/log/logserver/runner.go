package logserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/message"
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
	// wakeup has capacity 1 and signals that the inbox is not empty.
	wakeup chan struct{}

	inboxMutex   sync.Mutex
	inbox        []message.Message
	inboxBytes   int
	droppedCount uint64

	serverMutex     sync.Mutex
	server          *Server
	refusalLoggedAt txn.Time
	isClosed        bool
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
	return &Runner{logger: logger, flush: flush, wakeup: make(chan struct{}, 1), server: server}, nil
}

func readClock() txn.Time { return clock.ReadProcessClock() }

// Deliver queues a message without blocking, or drops it if the inbox is full. Config.Send may call it.
func (r *Runner) Deliver(m message.Message) {
	// Answering on the caller's goroutine spares the event loop a wake-up and a Tick.
	if m.Kind == message.ReadIndexRequest && r.serverMutex.TryLock() {
		err := r.server.handleReadIndexRequest(m)
		if r.serverMutex.Unlock(); err == nil {
			return
		}
	}
	limit := maxInboxBytes
	if m.Kind == message.Submit {
		limit /= 2
	}
	r.inboxMutex.Lock()
	if r.inboxBytes < limit {
		r.inbox = append(r.inbox, m)
		r.inboxBytes += messageOverheadBytes + len(m.Public) + len(m.Personal)
	} else {
		r.droppedCount++
	}
	r.inboxMutex.Unlock()
	select {
	case r.wakeup <- struct{}{}:
	default:
	}
}

// GetDroppedCount returns the number of messages that found the inbox full.
func (r *Runner) GetDroppedCount() uint64 {
	r.inboxMutex.Lock()
	defer r.inboxMutex.Unlock()
	return r.droppedCount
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
	// One job runs at a time, so sends on these two channels never block.
	jobs, finishedJobs := make(chan *raftlog.Job, 1), make(chan *raftlog.Job, 1)
	removals := make(chan *raftlog.Job, maxWaitingRemovals)
	group.Go(func() error {
		defer close(jobs)
		return r.runEventLoop(ctx, jobs, finishedJobs)
	})
	group.Go(func() error {
		defer close(removals)
		for job := range jobs {
			if err := writeJob(job); err != nil {
				return fmt.Errorf("write the log: %w", err)
			}
			finishedJobs <- job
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

func (r *Runner) runEventLoop(ctx context.Context, jobs chan<- *raftlog.Job, finishedJobs <-chan *raftlog.Job) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var messages []message.Message
	for {
		var finishedJob *raftlog.Job
		select {
		case <-ctx.Done():
			return nil
		case finishedJob = <-finishedJobs:
		case <-r.wakeup:
		case <-timer.C:
		}
		if len(finishedJobs) > 0 {
			finishedJob = <-finishedJobs
		}
		messages = r.swapInbox(messages)
		deadline, err := r.processEvents(messages, finishedJob, jobs)
		if err != nil {
			return err
		}
		r.flush()
		clear(messages)
		now := readClock()
		timer.Reset(min(max(deadline, now), now.Add(MaxSleep)).Sub(now))
	}
}

// swapInbox returns the waiting messages, and reuses buffer for later ones.
func (r *Runner) swapInbox(buffer []message.Message) []message.Message {
	r.inboxMutex.Lock()
	defer r.inboxMutex.Unlock()
	messages := r.inbox
	r.inbox, r.inboxBytes = buffer[:0], 0
	return messages
}

// processEvents handles all waiting events before one Tick, so that they share messages and a sync.
func (r *Runner) processEvents(messages []message.Message, finishedJob *raftlog.Job, jobs chan<- *raftlog.Job) (txn.Time, error) {
	r.serverMutex.Lock()
	defer r.serverMutex.Unlock()
	now := readClock()
	if finishedJob != nil {
		r.server.FinishJob(finishedJob)
	}
	for _, m := range messages {
		if err := r.server.Step(now, m); err != nil && now.HasElapsed(r.refusalLoggedAt, refusalLogInterval) {
			r.refusalLoggedAt = now
			r.logger.Warn("the log server refused a message", "error", err)
		}
	}
	if err := r.server.Tick(now); err != nil {
		return 0, err
	}
	if job := r.server.TakeJob(now); job != nil {
		jobs <- job
	}
	return r.server.GetNextDeadline(), nil
}

package sim

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/confirmation"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/erasureguard"
	"github.com/domicile-db/domicile/internal/frontend/forwarding"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/net/eventloop"
	"github.com/domicile-db/domicile/internal/sql/builtin"
)

// gatewayHost runs the production gateway for one boot of a node. It is its gateway.Runtime and gateway.Submitter, and
// the eventloop.Scheduler of its sessions, so those run only inside events of the simulation.
type gatewayHost struct {
	rand.Source
	node          *node
	gateway       *gateway.Gateway
	forwarded     *forwarding.Server
	confirmations *confirmation.Gate
	// turnAt is the time of the next turn of confirmations that ScheduleTurn has arranged.
	turnAt  txn.Time
	stopped chan struct{}
	// isStopping is set from the crash, after which nothing that the sessions do leaves the node.
	isStopping bool
	hasSchema  bool

	readyTasks             []*eventloop.Task
	sessions, idleSessions []*sqlSession
	sessionsByTask         map[*eventloop.Task]*sqlSession
	// running is nil outside the task of a session.
	running *sqlSession
	// clockReadCount counts the calls of Now during its turn.
	clockReadCount int
	// taskTime is the real time that the tasks have run. Only benchmarks read it.
	taskTime time.Duration
}

func (n *node) startGateway(now txn.Time, random *rand.Rand) {
	s := n.simulation
	h := &gatewayHost{Source: random, node: n, stopped: make(chan struct{}), sessionsByTask: map[*eventloop.Task]*sqlSession{}}
	h.gateway = gateway.New(gateway.Config{
		Runtime: h, Self: n.id, Topology: s.topology, Engine: s.engine, Executor: n.executor.NewHandle(h.ReadClock), Submitter: h, Reads: n.reads,
		Send: n.send, Stopped: h.stopped, IdempotencyKeyLifetime: gateway.DefaultIdempotencyKeyLifetime, Logger: slog.New(slog.DiscardHandler),
		Attempts: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "attempts_total"}, []string{"path", "outcome"}),
		// The simulation has neither backups nor a purge of files.
		PrepareErasures: func(context.Context, erasureguard.TentativeErasures) error { return nil },
		RecordErasures:  func(context.Context, txn.Span, txn.Position) error { return nil },
		Purge: purge.NewTracker(now, purge.Config{
			Self: n.id, Topology: s.topology, Deadline: purge.DefaultDeadline,
			ReadLocalState: func() purge.LocalState { return purge.LocalState{} }, ReadFrontier: func() txn.Seal { return txn.Seal{} },
		}),
	})
	h.forwarded = h.gateway.NewForwardingServer(n.send, func(job func()) { n.schedule(s.drawDelay(), func(txn.Time) { job() }) })
	h.confirmations = confirmation.NewGate(confirmation.Config{Self: n.id, Topology: s.topology, Reads: n.reads, ScheduleTurn: h.scheduleConfirmationTurn})
	n.host, s.hosts = h, append(s.hosts, h)
}

func (h *gatewayHost) scheduleConfirmationTurn(delay time.Duration) {
	n, s := h.node, h.node.simulation
	turnAt := s.now.Add(delay + time.Microsecond)
	if s.now < h.turnAt && h.turnAt <= turnAt {
		return
	}
	h.turnAt = turnAt
	n.schedule(turnAt.Sub(s.now), func(now txn.Time) { n.check(h.confirmations.RunTurn(now, n.receive)) })
}

// stopSessions ends every session, since a suspended coroutine would never be freed.
func (h *gatewayHost) stopSessions() {
	if h.isStopping {
		return
	}
	h.isStopping = true
	close(h.stopped)
	for _, session := range h.sessions {
		session.interrupt()
	}
	h.runReadyTasks()
	h.gateway, h.sessions, h.idleSessions, h.sessionsByTask = nil, nil, nil, nil
}

// Schedule implements eventloop.Scheduler. Other events come between the wake-up of a task and its turn.
func (h *gatewayHost) Schedule(task *eventloop.Task) {
	h.readyTasks = append(h.readyTasks, task)
	if len(h.readyTasks) == 1 {
		h.node.schedule(h.node.simulation.drawDelay(), func(txn.Time) { h.runReadyTasks() })
	}
}

func (h *gatewayHost) runReadyTasks() {
	defer func(startedAt time.Time) { h.taskTime += time.Since(startedAt) }(time.Now())
	for i := 0; i < len(h.readyTasks); i++ {
		h.running, h.clockReadCount = h.sessionsByTask[h.readyTasks[i]], 0
		h.readyTasks[i].Run()
	}
	h.readyTasks, h.running = nil, nil
}

// Submit implements gateway.Submitter.
func (h *gatewayHost) Submit(request *executor.Submission) {
	s, t, done := h.node.simulation, h.running.transaction, request.Done
	if h.isStopping {
		h.gateway.Executor.Submit(request)
		return
	}
	// The reservation of an idempotency key is a transaction of the gateway's own, and no attempt of t.
	if !bytes.Contains(request.Record.Program, []byte("domicile.reserve_key")) {
		t.records = append(t.records, &request.Record)
	}
	recordOutcome := s.beginAttempt(h.node, request)
	request.Done = func(outcome shard.Outcome) {
		if !h.isStopping {
			recordOutcome(outcome)
		}
		done(plantOutcomeDefect(s.options.Defect, outcome))
	}
	h.gateway.Executor.Submit(request)
	s.observer.addSubmission(request)
}

// AbandonSubmission implements gateway.Submitter.
func (h *gatewayHost) AbandonSubmission(request *executor.Submission) {
	h.gateway.Executor.AbandonSubmission(request)
}

// ReadClock implements gateway.Runtime.
func (h *gatewayHost) ReadClock() txn.Time { return h.node.readClock(h.node.simulation.now) }

// DrawUUIDKey implements gateway.Runtime. The seed of a transaction already makes its UUIDs distinct.
func (h *gatewayHost) DrawUUIDKey() builtin.UUIDKey { return builtin.UUIDKey{1} }

// Now implements gateway.Runtime. Time stands still during a turn, so it also ends a session that spins on its deadline.
func (h *gatewayHost) Now() time.Time {
	const maxClockReadCount = 100_000
	h.clockReadCount++
	if h.running != nil && h.clockReadCount > maxClockReadCount {
		h.node.check(fmt.Errorf("%v it spins without waiting", h.running.transaction))
		h.running.interrupt()
	}
	return time.UnixMicro(int64(h.node.simulation.now))
}

// AfterFunc implements gateway.Runtime.
func (h *gatewayHost) AfterFunc(delay time.Duration, run func()) gateway.Timer {
	t := &timer{node: h.node, run: run}
	t.Reset(delay)
	return t
}

// timer implements gateway.Timer in simulated time.
type timer struct {
	node *node
	run  func()
	// firesAt is 0 unless the timer is active.
	firesAt txn.Time
}

func (t *timer) Reset(delay time.Duration) bool {
	// Simulated time has whole microseconds, and a timer must not fire early.
	delay = (delay + time.Microsecond - 1).Truncate(time.Microsecond)
	wasActive, firesAt := t.Stop(), t.node.simulation.now.Add(delay)
	t.firesAt = firesAt
	t.node.schedule(delay, func(txn.Time) {
		if t.firesAt == firesAt {
			t.firesAt = 0
			t.run()
		}
	})
	return wasActive
}

func (t *timer) Stop() bool {
	wasActive := t.firesAt != 0
	t.firesAt = 0
	return wasActive
}

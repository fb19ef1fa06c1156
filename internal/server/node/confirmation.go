package node

import (
	"context"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/exec/confirmation"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/net/eventloop"
)

// confirmationRunner runs the turns of a confirmation.Gate: the short ones on the event loop, behind the tasks that read the
// peers' sockets, and the long ones on a goroutine.
type confirmationRunner struct {
	*confirmation.Gate
	node *node
	// mutex is held during a turn.
	mutex    sync.Mutex
	loopTurn *eventloop.Task
	wakeup   chan struct{}
	timer    *time.Timer
}

func newConfirmationRunner(n *node) *confirmationRunner {
	r := &confirmationRunner{node: n, wakeup: make(chan struct{}, 1)}
	r.Gate = confirmation.NewGate(confirmation.Config{Self: n.self, Topology: n.topology, Reads: n.reads, ScheduleTurn: r.scheduleTurn})
	r.loopTurn = eventloop.NewCallback(n.poller.Loop, eventloop.Urgent, func() {
		if r.mutex.TryLock() {
			r.runTurnAndUnlock()
		} else {
			r.wakeGoroutine()
		}
	})
	r.timer = time.AfterFunc(time.Hour, func() { r.scheduleTurn(0) })
	r.timer.Stop()
	return r
}

func (r *confirmationRunner) scheduleTurn(delay time.Duration) {
	switch {
	case delay > 0:
		r.timer.Reset(delay)
	case r.HasLongTurns():
		r.wakeGoroutine()
	default:
		r.loopTurn.Wake()
	}
}

func (r *confirmationRunner) wakeGoroutine() {
	select {
	case r.wakeup <- struct{}{}:
	default:
	}
}

// runLongTurns returns nil when ctx ends.
func (r *confirmationRunner) runLongTurns(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-r.wakeup:
			r.mutex.Lock()
			r.runTurnAndUnlock()
		}
	}
}

func (r *confirmationRunner) runTurnAndUnlock() {
	n := r.node
	err := r.RunTurn(executor.ReadClock(), func(m message.Message) { n.logs.Queue(m) })
	r.mutex.Unlock()
	n.logMalformedMessage(message.Message{Kind: message.UnconfirmedSubmit}, err)
	n.transport.Flush()
	n.logs.ProcessQueued()
}

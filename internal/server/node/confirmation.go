package node

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/exec/confirmation"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/net/eventloop"
)

// newConfirmationGate returns a gate whose turns run on the event loop, behind the tasks that read the peers' sockets.
func (n *node) newConfirmationGate() *confirmation.Gate {
	turn := eventloop.NewCallback(n.poller.Loop, eventloop.Urgent, func() {
		n.confirmations.RunTurn(executor.ReadClock(), func(m message.Message) { n.logs.Queue(m) })
		n.logs.ProcessQueued()
		n.transport.Flush()
	})
	timer := time.AfterFunc(time.Hour, turn.Wake)
	timer.Stop()
	return confirmation.NewGate(confirmation.Config{Self: n.self, Topology: n.topology, Reads: n.reads, ScheduleTurn: func(delay time.Duration) {
		if delay > 0 {
			timer.Reset(delay)
		} else {
			turn.Wake()
		}
	}})
}

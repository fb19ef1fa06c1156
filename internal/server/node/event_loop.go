package node

import (
	"github.com/domicile-db/domicile/internal/net/eventloop"
	"github.com/domicile-db/domicile/internal/net/netbatch"
	"os"
	"time"
)

// newPoller may precede assemble, because the first client follows that.
func (n *node) newPoller() (*netbatch.Poller, error) {
	interval, _ := time.ParseDuration(os.Getenv("X_INTERVAL"))
	return netbatch.NewPoller(netbatch.Config{Interval: max(interval, requestBatchInterval), TakeMark: func() uint64 { return n.reads.TakeMark() }})
}

// runShortTurnsOnLoop lets the executor handle a message in the pass that has received it.
func (n *node) runShortTurnsOnLoop() {
	if os.Getenv("X_NOTURN") != "" {
		return
	}
	loop := n.poller.Loop
	turn := eventloop.NewCallback(loop, eventloop.Urgent, n.executor.TakeShortTurn)
	n.executor.SetEventLoop(func() bool {
		isRunning := loop.IsRunning()
		if isRunning {
			turn.Wake()
		}
		return isRunning
	})
}

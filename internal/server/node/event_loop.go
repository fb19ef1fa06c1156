package node

import (
	"context"

	"github.com/domicile-db/domicile/internal/base/cadence"
	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/net/eventloop"
	"github.com/domicile-db/domicile/internal/net/netbatch"
)

// newPoller may precede assemble, because the first client follows that.
func (n *node) newPoller() (*netbatch.Poller, error) {
	return netbatch.NewPoller(netbatch.Config{GetIntervals: n.cadence.GetIntervals, TakeMark: func() uint64 { return n.reads.TakeMark() }})
}

// controlCadence samples the CPU utilization for n.cadence, until ctx ends.
func (n *node) controlCadence(ctx context.Context) error {
	var meter cadence.Meter
	for range clock.IterateTicks(ctx, cadence.SampleInterval) {
		utilization, err := meter.MeasureUtilization()
		if err != nil {
			// It fails while the process has no free descriptor, which must not stop the node.
			utilization = 1
		}
		n.cadence.Observe(utilization)
	}
	return nil
}

// flushReads lets the row reads of a pass share their writes with its other messages.
func (n *node) flushReads() {
	if n.isAssembled.Load() {
		n.reads.Flush()
	}
}

// runShortTurnsOnLoop lets the executor handle a message in the pass that has received it.
func (n *node) runShortTurnsOnLoop() {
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

package node

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/server/membership"
)

// The bounds of the steps of a drain. docs/deployment.md and the systemd unit state their sum.
const (
	defaultConnectionDrainS = 5
	// transactionDrainTimeout is the default statement_timeout.
	transactionDrainTimeout              = 10 * time.Second
	handoverTimeout                      = 2 * time.Second
	checkpointTimeout                    = 10 * time.Second
	minDepartureDelay, maxDepartureDelay = 100 * time.Millisecond, time.Second
	drainPollInterval                    = 10 * time.Millisecond
)

// drain prepares the node for a stop that no client notices. No step is needed for safety, so each is
// abandoned at its timeout, and when ctx ends because the node has failed.
func (n *node) drain(ctx context.Context) error {
	n.isDraining.Store(true)
	n.logger.Info("draining", "connections", n.sqlServer.GetSessionCount())
	// No other node listens to a superseded one, which would go on failing its clients and keeping its files.
	ctx, cancel := cancelWhen(ctx, n.isSuperseded)
	defer cancel()
	interruptedCount, err := n.drainConnections(ctx)
	if err == nil {
		err = n.sqlServer.Close()
	}
	hasHandedOver := waitUntil(ctx, handoverTimeout, n.logs.Resign)
	// Other regions need a round trip to learn the new leaders, and one to subscribe to them.
	n.executor.Update(func(x *executor.Executor, _ txn.Time) { x.AnnounceDeparture() })
	waitUntil(ctx, min(minDepartureDelay+2*n.executor.GetMaxRoundTrip(), maxDepartureDelay), func() bool { return false })
	// A node that has not caught up may be unable to take a checkpoint.
	checkpointCount := n.executor.GetCheckpointCount()
	n.requestCheckpoint()
	hasCheckpointed := n.executor.IsCaughtUp() &&
		waitUntil(ctx, checkpointTimeout, func() bool { return n.executor.GetCheckpointCount() > checkpointCount })
	n.logger.Info("drained", "interrupted_connections", interruptedCount, "handed_over", hasHandedOver, "checkpointed", hasCheckpointed)
	return err
}

// drainConnections shortens connection_drain_s to its default once the node is suspended, so that the drain ends before the move.
func (n *node) drainConnections(ctx context.Context) (interruptedCount int, _ error) {
	start := time.Now()
	waitCtx, cancel := cancelWhen(ctx, func() bool {
		return time.Since(start) >= defaultConnectionDrainS*time.Second && len(n.host.selectUnsuspended([]membership.Assignment{n.assignment})) == 0
	})
	defer cancel()
	if _, err := n.sqlServer.Drain(waitCtx, time.Duration(cmp.Or(n.cluster.ConnectionDrainS, defaultConnectionDrainS))*time.Second, 0); err != nil {
		return 0, err
	}
	return n.sqlServer.Drain(ctx, 0, transactionDrainTimeout)
}

// cancelWhen returns a child of ctx that also ends once isDone returns true.
func cancelWhen(ctx context.Context, isDone func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		waitUntil(ctx, math.MaxInt64, isDone)
	}()
	return ctx, cancel
}

// waitUntil reports whether isDone returned true before timeout or the end of ctx.
func waitUntil(ctx context.Context, timeout time.Duration, isDone func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for range clock.IterateTicks(ctx, drainPollInterval) {
		if isDone() {
			return true
		}
	}
	return false
}

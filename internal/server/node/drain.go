package node

import (
	"cmp"
	"context"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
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
	connectionWait := time.Duration(cmp.Or(n.cluster.ConnectionDrainS, defaultConnectionDrainS)) * time.Second
	interruptedCount, err := n.sqlServer.Drain(ctx, connectionWait, transactionDrainTimeout)
	if err == nil {
		err = n.sqlServer.Close()
	}
	hasHandedOver := waitUntil(ctx, handoverTimeout, n.logs.Resign)
	// Other regions need a round trip to learn the new leaders, and one to subscribe to them.
	n.executor.Update(func(x *executor.Executor, _ txn.Time) { x.AnnounceDeparture() })
	waitUntil(ctx, min(minDepartureDelay+2*n.executor.GetMaxRoundTrip(), maxDepartureDelay), func() bool { return false })
	// A node that has not caught up may be unable to take a checkpoint.
	checkpointCount := n.executor.GetCheckpointCount()
	n.executor.Update(func(x *executor.Executor, _ txn.Time) { x.RequestCheckpoint() })
	hasCheckpointed := n.executor.IsCaughtUp() &&
		waitUntil(ctx, checkpointTimeout, func() bool { return n.executor.GetCheckpointCount() > checkpointCount })
	n.logger.Info("drained", "interrupted_connections", interruptedCount, "handed_over", hasHandedOver, "checkpointed", hasCheckpointed)
	return err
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

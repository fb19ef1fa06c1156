package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
)

const valueScanPollInterval = 500 * time.Millisecond

// valueScan holds arguments of HasReadAllValues: the highest since the last failed scan, and the highest that preceded a complete scan.
type valueScan struct{ requested, completed atomic.Int64 }

// HasReadAllValues implements keycustody.Replica.
func (n *node) HasReadAllValues(since time.Duration) bool {
	n.valueScan.requested.Store(max(n.valueScan.requested.Load(), int64(since)))
	return n.valueScan.completed.Load() >= int64(since) && n.executor.IsCaughtUp() && !n.store.IsCorrupt()
}

// StartDamageRepair implements keycustody.Replica.
func (n *node) StartDamageRepair() {
	if n.isAssembled.Load() {
		n.store.ReportDamage()
	}
}

// scanValuesOnRequest runs until ctx ends.
func (n *node) scanValuesOnRequest(ctx context.Context) error {
	for clock.SleepUnlessDone(ctx, valueScanPollInterval) {
		requested := n.valueScan.requested.Load()
		if requested <= n.valueScan.completed.Load() || !n.executor.IsCaughtUp() || n.store.IsCorrupt() {
			continue
		}
		if err := n.store.VerifyFiles(ctx); err == nil {
			n.valueScan.completed.Store(requested)
		} else if ctx.Err() == nil {
			n.logger.Error("cannot read all rows, so the key of an absent node is kept; this node repairs its files only if the other running zone is intact", "error", err)
			clock.SleepUnlessDone(ctx, n.getPurgeDeadline().GetKeyDestructionAge()/6)
			n.valueScan.requested.Store(0)
		}
	}
	return nil
}

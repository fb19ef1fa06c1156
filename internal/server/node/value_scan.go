package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	valueScanPollInterval = 500 * time.Millisecond
	valueScanPageRowCount = 1024
)

// valueScan holds arguments of HasReadAllValues: the highest, and the highest that preceded a complete scan.
type valueScan struct{ requested, completed atomic.Int64 }

// HasReadAllValues implements keycustody.Replica.
func (n *node) HasReadAllValues(since time.Duration) bool {
	n.valueScan.requested.Store(max(n.valueScan.requested.Load(), int64(since)))
	return n.valueScan.completed.Load() >= int64(since)
}

// scanValuesOnRequest runs until ctx ends. The store starts the repair of any corruption that a scan finds.
func (n *node) scanValuesOnRequest(ctx context.Context) error {
	for clock.SleepUnlessDone(ctx, valueScanPollInterval) {
		if requested := n.valueScan.requested.Load(); requested > n.valueScan.completed.Load() && n.executor.IsCaughtUp() && n.readAllValues(ctx) == nil {
			n.valueScan.completed.Store(requested)
		}
	}
	return nil
}

// readAllValues includes the rows of other homes, since a node can supply its values only as part of an intact snapshot.
func (n *node) readAllValues(ctx context.Context) error {
	for span := (txn.Span{Start: txn.NewKey(0, 0), End: txn.NewKey(txn.Global, 0)}); !span.IsEmpty() && ctx.Err() == nil; {
		rowCount, nextStart := 0, span.End
		if err := n.store.Scan(span, false, true, func(stored storage.KeyVersion) bool {
			if rowCount++; rowCount == valueScanPageRowCount {
				nextStart = stored.Key.GetSuccessor()
			}
			return rowCount < valueScanPageRowCount
		}); err != nil {
			return err
		}
		span.Start = nextStart
	}
	return ctx.Err()
}

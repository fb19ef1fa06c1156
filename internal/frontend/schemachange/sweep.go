package schemachange

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/takeover"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/table"
)

// The pass over a table's dropped columns commits one step at a time. So each node also sweeps the rows of its own buckets,
// with concurrent steps. A sweep stores no progress and may miss rows: only the pass shows that no value remains.

const (
	// sweepInterval is the time between two searches for unfinished passes. The pass over a small table ends within it.
	sweepInterval = time.Second
	// maxSweepStepCount bounds the concurrent steps of one node. A step ends when its rows reach maxSweepStepBytes,
	// with their personal values, which it rewrites too.
	maxSweepStepCount = 4
	maxSweepStepBytes = 128 << 10
	// A row above maxSweepRowBytes is left to the pass, whose steps are bounded by their bytes at that size.
	maxSweepRowBytes = 16 << 10
)

// sweepID identifies the values that a table has dropped so far.
type sweepID struct {
	table        txn.RelationID
	droppedCount int
}

// SweepDroppedValues deletes the values of dropped personal columns from this node's buckets, ahead of the region's pass.
func (c *Coordinator) SweepDroppedValues(ctx context.Context) {
	isSeen, isSwept := map[sweepID]bool{}, map[sweepID]bool{}
	c.forEachEra(ctx, sweepInterval, func(token txn.Position, current *catalog.Catalog) {
		for _, t := range current.ListTables() {
			if t.DroppedPersonalCount == 0 || !t.MayHaveRowsIn(c.Region) || current.ClusterVersion < 5 {
				continue
			}
			id := sweepID{t.ID, t.DroppedPersonalCount}
			if isSeen[id] && !isSwept[id] {
				isSwept[id] = c.sweepTable(ctx, token, t) == nil
			}
			isSeen[id] = true
		}
	})
}

// sweepTable clears the share of this node's zone, and then what the other zones have left of theirs.
func (c *Coordinator) sweepTable(ctx context.Context, token txn.Position, t *catalog.Table) (firstErr error) {
	for offset := range placement.ZonesPerRegion {
		stored, err := c.Gateway.GuessRow(sql.BuildClearingProgressKey(c.Region, t.ID))
		progress := sql.DecodeProgress(stored, int64(t.DroppedPersonalCount))
		if err != nil || progress.State != sql.StageRunning {
			return err
		}
		share := (c.Topology.GetLocation(c.Self).Zone + offset) % placement.ZonesPerRegion
		firstErr = cmp.Or(firstErr, c.sweepShare(ctx, token, t, progress.BuildUnclearedSpan(c.Region, t.ID), share))
	}
	return firstErr
}

// sweepShare continues after a failed step, unless the home is unavailable.
func (c *Coordinator) sweepShare(ctx context.Context, token txn.Position, t *catalog.Table, span txn.Span, share int) error {
	var steps errgroup.Group
	steps.SetLimit(maxSweepStepCount)
	var keys []txn.Key
	var byteCount int
	startStep := func() {
		stepKeys := keys
		keys, byteCount = nil, 0
		steps.Go(func() error { return c.runSweepStep(token, t, span, stepKeys) })
	}
	fields := table.FindDroppedFields(t)
	err := c.Gateway.ScanOwnRows(ctx, span, func(key txn.Key, stored row.Row, valueBytes int) error {
		rowBytes := len(key) + len(stored) + valueBytes
		if takeover.ComputeShare(key) != share || rowBytes > maxSweepRowBytes || !fields.HasValues(stored) {
			return nil
		}
		keys, byteCount = append(keys, slices.Clone(key)), byteCount+rowBytes
		if len(keys) < table.BackfillRowCount && byteCount < maxSweepStepBytes {
			return nil
		}
		startStep()
		return c.Gateway.CheckReachable(c.Region)
	})
	if err == nil {
		startStep()
	}
	return cmp.Or(steps.Wait(), err)
}

// runSweepStep leaves a row with a pending write to the pass. Its writer may turn out to be in doubt,
// and a step that waits for it blocks all its other rows.
func (c *Coordinator) runSweepStep(token txn.Position, t *catalog.Table, span txn.Span, keys []txn.Key) (err error) {
	if keys = c.Gateway.OmitPendingKeys(c.omitQuarantinedKeys(keys, span)); len(keys) > 0 {
		_, _, err = c.Gateway.QueryInternal(token, c.StepTimeout, sql.NewRowClearingStep(t.ID, keys))
	}
	return err
}

// omitQuarantinedKeys deletes from keys, which lie in span, those that a transaction in doubt may write.
func (c *Coordinator) omitQuarantinedKeys(keys []txn.Key, span txn.Span) []txn.Key {
	unblocked := c.Gateway.SubtractQuarantined([]txn.Span{span})
	return slices.DeleteFunc(keys, func(key txn.Key) bool {
		return !slices.ContainsFunc(unblocked, func(part txn.Span) bool { return part.Contains(key) })
	})
}

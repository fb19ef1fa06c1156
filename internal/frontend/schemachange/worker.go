package schemachange

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/takeover"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

const (
	workPollInterval = 50 * time.Millisecond
	// maxPredecessorCount bounds the wait for a takeover in a large region.
	maxPredecessorCount = 8
	// maxTurnDuration is how long one pass may hold up another.
	maxTurnDuration = takeover.Delay / 2
)

// worker does the region's passes over rows for the schema changes of all gateways.
type worker struct {
	*Coordinator
	// predecessors lists the nodes that run the steps unless they stall or are slow.
	predecessors []txn.NodeID
	monitor      *takeover.Monitor
	// unavailableSince is when the steps of the staged change began to fail with 55R01, or zero.
	unavailableSince time.Time
	// observed holds the last Progress of each pass that this node is watching, by its key.
	observed map[string]observation
	// uncleared holds, for each table whose pass over its dropped columns has been blocked, the spans that clearUnblockedRows has not cleared.
	uncleared map[txn.RelationID][]txn.Span
}

type observation struct {
	stored row.Row
	// startedAt is when the pass was first seen, and since when another node last advanced it.
	startedAt, since time.Time
	isDone           bool
}

// forEachEra calls visit with the start and the catalog of the region's era, periodically until ctx ends.
func (c *Coordinator) forEachEra(ctx context.Context, interval time.Duration, visit func(token txn.Position, current *catalog.Catalog)) {
	for clock.WaitForTick(ctx, interval) {
		if !c.Gateway.IsCaughtUp() {
			continue
		}
		if era, current, err := c.Gateway.LoadHomeCatalog(); err == nil {
			visit(txn.Position{Era: era}, current)
		}
	}
}

// RunPendingWork does the region's pending work on staged changes, and deletes the values of dropped
// personal columns.
func (c *Coordinator) RunPendingWork(ctx context.Context) {
	nodes := c.Topology.ListRegionNodes(c.Region)
	rank := min(max(slices.Index(nodes, c.Self), 0), maxPredecessorCount)
	w := &worker{Coordinator: c, predecessors: slices.Clone(nodes[:rank]), monitor: takeover.NewMonitor(c.Gateway)}
	var version catalog.Version
	var tables []*catalog.Table
	c.forEachEra(ctx, workPollInterval, func(token txn.Position, current *catalog.Catalog) {
		if w.observed == nil || current.Version != version {
			version, w.observed, w.uncleared = current.Version, map[string]observation{}, map[txn.RelationID][]txn.Span{}
			w.unavailableSince = time.Time{}
			tables = slices.DeleteFunc(slices.Clone(current.ListTables()), func(t *catalog.Table) bool { return t.DroppedPersonalCount == 0 || !t.MayHaveRowsIn(c.Region) })
		}
		if stage := current.Stage; stage != nil && stage.Home != c.Region && c.listWorkingHomes(stage).Contains(c.Region) {
			w.advanceStage(ctx, token, stage.ID)
		}
		for _, t := range tables {
			w.advanceClearing(ctx, token, current, t)
		}
	})
}

// advanceStage does some of the region's work on the staged change id, and records a lasting error as the failure of that change.
func (w *worker) advanceStage(ctx context.Context, token txn.Position, id int64) {
	err := w.advancePass(ctx, token, sql.BuildStageProgressKey(w.Region), id, sql.NewStageStep(id, w.Region))
	isFailure := err != nil && !isStepRepeatable(err) && !sqlerr.HasCode(err, sqlerr.AdminShutdown) && w.Gateway.IsHomeCurrent(w.Region)
	if !isFailure || !sqlerr.HasCode(err, sqlerr.HomeUnavailable) {
		w.unavailableSince = time.Time{}
	} else {
		// A node that resumes from a pause finds every home silent for a moment.
		w.unavailableSince = cmp.Or(w.unavailableSince, time.Now())
		isFailure = time.Since(w.unavailableSince) >= takeover.Delay
	}
	if isFailure {
		_, _, _ = w.Gateway.QueryInternal(token, w.StepTimeout, sql.NewStageFailure(id, w.Region, sqlerr.Convert(err))) // or the step fails again
	}
}

// advanceClearing deletes some values of the dropped personal columns of t, a table of current. The next poll continues after an error.
func (w *worker) advanceClearing(ctx context.Context, token txn.Position, current *catalog.Catalog, t *catalog.Table) {
	err := w.advancePass(ctx, token, sql.BuildClearingProgressKey(w.Region, t.ID), int64(t.DroppedPersonalCount), sql.NewClearingStep(t.ID))
	if sqlerr.HasCode(err, sqlerr.LockNotAvailable) && current.ClusterVersion >= 5 {
		w.clearUnblockedRows(ctx, token, t)
	}
}

// clearUnblockedRows deletes the dropped values of t from the rows beyond a transaction in doubt, which the pass cannot skip. The pass
// visits them again once it continues.
func (w *worker) clearUnblockedRows(ctx context.Context, token txn.Position, t *catalog.Table) {
	if _, isStarted := w.uncleared[t.ID]; !isStarted {
		progress := sql.DecodeProgress(w.observed[string(sql.BuildClearingProgressKey(w.Region, t.ID))].stored, int64(t.DroppedPersonalCount))
		w.uncleared[t.ID] = []txn.Span{progress.BuildUnclearedSpan(w.Region, t.ID)}
	}
	for start := time.Now(); time.Since(start) < maxTurnDuration && ctx.Err() == nil; {
		unblocked := w.Gateway.SubtractQuarantined(w.uncleared[t.ID])
		if len(unblocked) == 0 {
			return
		}
		values, _, err := w.Gateway.QueryInternal(token, w.StepTimeout, sql.NewSpanClearingStep(unblocked[0]))
		if err != nil {
			return
		}
		w.uncleared[t.ID] = txn.SubtractSpans(w.uncleared[t.ID], []txn.Span{{Start: unblocked[0].Start, End: values[0].GetBytes()}})
	}
}

// advancePass repeats step until the pass id, whose progress is at key, has ended, unless it is the turn
// of another node.
func (w *worker) advancePass(ctx context.Context, token txn.Position, key txn.Key, id int64, step sql.InternalCall) error {
	last := w.observed[string(key)]
	if last.isDone {
		return nil
	}
	stored, err := w.Gateway.GuessRow(key)
	if err != nil {
		return nil
	}
	if last.since.IsZero() || !bytes.Equal(stored, last.stored) {
		last = observation{stored: stored, startedAt: cmp.Or(last.startedAt, time.Now()), since: time.Now(), isDone: sql.DecodeProgress(stored, id).State != sql.StageRunning}
		w.observed[string(key)] = last
	}
	isDue := func() bool {
		return w.monitor.IsDue(w.predecessors, time.Since(last.startedAt), time.Since(last.since))
	}
	for start := time.Now(); !last.isDone && isDue() && time.Since(start) < maxTurnDuration && ctx.Err() == nil; {
		values, _, err := w.Gateway.QueryInternal(token, w.StepTimeout, step)
		if err != nil {
			return err
		}
		last.stored = values[0].GetBytes()
		last.isDone = sql.DecodeProgress(last.stored, id).State != sql.StageRunning
		w.observed[string(key)] = last
	}
	return nil
}

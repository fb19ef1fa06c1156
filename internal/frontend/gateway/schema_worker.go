package gateway

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

const (
	schemaPollInterval = 50 * time.Millisecond
	// schemaTakeoverDelay is how long a node waits, for each node before it in its region, for a pass
	// over rows to advance before it runs the steps itself.
	schemaTakeoverDelay = 2 * time.Second
	// maxTakeoverRank bounds that wait in a large region.
	maxTakeoverRank = 8
)

// schemaWorker is one node's part in the schema changes of all gateways.
type schemaWorker struct {
	gateway *Gateway
	delay   time.Duration
	// observed holds the last Progress of each pass that this node is watching, by its key.
	observed map[string]observation
}

type observation struct {
	stored row.Row
	since  time.Time
	isDone bool
}

// forEachEra calls visit with the catalog of the region's era, periodically until ctx ends.
func (g *Gateway) forEachEra(ctx context.Context, interval time.Duration, visit func(*eraState)) {
	s := newSession(g, &Settings{})
	for clock.WaitForTick(ctx, interval) {
		if !g.Executor.IsCaughtUp() {
			continue
		}
		if era, err := s.loadCurrentEra(); err == nil {
			visit(era)
		}
	}
}

// runSchemaWork does the region's pending work on staged changes, and deletes the values of dropped
// personal columns.
func (g *Gateway) runSchemaWork(ctx context.Context) {
	rank := min(slices.Index(g.Topology.ListRegionNodes(g.region), g.Self), maxTakeoverRank)
	w := &schemaWorker{gateway: g, delay: time.Duration(rank) * schemaTakeoverDelay}
	var version catalog.Version
	var tables []*catalog.Table
	g.forEachEra(ctx, schemaPollInterval, func(era *eraState) {
		if c := era.catalog; w.observed == nil || c.Version != version {
			version, w.observed = c.Version, map[string]observation{}
			tables = slices.DeleteFunc(slices.Clone(c.ListTables()), func(t *catalog.Table) bool { return t.DroppedPersonalCount == 0 || !t.MayHaveRowsIn(g.region) })
		}
		token := txn.Position{Era: era.number}
		if stage := era.catalog.Stage; stage != nil && stage.Home != g.region && g.listWorkingHomes(stage).Contains(g.region) {
			err := w.advancePass(ctx, token, sql.BuildStageProgressKey(g.region), stage.ID, sql.NewStageStep(stage.ID, g.region))
			if err != nil && !isStepRepeatable(err) && !sqlerr.HasCode(err, sqlerr.AdminShutdown) && g.IsHomeCurrent(g.region) {
				_, _, _ = g.queryInternal(token, internalTimeout, sql.NewStageFailure(stage.ID, g.region, sqlerr.Convert(err))) // or the step fails again
			}
		}
		for _, t := range tables {
			// The next poll continues after an error.
			_ = w.advancePass(ctx, token, sql.BuildClearingProgressKey(g.region, t.ID), int64(t.DroppedPersonalCount), sql.NewClearingStep(t.ID))
		}
	})
}

// advancePass repeats step until the pass id, whose progress is at key, has ended, unless it is the turn
// of another node.
func (w *schemaWorker) advancePass(ctx context.Context, token txn.Position, key txn.Key, id int64, step sql.InternalCall) error {
	last := w.observed[string(key)]
	if last.isDone {
		return nil
	}
	stored, err := w.gateway.guessRow(key)
	if err != nil {
		return nil
	}
	if last.since.IsZero() || !bytes.Equal(stored, last.stored) {
		last = observation{stored: stored, since: time.Now(), isDone: sql.DecodeProgress(stored, id).State != sql.StageRunning}
		w.observed[string(key)] = last
	}
	// The loop returns now and then, so that a long pass does not hold up another.
	for start := time.Now(); !last.isDone && time.Since(last.since) >= w.delay && time.Since(start) < schemaTakeoverDelay/2 && ctx.Err() == nil; {
		values, _, err := w.gateway.queryInternal(token, internalTimeout, step)
		if err != nil {
			return err
		}
		last.stored = values[0].GetBytes()
		last.isDone = sql.DecodeProgress(last.stored, id).State != sql.StageRunning
		w.observed[string(key)] = last
	}
	return nil
}

// settleAbandonedStages publishes or discards a staged change whose gateway does not.
func (g *Gateway) settleAbandonedStages(ctx context.Context) {
	var seenID int64
	g.forEachEra(ctx, stageRenewalInterval+rand.N(stageRenewalInterval), func(era *eraState) {
		stage, token := era.catalog.Stage, txn.Position{Era: era.number}
		if stage == nil {
			return
		}
		if stage.ID != seenID {
			seenID = stage.ID
			return
		}
		state := sql.StageRunning
		if stage.Home == g.region {
			now, _ := g.readTimeBounds()
			if values, _, err := g.queryInternal(token, internalTimeout, sql.NewStageRenewal(stage.ID, now, 0)); err == nil {
				state = sql.StageState(values[0].GetInt())
			}
		} else if !stage.HasHomedRecord && g.checkReachable(stage.Home) != nil {
			// Only the global log decides such a change, so a cut-off gateway need not block other DDL.
			state = sql.StageFailed
		}
		if state != sql.StageRunning {
			_, _, _ = g.queryInternal(token, internalTimeout, sql.NewStageFinish(stage.ID, state)) // the next poll tries again
		}
	})
}

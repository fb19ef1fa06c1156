package gateway

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

const (
	// passesPerDeadline sets the longest pause between two passes over the pending erasures.
	passesPerDeadline = 50
	// passPauseFactor keeps the passes over a long backlog to a small share of one core.
	passPauseFactor = 10
)

// checkPurged refuses clients while this node may store values that were erased during its absence.
func (g *Gateway) checkPurged() error {
	if g.Purge.MustPurgeFirst(g.ReadClock) {
		return sqlerr.New(sqlerr.CannotConnectNow, "this node is purging the values that were erased while it was away").
			WithHint("Connect to another node, or retry later.")
	}
	return nil
}

// reportPurges sets purged_at of the erasures in this node's buckets, until ctx ends. The three replicas
// of a bucket do so at independent random times, so none is essential and they rarely overlap.
func (g *Gateway) reportPurges(ctx context.Context) {
	maxPause := time.Duration(g.Purge.GetDeadline()) / passesPerDeadline
	for pause := time.Duration(0); clock.SleepUnlessDone(ctx, pause); {
		pause = min(maxPause, purge.TickInterval)
		if !g.Executor.IsCaughtUp() {
			g.Purge.MarkBacklogIncomplete()
			continue
		}
		scanDuration := g.passOverErasures(ctx)
		if g.Purge.GetBacklog().IsComplete {
			pause = rand.N(maxPause)
		}
		pause += passPauseFactor * scanDuration
	}
}

// passOverErasures returns the time that it spent other than waiting for its transactions.
func (g *Gateway) passOverErasures(ctx context.Context) time.Duration {
	confirmed, startedAt, canWrite := g.Purge.GetConfirmedPoint(), g.Now(), g.IsHomeCurrent(g.region)
	if !g.noteUnpurgedTables(confirmed) {
		confirmed = purge.Point{}
	}
	backlog := purge.Backlog{IsComplete: canWrite}
	var writeDuration time.Duration
	err := g.scanOwnBuckets(ctx, erasure.NewPendingSpan(g.region), func(rows []shard.KeyVersion) error {
		var keys []txn.Key
		for _, found := range rows {
			if confirmed.Covers(found.Position) && (g.IsPurgedFromBackups == nil || g.IsPurgedFromBackups(found.Key, confirmed.Through)) {
				keys = append(keys, found.Key)
			} else {
				backlog.Count, backlog.OldestAt = backlog.Count+1, cmp.Or(backlog.OldestAt, found.Position.Time)
			}
		}
		if keys != nil && canWrite {
			// After an error the rows stay pending, and the next pass repeats the report.
			writeStartedAt := g.Now()
			canWrite = g.writeInternal(sql.NewPurgeReport(keys)) == nil
			writeDuration += g.measureSince(writeStartedAt)
		}
		return nil
	})
	if err == nil {
		g.Purge.RecordBacklog(g.ReadClock(), backlog)
	} else {
		g.Purge.MarkBacklogIncomplete()
	}
	return g.measureSince(startedAt) - writeDuration
}

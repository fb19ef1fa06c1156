package gateway

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

const (
	// stageLifetime is how long a staged change outlasts its last renewal, and so its gateway.
	stageLifetime        = 6 * time.Second
	stageRenewalInterval = time.Second
)

// commitDefinitions commits t, which has run DDL on a snapshot. If that needs homed rows, it stages the
// change, has each home do its pending work, sequences the homed record and publishes the change. The
// results are those of the record that has the calls of t, or nil if there is none.
func (s *session) commitDefinitions(t *interactiveTransaction) ([]*sql.Result, error) {
	g, base, next := s.gateway, t.source.era.catalog, t.sql.GetCatalog()
	touchesHomes := t.recorder.GetAccesses().CollectHomes() != 0
	if s.deadline = (time.Time{}); !touchesHomes && len(next.ListPendingTables()) == 0 {
		return s.writeOnce(&t.transaction)
	}
	stage := &catalog.Stage{
		ID: rand.Int64() | 1, Home: g.region, BaseVersion: base.Version, Next: next,
		HasHomedRecord: touchesHomes || t.idempotencyKey != "", LockedTables: slices.Sorted(maps.Keys(t.schema.usedTables)),
	}
	if err := collectCatalogWrites(t, stage); err != nil {
		return nil, err
	}
	if next.Version == base.Version {
		return s.writeHomedRecord(t, 0)
	}
	if err := s.stageChange(stage, t.recorder.GetAccesses().CollectHomes()); err != nil {
		return nil, err
	}
	ctx, stopRenewal := context.WithCancel(context.Background())
	defer stopRenewal()
	go g.renewStage(ctx, stage.ID, s.token)
	err := s.awaitPendingWork(stage)
	var results []*sql.Result
	switch {
	case err != nil:
	case !stage.HasHomedRecord:
		if err = s.runInternal(sql.NewStageFinish(stage.ID, sql.StageDone)); err == nil || sqlerr.HasCode(err, sqlerr.StatementCompletionUnknown) {
			return nil, err
		}
	default:
		if results, err = s.writeHomedRecord(t, stage.ID); err == nil {
			return results, s.publishCommittedStage(stage.ID)
		} else if sqlerr.HasCode(err, sqlerr.StatementCompletionUnknown) {
			return nil, err // the background work of the region finishes the change either way
		}
	}
	// If this fails, the change expires.
	_, token, _ := g.queryInternal(s.token, internalTimeout, sql.NewStageFinish(stage.ID, sql.StageFailed))
	s.observe(token)
	return results, err
}

// collectCatalogWrites sets stage.Writes, and refuses a transaction that cannot be staged.
func collectCatalogWrites(t *interactiveTransaction, stage *catalog.Stage) (err error) {
	t.recorder.VisitWrites(func(write workspace.Write) {
		if write.Key.GetHome() != txn.Global {
			return
		}
		if stage.Writes = append(stage.Writes, write); write.Key.GetRelation() != catalog.RelationID {
			err = sqlerr.NewUnsupported("writing rows of a global table in a transaction that uses or validates homed rows")
		}
	})
	if slices.ContainsFunc(t.bound, func(call *sql.Call) bool { return call.Prepared.Erases }) {
		return sqlerr.NewUnsupported("domicile.erase in a transaction with DDL")
	}
	return err
}

// listWorkingHomes returns the homes in which stage has pending work.
func (g *Gateway) listWorkingHomes(stage *catalog.Stage) (homes txn.HomeSet) {
	for _, table := range stage.Next.ListPendingTables() {
		for home := range g.Topology.GetHomes().All() {
			if table.MayHaveRowsIn(home) {
				homes = homes.With(home)
			}
		}
	}
	return homes
}

// stageChange locks nothing unless all homes that the change needs are reachable.
func (s *session) stageChange(stage *catalog.Stage, usedHomes txn.HomeSet) error {
	g := s.gateway
	if err := s.awaitHomes((usedHomes | g.listWorkingHomes(stage)).With(g.region)); err != nil {
		return err
	}
	// The first renewal follows the start of the era.
	stage.Expiry = executor.ReadClock().Add(2 * stageLifetime)
	call, err := sql.NewStaging(stage)
	if err == nil {
		err = s.runInternal(call)
	}
	if sqlerr.HasCode(err, sqlerr.StatementCompletionUnknown) {
		// Nothing will publish the change.
		return cmp.Or(s.checkDeadline(), g.newUnavailableError(txn.Global))
	}
	return err
}

func (g *Gateway) renewStage(ctx context.Context, id int64, token txn.Position) {
	for clock.SleepUnlessDone(ctx, stageRenewalInterval) {
		now := executor.ReadClock()
		_, _, _ = g.queryInternal(token, stageLifetime/2, sql.NewStageRenewal(id, now, now.Add(stageLifetime))) // the next one tries again
	}
}

// awaitPendingWork does the work of this region and of home world, and waits for the other regions to
// do theirs: only they can read their personal values, and their steps cross no border.
func (s *session) awaitPendingWork(stage *catalog.Stage) error {
	g := s.gateway
	remaining := g.listWorkingHomes(stage)
	for remaining != 0 {
		for home := range remaining.All() {
			progress, err := s.fetchProgress(stage.ID, home)
			switch {
			case err != nil:
				return err
			case progress.State == sql.StageFailed:
				return progress.Failure
			case progress.State == sql.StageDone:
				remaining = remaining.Without(home)
			}
		}
		if remaining != 0 && !remaining.Contains(g.region) && !remaining.Contains(g.Topology.GetWorld()) {
			if err := s.pause(pollInterval); err != nil {
				return err
			}
			if era, err := s.loadEra(max(g.getNewestEra(), s.token.Era)); err != nil || era.catalog.Stage == nil || era.catalog.Stage.ID != stage.ID {
				return cmp.Or(err, g.newUnavailableError(g.region)) // it was not renewed in time
			}
		}
	}
	return s.checkDeadline()
}

// fetchProgress returns the progress of home on the change id, after one step if that home is this gateway's to do.
func (s *session) fetchProgress(id int64, home txn.Home) (sql.Progress, error) {
	g := s.gateway
	if err := cmp.Or(s.checkDeadline(), g.checkReachable(home)); err != nil {
		return sql.Progress{}, err
	}
	if home != g.region && home != g.Topology.GetWorld() {
		stored, err := g.guessRow(sql.BuildStageProgressKey(home))
		return sql.DecodeProgress(stored, id), err
	}
	values, token, err := g.queryInternal(s.token, internalTimeout, sql.NewStageStep(id, home))
	if s.observe(token); isStepRepeatable(err) {
		return sql.Progress{}, nil
	} else if err != nil {
		return sql.Progress{}, err
	}
	return sql.DecodeProgress(values[0].GetBytes(), id), nil
}

// isStepRepeatable reports whether err only says that a step took too long.
func isStepRepeatable(err error) bool {
	return sqlerr.HasCode(err, sqlerr.StatementCompletionUnknown) || sqlerr.HasCode(err, sqlerr.QueryCanceled)
}

// writeHomedRecord sequences all calls of t in their homes, as the commit of the change id.
func (s *session) writeHomedRecord(t *interactiveTransaction, id int64) ([]*sql.Result, error) {
	checks, err := s.newInternalTransaction(sql.NewStageEntry(id), sql.NewCatalogCheck(t.source.era.catalog.Version), sql.NewCatalogCheck(t.sql.GetCatalog().Version))
	if err != nil {
		return nil, err
	}
	const leadingCount = 2
	t.calls = slices.Concat(checks.calls[:leadingCount], t.calls, checks.calls[leadingCount:])
	t.bound = slices.Concat(checks.bound[:leadingCount], t.bound, checks.bound[leadingCount:])
	t.isGlobal, t.isStaged = false, true
	results, err := s.writeOnce(&t.transaction)
	return append([]*sql.Result{}, results[min(leadingCount, len(results)):]...), err
}

// publishCommittedStage outlasts any outage of the global log, because the transaction has committed.
func (s *session) publishCommittedStage(id int64) error {
	committedAt := s.token
	for {
		err := s.runInternal(sql.NewStageFinish(id, sql.StageDone))
		if err == nil {
			return nil
		} else if sql.IsCatalogConflict(err) { // another node has published it
			s.observe(txn.Position{Era: s.gateway.getNewestEra()})
			return nil
		}
		if s.pause(pollInterval) != nil {
			return newLostResultsError(shard.Outcome{ID: txn.ID{Origin: s.gateway.Self}, Position: committedAt}, "the transaction committed, but its schema change is not published yet")
		}
	}
}

// runInternal sequences one call of the gateway's own in this session.
func (s *session) runInternal(call sql.InternalCall) error {
	t, err := s.newInternalTransaction(call)
	if err == nil {
		_, err = s.write(t)
	}
	return err
}

package schemachange

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

const (
	// stageLifetime is how long a staged change outlasts its last renewal, and so its gateway.
	stageLifetime        = 6 * time.Second
	stageRenewalInterval = time.Second
)

// Commit commits the transaction. If that needs homed rows, it stages the change, has each home do its pending work,
// sequences the homed record and publishes the change. The results are those of the record that has the transaction's
// calls, or nil if there is none.
func (c *Change) Commit() ([]*sql.Result, error) {
	// ROLLBACK TO may have restored pending work. The homed record repeats the undone part, and so must not follow steps.
	if err := c.completeUsedTables(); err != nil {
		return nil, err
	}
	t, homes := c.transaction, c.collectHomes()
	base, next := t.GetBaseCatalog(), t.GetCatalog()
	if homes == 0 && len(next.ListPendingWork()) == 0 {
		return t.WriteGlobalRecord()
	}
	// The rows of a global table may have changed since the snapshot. The homed record repeats the transaction
	// on them once they are locked.
	usesGlobalRows := c.addChangedGlobalTables()
	stage := &catalog.Stage{
		ID: rand.Int64() | 1, StartedAt: t.GetStartTime(), Home: c.coordinator.Region, BaseVersion: base.Version, Next: next,
		HasHomedRecord: homes != 0 || usesGlobalRows || t.HasIdempotencyKey() || t.HasBufferedResets(),
		LockedTables:   slices.Sorted(maps.Keys(c.usedTables)),
	}
	if err := collectCatalogWrites(t, stage); err != nil {
		return nil, err
	}
	if next.Version == base.Version {
		return writeHomedRecord(t, 0)
	}
	if err := c.coordinator.stageChange(t, stage, homes); err != nil {
		return nil, err
	}
	return c.coordinator.finishStage(t, stage)
}

// finishStage publishes the staged change of t, or discards it.
func (c *Coordinator) finishStage(t Transaction, stage *catalog.Stage) ([]*sql.Result, error) {
	ctx, stopRenewal := context.WithCancel(context.Background())
	defer stopRenewal()
	go c.renewStage(ctx, stage.ID, t.GetToken())
	draws, err := c.awaitPendingWork(t, stage)
	defer noteFillDraws(t, stage.Next, draws) // the homed record would undo it
	var results []*sql.Result
	switch {
	case err != nil:
	case !stage.HasHomedRecord:
		if err = t.WriteInternal(sql.NewStageFinish(stage.ID, sql.StageDone)); err == nil || sqlerr.HasCode(err, sqlerr.StatementCompletionUnknown) {
			return nil, err
		}
	default:
		if results, err = writeHomedRecord(t, stage.ID); err == nil {
			return results, c.publishCommittedStage(t, stage.ID)
		} else if sqlerr.HasCode(err, sqlerr.StatementCompletionUnknown) {
			return nil, err // SettleAbandonedStages finishes the change either way
		}
	}
	// If this fails, the change expires.
	_, token, _ := t.QueryDetached(c.StepTimeout, c.CancelGrace, sql.NewStageFinish(stage.ID, sql.StageFailed))
	t.ObservePosition(token)
	return results, err
}

// noteFillDraws gives the session of t the draws from the sequences of next that the steps have made for it.
func noteFillDraws(t Transaction, next *catalog.Catalog, draws eval.FillDraws) {
	for _, draw := range draws {
		for _, sequence := range next.ListSequences() {
			if sequence.CounterID == draw.CounterID {
				t.NoteDraw(sequence, draw.Value, draw.Order)
			}
		}
	}
}

// collectCatalogWrites sets stage.Writes, and refuses a transaction that cannot be staged.
func collectCatalogWrites(t Transaction, stage *catalog.Stage) (err error) {
	t.GetRecorder().VisitWrites(func(write workspace.Write) {
		if write.Key.GetHome() != txn.Global {
			return
		}
		if stage.Writes = append(stage.Writes, write); write.Key.GetRelation() != catalog.RelationID {
			err = sql.NewStagedGlobalWriteError()
		}
	})
	// A statement that found no row to write at the snapshot may find one later.
	if slices.ContainsFunc(t.ListCalls(), func(call *sql.Call) bool {
		return call.Prepared.WritesGlobal && call.Prepared.Statement.Kind != parser.DDL
	}) {
		return sql.NewStagedGlobalWriteError()
	}
	return err
}

// listWorkingHomes returns the homes in which stage has pending work.
func (c *Coordinator) listWorkingHomes(stage *catalog.Stage) (homes txn.HomeSet) {
	for _, table := range stage.Next.ListPendingWork() {
		for home := range c.Topology.GetHomes().All() {
			if table.MayHaveRowsIn(home) {
				homes = homes.With(home)
			}
		}
	}
	return homes
}

// stageChange locks nothing unless all homes that the change needs are reachable.
func (c *Coordinator) stageChange(s Session, stage *catalog.Stage, usedHomes txn.HomeSet) error {
	if err := s.AwaitHomes((usedHomes | c.listWorkingHomes(stage)).With(c.Region).With(c.Topology.GetWorld())); err != nil {
		return err
	}
	// The first renewal follows the start of the era.
	stage.Expiry = c.Gateway.ReadClock().Add(stageLifetime + 2*stageRenewalInterval)
	call, err := sql.NewStaging(stage)
	if err == nil {
		err = s.WriteInternal(call)
	}
	if sqlerr.HasCode(err, sqlerr.StatementCompletionUnknown) {
		// Nothing will publish the change.
		return cmp.Or(s.CheckDeadline(), c.Gateway.NewUnavailableError(txn.Global))
	}
	return err
}

func (c *Coordinator) renewStage(ctx context.Context, id int64, token txn.Position) {
	for clock.SleepUnlessDone(ctx, stageRenewalInterval) {
		now := c.Gateway.ReadClock()
		_, _, _ = c.Gateway.QueryInternal(token, stageLifetime/2, sql.NewStageRenewal(id, now, now.Add(stageLifetime))) // the next one tries again
	}
}

// awaitPendingWork does the work of this region and of home world, and waits for the other regions to
// do theirs: only they can read their personal values, and their steps cross no border. It returns the
// last draws of the fills in each home, with those of this region at the end.
func (c *Coordinator) awaitPendingWork(s Session, stage *catalog.Stage) (eval.FillDraws, error) {
	var ownDraws, otherDraws eval.FillDraws
	remaining := c.listWorkingHomes(stage)
	for remaining != 0 {
		for home := range remaining.All() {
			progress, err := c.fetchProgress(s, stage.ID, home)
			switch {
			case err != nil:
				return nil, err
			case progress.State == sql.StageFailed:
				return nil, progress.Failure
			case progress.State == sql.StageDone && home == c.Region:
				remaining, ownDraws = remaining.Without(home), progress.Draws
			case progress.State == sql.StageDone:
				remaining, otherDraws = remaining.Without(home), append(otherDraws, progress.Draws...)
			}
		}
		if remaining != 0 && !remaining.Contains(c.Region) && !remaining.Contains(c.Topology.GetWorld()) {
			if err := s.PausePolling(); err != nil {
				return nil, err
			}
			if _, newest, err := s.LoadNewestCatalog(); err != nil || newest.Stage == nil || newest.Stage.ID != stage.ID {
				return nil, cmp.Or(err, c.Gateway.NewUnavailableError(c.Region)) // it was not renewed in time
			}
		}
	}
	return append(otherDraws, ownDraws...), s.CheckDeadline()
}

// fetchProgress returns the progress of home on the change id, after one step if that home is this gateway's to do.
func (c *Coordinator) fetchProgress(s Session, id int64, home txn.Home) (sql.Progress, error) {
	if err := cmp.Or(s.CheckDeadline(), c.Gateway.CheckReachable(home)); err != nil {
		return sql.Progress{}, err
	}
	if home != c.Region && home != c.Topology.GetWorld() {
		stored, err := c.Gateway.GuessRow(sql.BuildStageProgressKey(home))
		return sql.DecodeProgress(stored, id), err
	}
	values, token, err := s.QueryDetached(c.StepTimeout, 0, sql.NewStageStep(id, home))
	s.ObservePosition(token)
	if isStepRepeatable(err) {
		return sql.Progress{}, nil
	} else if err != nil {
		return sql.Progress{}, err
	}
	return sql.DecodeProgress(values[0].GetBytes(), id), nil
}

// ErrMemoryInUse is an error of Gateway.QueryInternal, after which the calls have not been sequenced.
var ErrMemoryInUse = errors.New("other sessions hold the memory that the schema change needs")

// isStepRepeatable reports whether err only says that a step took too long, or must wait for memory.
func isStepRepeatable(err error) bool {
	return sqlerr.HasCode(err, sqlerr.StatementCompletionUnknown) || sqlerr.HasCode(err, sqlerr.QueryCanceled) || errors.Is(err, ErrMemoryInUse)
}

// writeHomedRecord sequences all calls of t in their homes, as the commit of the change id.
func writeHomedRecord(t Transaction, id int64) ([]*sql.Result, error) {
	leading := []sql.InternalCall{sql.NewStageEntry(id), sql.NewCatalogCheck(t.GetBaseCatalog().Version)}
	return t.WriteHomedRecord(leading, sql.NewCatalogCheck(t.GetCatalog().Version))
}

// publishCommittedStage returns no error but 40003, because the transaction has committed.
func (c *Coordinator) publishCommittedStage(s Session, id int64) error {
	committedAt := s.GetToken()
	for {
		// Another node may publish the change first, so the catalog has the outcome, and a lost record is not awaited.
		_, _, _ = s.QueryDetached(stageLifetime/2, c.CancelGrace, sql.NewStageFinish(id, sql.StageDone))
		if publishedAt, isPublished := s.FindStageEnd(id, committedAt.Era); isPublished && s.AwaitPosition(publishedAt) == nil {
			s.ObservePosition(publishedAt)
			return nil
		}
		if s.PausePolling() != nil || s.CheckInDoubtTimeout() != nil {
			return c.NewUnpublishedError(committedAt)
		}
	}
}

// NewUnpublishedError returns the 40003 of a change whose homed record has the position committedAt.
func (c *Coordinator) NewUnpublishedError(committedAt txn.Position) error {
	ticket := txnstatus.Ticket{Header: txn.Header{ID: txn.ID{Origin: c.Self}, Position: committedAt}, IsCommitted: true, IsStaged: true}
	return ticket.NewError("the transaction committed, but its schema change is not published yet")
}

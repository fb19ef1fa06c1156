package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/storage"
)

// A restored cluster is a drill, which only reads the repository, until it takes over. That has three steps, each of which
// ends in all regions before the next, and may be repeated: RepeatErasures, TakeOver and CompleteTakeOver.

// buildRestoreRows returns the global rows that end the restore of p.
func (a *Agent) buildRestoreRows(request *Request, p *restorePoint) []workspace.Write {
	c, restoredAt := p.catalog, request.Token.GetSeal()
	// Without a homed row, the token is that of a global write, which has no time.
	restoredAt.Time = cmp.Or(restoredAt.Time, executor.ReadClock())
	restoreRow := row.Row{}.AppendInt(int64(restoredAt.Era)).AppendInt(int64(restoredAt.Time))
	if clusterversion.GetActive() >= 5 {
		restoreRow = restoreRow.AppendInt(int64(p.era))
	}
	writes := []workspace.Write{{Key: restoreKey, Row: restoreRow}, {Key: erasure.DrillKey, Row: drillRow}}
	if len(c.ListTables()) > 0 {
		key, stored := c.EncodeRestoreEvent(0, c.NewRestoreEvent(catalog.RestorePoint{RestoredAt: restoredAt.Time, BackupTime: p.time}))
		writes = append(writes, workspace.Write{Key: key, Row: stored})
	}
	for _, region := range a.Topology.GetRegionNames() {
		writes = append(writes, workspace.Write{Key: buildCursorKey(region), Row: encodeCursor(request.LedgerNumbers[region])}, buildLegacyOffsetsRow(request, region))
	}
	for _, name := range slices.Sorted(maps.Keys(request.Inherited)) {
		inherited := registration{name: name, id: request.Inherited[name], restoredAt: restoredAt, isReadOnly: true}
		writes = append(writes, workspace.Write{Key: buildRegistrationKey(name), Row: a.encodeInherited(inherited)})
	}
	return writes
}

// repeatErasures applies to the cluster the erasures that have entered the ledger since its restore. With
// Request.TakesOver, it first makes the cluster the owner, so that no further one can follow.
func (a *Agent) repeatErasures(ctx context.Context, j *job) error {
	global, c, err := a.loadFreshEra()
	if err != nil {
		return err
	}
	view := a.newRepositoryView(global, c)
	if view.Repository == nil {
		return nil
	} else if _, err = a.directory.ListNames(); err != nil {
		return err
	} else if err = refreshUnlessAbsent(view.Repository); err != nil {
		return err
	} else if cursor := readCursor(global, a.directory.Region); view.GetLastNumber() < cursor && len(view.readOnly) > 0 {
		return fmt.Errorf("the ledger in %s has %d batches, and had %d at the restore: put the repository back, or forget each backup with 'domicile backup delete --force'",
			a.Path, view.GetLastNumber(), cursor)
	} else if j.request.TakesOver {
		err = view.TakeOver()
	}
	ownership := view.GetOwnership()
	if err != nil || ownership.IsOwner && !ownership.IsTakingOver {
		return err
	}
	if j.request.TakesOver && view.isDrill && len(view.ListBackups()) > 0 {
		if err := a.reopenLegacyErasures(ctx, j, readRestoreSeal(global).Time); err != nil {
			return err
		}
	}
	if j.request.TakesOver {
		if err := a.registerAbandonedHolders(ctx, view.Repository, c, txn.Seal{Era: readRestoredEra(global), Time: findRestoredTime(global, c)}, j.request.IgnoresUnreadableBackups); err != nil {
			return err
		}
	}
	erasures, cursor := view.ListErasuresToRepeat(readCursor(global, a.directory.Region))
	legacy, err := a.followLegacyBackup(ctx, j, global, c)
	if erasures = append(erasures, legacy...); err != nil {
		return err
	}
	return a.applyRepetitions(ctx, j, erasures, cursor)
}

// applyRepetitions applies erasures to the cluster, and then stores cursor unless there is none.
func (a *Agent) applyRepetitions(ctx context.Context, j *job, erasures []repository.Erasure, cursor uint64) error {
	repetitions := make([]erasure.Repetition, len(erasures))
	for i, e := range erasures {
		repetitions[i] = erasure.Repetition{Request: e.Request, Selected: e.Selected, Spared: e.Spared}
	}
	if err := a.sendRepetitions(ctx, j, repetitions); err != nil || len(erasures) == 0 {
		return err
	}
	return a.storeCursor(cursor)
}

func (a *Agent) sendRepetitions(ctx context.Context, j *job, repetitions []erasure.Repetition) error {
	m, batchCtx := a.newImporter(ctx, j)
	for i := 0; i < len(repetitions) && batchCtx.Err() == nil; i++ {
		j.rowCount.Add(1)
		// The purge tracks erasures by position, so each gets its own transaction.
		call := sql.NewErasureRepetition(a.region, repetitions[i:i+1])
		m.group.Go(background.Guard(func() error { return m.write(batchCtx, call, nil) }))
	}
	return m.finishBatches(batchCtx, context.Cause(ctx))
}

func (a *Agent) storeCursor(cursor uint64) error {
	_, err := a.updateGlobalRow(buildCursorKey(a.directory.Region), func(row.Row) row.Row { return encodeCursor(cursor) })
	return err
}

// completeTakeOver records and purges the erasures that the cluster has made as a drill, and lists the undecided ones.
func (a *Agent) completeTakeOver(ctx context.Context, j *job) error {
	view, err := a.loadFreshView()
	if err != nil || view.Repository == nil {
		return err
	}
	var erasures []pendingErasure
	// The conversion of an inherited backup must register its holders first.
	if err := retryUntilTimeout(ctx, retryTimeout, func() (err error) {
		erasures, err = a.recordDrillErasures(view)
		return err
	}); err != nil {
		return err
	}
	m, _ := a.newImporter(ctx, j)
	for _, e := range erasures {
		decoded := erasure.DecodeRow(e.Row)
		if !e.isAcknowledgeable() && decoded.AwaitsTakeOver() {
			// The drill's purge may cover a row that is still pending, and may move it at any time.
			keys := []txn.Key{decoded.BuildKey(a.region, erasure.PendingRelation), decoded.BuildKey(a.region, erasure.PurgedRelation)}
			if err := m.write(ctx, sql.NewErasureReopening(keys), nil); err != nil {
				return err
			}
		}
		if e.question != nil {
			j.undecidedErasures = append(j.undecidedErasures, a.describeUndecidedErasure(view.catalog, decoded))
		}
	}
	// The drill's erasures have their purged_at already.
	if len(erasures) > 0 {
		if err := view.Purge(repository.Share{Count: 1}); err != nil {
			return err
		}
	}
	return view.CompleteTakeOver()
}

func (a *Agent) describeUndecidedErasure(c *catalog.Catalog, e erasure.Row) string {
	description := fmt.Sprintf("table %q, home %q, key %s", e.SubjectTable, a.directory.Region, e.SubjectID)
	for _, request := range e.Requests {
		for _, identity := range request.ReachedTables {
			if t := c.FindTableByIdentity(catalog.TableIdentity(identity)); t != nil && e.Requests[0].IsRepetition() {
				description += fmt.Sprintf("; first declare the subject key of table %q, which otherwise keeps the erased values", t.GetSummary().Name)
			}
		}
	}
	return description
}

// readAllErasures reads the pending rows before the purged ones, so that it misses none that moves meanwhile.
func (a *Agent) readAllErasures() ([]storage.KeyVersion, error) {
	var rows []storage.KeyVersion
	for _, span := range []txn.Span{erasure.NewPendingSpan(a.region), erasure.NewPurgedSpan(a.region)} {
		index, err := a.Gateway.FetchReadIndex(txn.NewHomeSet(a.region))
		if err != nil {
			return nil, err
		}
		found, _, err := a.Gateway.ReadPendingErasures(span, index[a.region].GetLastPosition())
		if rows = append(rows, found...); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func (a *Agent) recordDrillErasures(view repositoryView) ([]pendingErasure, error) {
	rows, err := a.readAllErasures()
	if err != nil {
		return nil, err
	}
	erasures := slices.DeleteFunc(decodePendingErasures(rows), func(e pendingErasure) bool { return len(e.commits) == 0 })
	if err := a.recordPendingErasures(view, erasures); err != nil {
		return nil, err
	}
	return erasures, checkRecorded(erasures)
}

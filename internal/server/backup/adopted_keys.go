package backup

import (
	"context"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/storage"
)

// adoptedBatch is what the keys of one call of sql.NewLostKeyMarking share.
type adoptedBatch struct {
	tableID txn.RelationID
	origin  table.KeyOrigin
}

// readRestoredKeys returns nil unless j is that of a take-over, and the restored backup can be read.
func (a *Agent) readRestoredKeys(ctx context.Context, j *job) (finder *lostKeyFinder) {
	if j.request.Inherited == nil {
		return nil
	}
	err := a.useRestoredBackup(func(b *archive.Backup, _ txn.Time) error {
		c, seal, err := loadCatalog(b)
		if err != nil {
			return err
		}
		finder = a.newLostKeyFinder(j.request, c, seal.Time)
		return visitRows(ctx, b, func(home txn.Home) bool { return home == a.region }, func(found *archive.Row) error {
			j.rowCount.Add(1)
			finder.observeRestoredRow(found.Key, found.Row)
			return nil
		})
	})
	// applyLateErasures meets the same error.
	if finder == nil || err != nil {
		return nil
	}
	slices.Sort(finder.restoredHashes)
	return finder
}

// markAdoptedKeys does for the backups of a take-over what importLostKeys and buildHistoryRows do for those of a restore.
func (a *Agent) markAdoptedKeys(ctx context.Context, j *job) (err error) {
	m, ctx := a.newImporter(ctx, j)
	submitCall := func(call sql.InternalCall) { m.group.Go(func() error { return m.write(ctx, call, nil) }) }
	backups := a.listNewerBackups(j.request)
	finder := a.readRestoredKeys(ctx, j)
	for _, newer := range backups {
		batches := map[adoptedBatch][]txn.Key{}
		submitBatch := func(batch adoptedBatch) {
			submitCall(sql.NewLostKeyMarking(newer.tables[batch.tableID], newer.time, batch.origin, batches[batch]))
			delete(batches, batch)
		}
		var history lostHistory
		var holders []workspace.Write
		isDescendant := finder != nil && newer.catalog.IsDescendantOf(finder.restored, finder.restoredTime)
		if finder != nil {
			history = m.readLostHistory(ctx, finder, newer)
		}
		// findSequenceBounds has logged any error.
		readErr := a.useBackup(newer.request, func(b *archive.Backup) error {
			return visitRows(ctx, b, func(home txn.Home) bool { return home == a.region }, func(found *archive.Row) error {
				batch := adoptedBatch{found.Key.GetRelation(), table.KeyPossiblyRestored}
				t, exists := newer.tables[batch.tableID]
				if !exists {
					return nil
				}
				lostKey := table.BuildLostKey(t.TableIdentity, found.Key)
				reuse, isMarked := history.reuses[string(lostKey)]
				switch {
				case finder == nil:
				case finder.isKeyReplaced(newer, history, found.Key), isMarked && finder.hasLostRestoredHolder(newer, string(lostKey), reuse):
					batch.origin = table.KeyReplaced
				case !finder.isRestored(lostKey):
					batch.origin = table.KeyNotRestored
				case isDescendant:
					batch.origin = table.KeyRestored
				}
				holders = history.appendHolder(holders, newer, found.Key)
				j.rowCount.Add(1)
				if batches[batch] = append(batches[batch], slices.Clone(found.Key)); len(batches[batch]) == maxBatchRowCount {
					submitBatch(batch)
				}
				return nil
			})
		})
		for batch := range batches {
			submitBatch(batch)
		}
		for batch := range slices.Chunk(holders, maxBatchRowCount) {
			submitCall(sql.NewLostHolderRecording(batch))
		}
		// A backup that could not be read may have another holder of any key.
		isCompared := isDescendant && readErr == nil && len(backups) == len(j.request.Newer)
		for _, t := range newer.tables {
			if a.region == 0 && err == nil {
				err = m.write(ctx, sql.NewKeyLoss(t, newer.time, isCompared), nil)
			}
		}
	}
	if err == nil {
		err = context.Cause(ctx)
	}
	return m.finishBatches(ctx, err)
}

// markTakenOverKeys is markAdoptedKeys for a take-over, whose earlier erasures could not ask which holder of a key they mean.
func (a *Agent) markTakenOverKeys(ctx context.Context, j *job) error {
	if err := a.markAdoptedKeys(ctx, j); err != nil {
		return err
	}
	index, err := a.Gateway.FetchReadIndex(txn.NewHomeSet(a.region))
	if err != nil {
		return err
	}
	global, _, err := a.Gateway.LoadEra(index[a.region].Era)
	if err != nil {
		return err
	}
	erasures, _, err := a.readPendingErasures(sql.NewPendingErasureSpan(a.region), index[a.region].GetLastPosition())
	// The rows that the restore wrote are erasures of the earlier cluster.
	erasures = slices.DeleteFunc(erasures, func(erasure storage.KeyVersion) bool { return erasure.Position.Time <= readRestoreSeal(global).Time })
	if len(erasures) == 0 || err != nil {
		return err
	}
	err = a.writeLedgers(erasures, index[a.region].Era)
	var keys []txn.Key
	for _, erasure := range erasures {
		keys = append(keys, erasure.Key)
	}
	token := j.token
	m, ctx := a.newImporter(ctx, j)
	j.token = token
	for _, newer := range a.listNewerBackups(j.request) {
		for batch := range slices.Chunk(keys, maxBatchRowCount) {
			if err == nil {
				err = m.write(ctx, sql.NewUndecidedErasureMarking(newer.request.ID, newer.time, batch), nil)
			}
		}
	}
	return m.finishBatches(ctx, err)
}

// markRecoveredKeys is markAdoptedKeys for the backups whose registrations the cluster had lost.
func (a *Agent) markRecoveredKeys(ctx context.Context) error {
	if a.Topology.GetLocation(a.Self).Index != 0 {
		return nil
	}
	backups, err := a.listOwnBackups(0)
	if err != nil {
		return err
	}
	j := &job{request: &Request{Newer: map[string]string{}}}
	for _, entry := range backups {
		if entry.isInherited() && entry.restoredAt.Era == 0 {
			j.request.Newer[entry.name] = entry.id
		}
	}
	if err := a.markAdoptedKeys(ctx, j); err != nil {
		return err
	}
	return a.awaitEra(j.token.Era)
}

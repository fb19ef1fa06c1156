package backup

import (
	"context"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
)

// markAdoptedKeys does for the backups of a take-over what importLostKeys and buildHistoryRows do for those of a restore.
func (a *Agent) markAdoptedKeys(ctx context.Context, j *job) (err error) {
	m, ctx := a.newImporter(ctx, j)
	submitCall := func(call sql.InternalCall) { m.group.Go(func() error { return m.write(ctx, call, nil) }) }
	for _, newer := range a.listNewerBackups(j.request) {
		batches := map[txn.RelationID][]txn.Key{}
		submitBatch := func(id txn.RelationID) {
			submitCall(sql.NewLostKeyMarking(newer.tables[id], newer.time, batches[id]))
			delete(batches, id)
		}
		// findSequenceBounds has logged any error.
		_ = a.useBackup(newer.request, func(b *archive.Backup) error {
			return visitRows(ctx, b, func(home txn.Home) bool { return home == a.region }, func(found *archive.Row) error {
				id := found.Key.GetRelation()
				if _, exists := newer.tables[id]; exists {
					j.rowCount.Add(1)
					if batches[id] = append(batches[id], slices.Clone(found.Key)); len(batches[id]) == maxBatchRowCount {
						submitBatch(id)
					}
				}
				return nil
			})
		})
		for id, t := range newer.tables {
			if batches[id] != nil {
				submitBatch(id)
			}
			if a.region == 0 && err == nil {
				err = m.write(ctx, sql.NewKeyLoss(t, newer.time), nil)
			}
		}
	}
	if err == nil {
		err = context.Cause(ctx)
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

package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The earlier cluster may acknowledge erasures after a restore has read the ledger. A restore keeps every reference, so the
// cluster finds their values by the references that the backup's erased rows have.

// applyLateErasures erases the restored values that a restore of the same backup would now omit.
func (a *Agent) applyLateErasures(ctx context.Context, j *job) error {
	if err := a.applyAncestorErasures(ctx, j); err != nil {
		return err
	}
	err := a.useRestoredBackup(func(b *archive.Backup, restoredAt txn.Time) error {
		return a.eraseRestoredValues(ctx, j, b, restoredAt)
	})
	if errors.Is(err, archive.ErrNoBackup) {
		a.Logger.Warn("the restored backup is deleted, so repeat the erasures that its cluster has made since the restore")
		return nil
	}
	return err
}

// applyAncestorErasures applies, by reference, the ledger of each backup that an earlier cluster of the history restored.
func (a *Agent) applyAncestorErasures(ctx context.Context, j *job) error {
	global, c, err := a.loadFreshEra()
	if err != nil {
		return err
	}
	backups, err := catalog.ListBackups(workspace.NewBuffer(global))
	if err != nil {
		return err
	}
	for _, event := range c.GetHistory() {
		if event.Kind != catalog.BackupRestored || event.Time == readRestoreSeal(global).Time {
			continue
		}
		for _, ancestor := range catalog.SelectBackups(backups, event.BackupTimes) {
			err := a.useBackup(&Request{Name: ancestor.Name, ID: ancestor.ID}, func(b *archive.Backup) error {
				return a.eraseRestoredValues(ctx, j, b, event.Time)
			})
			if err != nil && !errors.Is(err, archive.ErrNoBackup) {
				return err
			}
		}
	}
	return nil
}

// useRestoredBackup calls use if the history has the cluster's restore. It returns archive.ErrNoBackup if that backup is deleted.
func (a *Agent) useRestoredBackup(use func(b *archive.Backup, restoredAt txn.Time) error) error {
	global, c, err := a.loadFreshEra()
	if err != nil {
		return err
	}
	restored, isRecorded, err := findRestoredBackup(global, c)
	if !isRecorded || err != nil {
		return err
	} else if restored.Name == "" {
		return archive.ErrNoBackup
	}
	return a.useBackup(&Request{Name: restored.Name}, func(b *archive.Backup) error {
		if b.ID != restored.ID {
			return archive.ErrNoBackup
		}
		return use(b, readRestoreSeal(global).Time)
	})
}

// findRestoredBackup reports whether the history of c has the cluster's restore. restored is zero unless its backup is registered.
func findRestoredBackup(global *globallog.Snapshot, c *catalog.Catalog) (restored catalog.BackupSummary, isRecorded bool, err error) {
	index := slices.IndexFunc(c.GetHistory(), func(event catalog.HistoryEvent) bool {
		return event.Kind == catalog.BackupRestored && event.Time == readRestoreSeal(global).Time
	})
	backups, err := catalog.ListBackups(workspace.NewBuffer(global))
	if index < 0 || err != nil {
		return restored, false, err
	}
	if selected := catalog.SelectBackups(backups, c.GetHistory()[index].BackupTimes); selected != nil {
		restored = selected[0]
	}
	return restored, true, nil
}

func (a *Agent) eraseRestoredValues(ctx context.Context, j *job, b *archive.Backup, restoredAt txn.Time) error {
	c, filter, err := loadFilterWithoutWriter(b, restoredAt)
	if err != nil {
		return err
	}
	m, ctx := a.newImporter(ctx, j)
	var batch []sql.BackedUpRow
	byteCount := 0
	submitBatch := func() {
		call := sql.NewRestoredValueErasure(batch)
		m.group.Go(func() error { return m.write(ctx, call, nil) })
		batch, byteCount = nil, 0
	}
	err = visitRows(ctx, b, func(home txn.Home) bool { return home == a.region }, func(found *archive.Row) error {
		j.rowCount.Add(1)
		if isErased, err := filter.IsRowErased(found); !isErased || err != nil {
			return err
		}
		batch = append(batch, sql.BackedUpRow{Table: c.GetTable(found.Key.GetRelation()).GetIdentity(), Key: slices.Clone(found.Key), Row: slices.Clone(found.Row)})
		if byteCount += len(found.Key) + len(found.Row); len(batch) == maxBatchRowCount || byteCount >= maxBatchBytes {
			submitBatch()
		}
		return nil
	})
	if batch != nil && err == nil {
		submitBatch()
	}
	return m.finishBatches(ctx, err)
}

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
	err := a.useRestoredBackup(func(b *archive.Backup, restoredAt txn.Time) error {
		return a.eraseRestoredValues(ctx, j, b, restoredAt)
	})
	if errors.Is(err, archive.ErrNoBackup) {
		a.Logger.Warn("the restored backup is deleted, so repeat the erasures that its cluster has made since the restore")
		return nil
	}
	return err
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
	m, batchCtx := a.newImporter(ctx, j)
	batcher := erasureBatcher{submit: func(call sql.InternalCall) { m.group.Go(func() error { return m.write(batchCtx, call, nil) }) }}
	finder := newCopyFinder(c, filter)
	err = visitRows(batchCtx, b, func(home txn.Home) bool { return home == a.region }, func(found *archive.Row) error {
		j.rowCount.Add(1)
		if isErased, err := filter.IsRowErased(found); !isErased || err != nil {
			return err
		}
		finder.addErasedRow(found)
		batcher.addRow(sql.BackedUpRow{Table: c.GetTable(found.Key.GetRelation()).GetIdentity(), Key: slices.Clone(found.Key), Row: slices.Clone(found.Row)})
		return nil
	})
	if err == nil {
		batcher.flushRows()
	}
	if err := m.finishBatches(batchCtx, err); err != nil {
		return err
	}
	return m.eraseCopies(ctx, finder)
}

// erasureBatcher divides rows among calls of sql.NewRestoredValueErasure.
type erasureBatcher struct {
	submit    func(sql.InternalCall)
	rows      []sql.BackedUpRow
	byteCount int
}

func (b *erasureBatcher) addRow(erased sql.BackedUpRow) {
	b.rows = append(b.rows, erased)
	if b.byteCount += len(erased.Key) + len(erased.Row); len(b.rows) == maxBatchRowCount || b.byteCount >= maxBatchBytes {
		b.flushRows()
	}
}

func (b *erasureBatcher) flushRows() {
	if b.rows != nil {
		b.submit(sql.NewRestoredValueErasure(b.rows))
	}
	b.rows, b.byteCount = nil, 0
}

package backup

import (
	"context"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
)

// newerBackups keeps the erasures of a restored cluster from reaching other subjects in the backups that followed the
// restored one. It advances each sequence past the values that those have drawn.
type newerBackups struct {
	importer *importer
	restored *archive.Backup
	requests []*Request
	// counters holds the rows of the sequences, in the region's home and in home Global.
	counters map[string]row.Row
}

// findNewerBackups skips the backups that cannot be read, since they must not prevent a restore.
func (m *importer) findNewerBackups(restored *archive.Backup) *newerBackups {
	n := &newerBackups{importer: m, restored: restored, counters: map[string]row.Row{}}
	for name, id := range m.job.request.Inherited {
		var summary Summary
		request := &Request{Name: name, ID: id}
		if m.useBackup(request, summary.load) == nil && summary.CreatedAt.After(restored.CreatedAt) {
			n.requests = append(n.requests, request)
		}
	}
	return n
}

// observeRestoredRow reports whether importRows writes found, in place of the caller.
func (n *newerBackups) observeRestoredRow(found *archive.Row) (isRetained bool) {
	isRetained = n.requests != nil && sql.IsCounterRow(found.Key)
	if isRetained {
		n.counters[string(found.Key)] = slices.Clone(found.Row)
	}
	return isRetained
}

// importRows follows observeRestoredRow of every homed row.
func (n *newerBackups) importRows(ctx context.Context) error {
	m := n.importer
	err := visitRows(ctx, n.restored, isGlobal, func(found *archive.Row) error {
		n.observeRestoredRow(found)
		return nil
	})
	if err != nil {
		return err
	}
	for _, request := range n.requests {
		err := m.useBackup(request, func(b *archive.Backup) error { return n.importBackup(ctx, b) })
		if err != nil && ctx.Err() == nil {
			m.Logger.Warn("cannot read a newer backup, so the cluster may reuse its keys", "backup", request.Name, "error", err)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(n.counters)) {
		if home := txn.Key(key).GetHome(); !isGlobal(home) {
			if err := m.prepareBatch(ctx, home); err != nil {
				return err
			}
			m.Put(txn.Key(key), n.counters[key])
		}
	}
	return context.Cause(ctx)
}

func (n *newerBackups) importBackup(ctx context.Context, b *archive.Backup) error {
	return visitRows(ctx, b, func(home txn.Home) bool { return home == n.importer.region }, func(found *archive.Row) error {
		if sql.IsCounterRow(found.Key) {
			n.advanceCounter(found)
		}
		return nil
	})
}

func (n *newerBackups) advanceCounter(found *archive.Row) {
	globalKey := append(txn.NewKey(txn.Global, found.Key.GetRelation()), found.Key.PartitionValue()...)
	reset := sql.DecodeReservation(n.counters[string(globalKey)])
	if reset.CountReservedValues(found.Row) > reset.CountReservedValues(n.counters[string(found.Key)]) {
		n.counters[string(found.Key)] = slices.Clone(found.Row)
	}
}

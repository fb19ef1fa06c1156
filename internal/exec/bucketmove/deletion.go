package bucketmove

import (
	"cmp"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
)

// rowDeletion removes rows that no transaction writes meanwhile. Checkpoints then delete them like any other, with their personal values.
type rowDeletion struct {
	remaining shard.RowSelection
	isRunning bool
}

// advanceDeletion starts the next page of *current, or sets that to nil if none is left. If the caller replaces *current,
// a page in progress has no effect.
func (m *Mover) advanceDeletion(home txn.Home, current **rowDeletion) {
	d := *current
	if len(d.remaining.Spans) == 0 {
		*current = nil
		return
	}
	if d.isRunning || m.IsCheckpointUrgent() {
		return
	}
	m.pageBudget--
	var rows []storage.KeyVersion
	var err error
	remaining := d.remaining
	d.isRunning = true
	m.Shards.AddJob(func() { rows, remaining, err = m.Shards.ScanNewestRows(remaining, false, m.PageKeyCount) }, func() {
		m.observeHomeTransfer(&m.homes[home])
		if m.failure = cmp.Or(m.failure, err); err != nil || *current != d {
			return
		}
		for i := range rows {
			rows[i].Version = storage.Version{}
		}
		m.Shards.WriteForeignRows(home, rows)
		m.Counters.DeletedRowCount += uint64(len(rows))
		if d.remaining, d.isRunning = remaining, false; m.pageBudget > 0 && len(remaining.Spans) > 0 {
			m.advanceDeletion(home, current)
		}
	})
}

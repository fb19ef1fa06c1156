package legacy

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
)

// The backups of one LostKey may have different holders. A backup that has a record of an earlier holder gets a further row
// in LostKeyRelation, which says where that holder is:
//
//	(subject's ID, original ID of its table, time of the backup)   (NULL, the fields of a deletion's row, LostKey.BackupTimes in the backup)

// lostHolderHeaderFieldCount is the number of fields of such a row before the times.
const lostHolderHeaderFieldCount = 4

// HasSeveralHolders reports whether a truncation, a deletion or a restore may separate two of k's backups. backups lists all of the cluster's.
func (k LostKey) HasSeveralHolders(ctx *eval.Context, backups []catalog.BackupSummary) (bool, error) {
	selected, truncationTimes := catalog.SelectBackups(backups, k.BackupTimes), map[txn.Time]bool{}
	for _, b := range selected {
		for _, t := range ctx.Catalog.ListCachedTables(b) {
			if t.TableIdentity == k.Table {
				truncationTimes[t.TruncatedAt] = true
			}
		}
		stored, err := table.GetRow(ctx, slices.Clip(k.Key).AppendInt(int64(b.StartedAt)), 0)
		if err != nil {
			return false, err
		} else if stored == nil {
			continue
		}
		maxBackupStart := decodeKeyDeletion(k.Table, nil, stored.DecodeNext(&row.Field{})).findMaxBackupStart(backups)
		var lostTimes []txn.Time
		for number := lostHolderHeaderFieldCount; table.GetField(stored, number).Tag != row.TagNull; number++ {
			lostTimes = append(lostTimes, txn.Time(table.GetField(stored, number).Int))
		}
		if slices.ContainsFunc(selected, func(other catalog.BackupSummary) bool {
			return other.ID != b.ID && (other.StartedAt <= maxBackupStart || slices.Contains(lostTimes, other.StartedAt))
		}) {
			return true, nil
		}
	}
	return len(truncationTimes) > 1, nil
}

package legacy

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
)

// An erasure matches an owned row with the backed-up row of its key, if the backup names no owner of that. They may be different
// rows if a KeyRelease has followed the backup, and precedes the state in which the key had that owner.

// recordOwnerlessDeletion follows recordKeyRelease. It marks the key of old if that has no owner, and no row with that key has left
// one. So the mark precedes the key's detachment in commit order, which the start times of their transactions do not show.
func (w *statementObserver) recordOwnerlessDeletion(t *catalog.Table, old workspace.Write) error {
	ctx := w.ctx
	if ctx.ReleasedKeyBytes == 0 || !hasReusableKeys(ctx, t) {
		return nil
	}
	if owner, ownerColumn := ctx.Catalog.FindOwner(t); owner == nil || !t.Columns[ownerColumn].DecodeValue(old.Row).IsNull() {
		return nil
	}
	if declaredAt, err := findLateDeclaration(ctx, ctx.Catalog, t); declaredAt == 0 || err != nil {
		return err
	}
	p, home := Partition{t.GetIdentity(), string(old.Key.PartitionValue())}, old.Key.GetHome()
	if detachment, err := table.GetRow(ctx, p.buildKey(home, detachedRowElement), kv.ForWrite); detachment != nil || err != nil {
		return err
	}
	var retainedAt txn.Time
	for _, event := range ctx.Catalog.ListRetainedIndexes() {
		retainedAt = max(retainedAt, event.Time)
	}
	return ctx.Store.Put(p.buildKey(home, ownerlessDeletionElement), encodeKeyDeletion(ctx).AppendInt(int64(retainedAt)))
}

// ListReleasesBeforeOwner returns the releases that precede the insertion of p, an owned row of home. If rows with its key have left
// an owner, p is the first of those. retainedAt is the time of the first retained index that lists p, or 0.
func ListReleasesBeforeOwner(ctx *eval.Context, home txn.Home, p Partition, retainedAt txn.Time) ([]KeyRelease, error) {
	detachment, err := table.GetRow(ctx, p.buildKey(home, detachedRowElement), 0)
	if err != nil {
		return nil, err
	}
	rowKey, truncations := append(txn.NewKey(home, p.Table.OriginalID), p.Value...), ListTableReleases(ctx.Catalog, catalog.TableTruncated, p.Table)
	if detachment == nil && retainedAt == 0 {
		// p is live, so every release precedes it.
		deletions, err := ListKeyDeletions(ctx, p.Table, rowKey, 1)
		return append(deletions, truncations...), err
	}
	deletions, err := ListKeyDeletions(ctx, p.Table, rowKey, maxOverlappingDeletionCount)
	if err != nil {
		return nil, err
	}
	releases := slices.DeleteFunc(append(deletions, truncations...), func(release KeyRelease) bool {
		switch {
		case retainedAt != 0 && release.Time >= retainedAt:
			return true
		case detachment == nil:
			return false
		case release.Kind == catalog.TableTruncated:
			return release.Time > txn.Time(table.GetField(detachment, 2).Int)
		}
		return release.Time >= txn.Time(table.GetField(detachment, 1).Int)
	})
	markKey := p.buildKey(home, ownerlessDeletionElement)
	mark, err := table.GetRow(ctx, markKey, 0)
	if mark != nil && (retainedAt == 0 || txn.Time(table.GetField(mark, 3).Int) < retainedAt) {
		releases = append(releases, decodeKeyDeletion(p.Table, markKey, mark))
	}
	return releases, err
}

// SelectBackupsAfterOwner returns those of backups that follow every state in which p, a row of home, had the owner that an erasure
// has found. Each of those names that owner itself if it has any of the owner's values under the key of p.
func SelectBackupsAfterOwner(ctx *eval.Context, backups []catalog.BackupSummary, home txn.Home, p Partition, retention Retention) ([]catalog.BackupSummary, error) {
	// An inherited backup may belong to another history, in which a later time does not imply that p has left its owner.
	backups = slices.DeleteFunc(slices.Clone(backups), func(b catalog.BackupSummary) bool { return b.IsInherited })
	if retention.Last != 0 {
		return slices.DeleteFunc(backups, func(b catalog.BackupSummary) bool {
			return !slices.ContainsFunc(ctx.Catalog.ListCachedTables(b), func(t catalog.BackupTable) bool {
				return t.TableIdentity == p.Table && t.TruncatedAt >= retention.Last
			})
		}), nil
	}
	if detachedAt, err := findDetachment(ctx, ctx.Catalog, home, p, 0); detachedAt == 0 || err != nil {
		return nil, err
	}
	// Without a late declaration, an erasure lists the live row in spite of its detachment.
	if t := ctx.Catalog.FindTableByIdentity(p.Table); t != nil {
		if declaredAt, err := findLateDeclaration(ctx, ctx.Catalog, t); declaredAt == 0 || err != nil {
			return nil, err
		}
	}
	detachment, err := table.GetRow(ctx, p.buildKey(home, detachedRowElement), 0)
	lastWrite := KeyRelease{MaxBackupStart: txn.Time(table.GetField(detachment, 3).Int), lastBackupHash: table.GetField(detachment, 5).Int}
	maxBackupStart := lastWrite.findMaxBackupStart(backups)
	return slices.DeleteFunc(backups, func(b catalog.BackupSummary) bool { return maxBackupStart == 0 || b.StartedAt <= maxBackupStart }), err
}

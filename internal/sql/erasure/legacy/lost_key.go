package legacy

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
)

// LostKeyRelation is for the restore of an older backup. The newer ones may hold subjects that the cluster lacks. A new row with the key of
// such a subject may be that subject again, or another. So the restore lists those keys in LostKeyRelation:
//
//	(subject's ID, original ID of its table)   (1 if a row has reused the key, time of each backup that has it)
//
// An erasure of the former holder negates the times, which then select no backup.
const LostKeyRelation txn.RelationID = 37

// LostKey is a row of LostKeyRelation.
type LostKey struct {
	Key         txn.Key
	IsReused    bool
	BackupTimes []txn.Time
	// Restore selects the backups that the restore could not list. Only FindLostKeys sets it and Table.
	Restore catalog.RestorePoint
	Table   catalog.TableIdentity
}

// BuildLostKey returns LostKey.Key for the subject of rowKey in the table with identity.
func BuildLostKey(identity catalog.TableIdentity, rowKey txn.Key) txn.Key {
	return append(txn.NewKey(rowKey.GetHome(), LostKeyRelation), rowKey.PartitionValue()...).AppendInt(int64(identity.OriginalID))
}

// Encode returns the row of k.
func (k LostKey) Encode() row.Row {
	stored := row.Row{}.AppendInt(0)
	if k.IsReused {
		stored = row.Row{}.AppendInt(1)
	}
	for _, time := range k.BackupTimes {
		stored = stored.AppendInt(int64(time))
	}
	return stored
}

func (k *LostKey) decodeRow(stored row.Row) {
	var field row.Field
	stored = stored.DecodeNext(&field)
	for k.IsReused = field.Int != 0; len(stored) > 0; k.BackupTimes = append(k.BackupTimes, txn.Time(field.Int)) {
		stored = stored.DecodeNext(&field)
	}
}

// IsKeyReusedInBackup reports whether subject, of home, has a lost key that is marked as reused in the backup at backupTime.
func IsKeyReusedInBackup(ctx *eval.Context, home txn.Home, subject Partition, backupTime txn.Time) (bool, error) {
	stored, err := table.GetRow(ctx, BuildLostKey(subject.Table, append(txn.NewKey(home, subject.Table.OriginalID), subject.Value...)), 0)
	var lost LostKey
	lost.decodeRow(stored)
	return lost.IsReused && slices.Contains(lost.BackupTimes, backupTime), err
}

// MarkErased returns k after the erasure of its former holder.
func (k LostKey) MarkErased() LostKey {
	k.BackupTimes = slices.Clone(k.BackupTimes)
	for i, time := range k.BackupTimes {
		k.BackupTimes[i] = min(time, -time)
	}
	return k
}

// FindLostKeys returns the lost keys that the subject of rowKey, a key of t, equals. It omits those that no backup has any more.
func FindLostKeys(ctx *eval.Context, t catalog.TableSummary, rowKey txn.Key) ([]LostKey, error) {
	keys, err := findLostKeys(ctx, t, rowKey, false)
	for i := 0; i < len(keys) && err == nil; i++ {
		// An insertion leaves no mark between MarkKeyLost and the backup's registration or event.
		if !keys[i].IsReused && keys[i].Table == t.TableIdentity {
			keys[i].IsReused, err = hasKeyHolder(ctx, t, KeyPossiblyRestored, rowKey)
		}
	}
	return keys, err
}

// preserveKeyReuse precedes the removal of the row at key, which may be the only evidence that a lost key is reused.
func preserveKeyReuse(ctx *eval.Context, t *catalog.Table, key txn.Key) error {
	if !ctx.Catalog.HasKeyLosses() {
		return nil
	}
	keys, err := FindLostKeys(ctx, t.GetSummary(), key)
	for i := 0; i < len(keys) && err == nil; i++ {
		err = ctx.Store.Put(keys[i].Key, keys[i].Encode())
	}
	return err
}

// findLostKeys also returns the keys whose former holder is erased, if includesErased is set.
func findLostKeys(ctx *eval.Context, t catalog.TableSummary, rowKey txn.Key, includesErased bool) (keys []LostKey, err error) {
	events := ctx.Catalog.ListKeyLosses(t)
	for _, event := range events {
		backups, err := catalog.ListBackups(ctx.Store)
		if err != nil {
			return nil, err
		} else if catalog.SelectBackups(backups, event.BackupTimes) == nil {
			continue
		}
		lost := LostKey{Key: BuildLostKey(event.Table.TableIdentity, rowKey), Table: event.Table.TableIdentity}
		stored, err := ctx.Store.Get(lost.Key, kv.ForWrite)
		if err != nil {
			return nil, err
		} else if stored == nil {
			continue
		}
		if lost.decodeRow(stored); includesErased || catalog.SelectBackups(backups, lost.BackupTimes) != nil {
			lost.Restore = catalog.RestorePoint{RestoredAt: event.Time, BackupTime: findLastListedBackup(events, event)}
			keys = append(keys, lost)
		}
	}
	return keys, nil
}

// findLastListedBackup returns the time of the newest backup of event, or of the last of the descendants that directly follow it among
// events. A take-over adds one event for each backup, and a lost key lists each descendant that has another holder than the restored one.
func findLastListedBackup(events []catalog.HistoryEvent, event catalog.HistoryEvent) txn.Time {
	backupTime := slices.Max(event.BackupTimes)
	later := slices.DeleteFunc(slices.Clone(events), func(other catalog.HistoryEvent) bool { return slices.Max(other.BackupTimes) <= backupTime })
	slices.SortStableFunc(later, func(a, b catalog.HistoryEvent) int {
		return cmp.Compare(slices.Min(a.BackupTimes), slices.Min(b.BackupTimes))
	})
	for _, other := range later {
		if !other.IsDescendant || other.Time != event.Time {
			break
		}
		backupTime = other.BackupTimes[0]
	}
	return backupTime
}

// markKeyReused precedes the insertion of a row at key.
func markKeyReused(ctx *eval.Context, t *catalog.Table, key txn.Key) error {
	if !ctx.Catalog.HasKeyLosses() {
		return nil
	}
	// An erasure in t also reaches its predecessors.
	for _, reached := range ctx.Catalog.AppendPredecessors([]catalog.TableSummary{t.GetSummary()}) {
		keys, err := findLostKeys(ctx, reached, key, true)
		for i := 0; i < len(keys) && err == nil; i++ {
			keys[i].IsReused = true
			err = ctx.PutSystemRow(keys[i].Key, keys[i].Encode())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// KeyOrigin says how a subject of a backup that a take-over adopts relates to the restored backup.
type KeyOrigin int

const (
	// KeyPossiblyRestored means that a row of the cluster with its key counts as the same subject.
	KeyPossiblyRestored KeyOrigin = iota
	// KeyNotRestored means that the restored backup lacks its key.
	KeyNotRestored
	// KeyReplaced means that the restored backup has an earlier holder of its key.
	KeyReplaced
	// KeyRestored means that it is the subject that the restored backup has under its key.
	KeyRestored
)

// MarkKeyLost records that the backup at backupTime has the subject of rowKey in t, unless the cluster has it.
func MarkKeyLost(ctx *eval.Context, t catalog.TableSummary, backupTime txn.Time, origin KeyOrigin, rowKey txn.Key) error {
	key := BuildLostKey(t.TableIdentity, rowKey)
	stored, err := ctx.Store.Get(key, kv.ForWrite)
	if err != nil {
		return err
	}
	if stored == nil || origin == KeyReplaced {
		hasHolder, err := hasKeyHolder(ctx, t, origin, rowKey)
		if hasHolder && (origin == KeyPossiblyRestored || origin == KeyRestored) || err != nil {
			return err
		}
		stored = append(LostKey{IsReused: hasHolder || origin == KeyReplaced}.Encode(), stored.DecodeNext(&row.Field{})...)
	}
	if origin == KeyRestored {
		// stored may list other backups, which have another holder of the key.
		if isRecorded, err := isRestoredHolderRecorded(ctx, t, rowKey); isRecorded || err != nil {
			return err
		}
	}
	return ctx.Store.Put(key, slices.Clip(stored).AppendInt(int64(backupTime)))
}

// isRestoredHolderRecorded reports whether t has the key of rowKey, or has a record of its release since the last restore.
// An erasure then tells the restored holder from a later one by the key's history.
func isRestoredHolderRecorded(ctx *eval.Context, t catalog.TableSummary, rowKey txn.Key) (bool, error) {
	history, err := ReadKeyHistory(ctx, t.TableIdentity, rowKey)
	if history.LaterReleases == nil || err != nil {
		return history.HasHolder, err
	}
	restores := ctx.Catalog.ListRestorePoints()
	return restores != nil && slices.ContainsFunc(history.LaterReleases, func(release KeyRelease) bool { return release.Time >= restores[len(restores)-1].RestoredAt }), nil
}

// hasKeyHolder reports whether t has the key of rowKey. For KeyNotRestored, a deleted row counts too, as does another table with the name of t.
func hasKeyHolder(ctx *eval.Context, t catalog.TableSummary, origin KeyOrigin, rowKey txn.Key) (bool, error) {
	live := ctx.Catalog.FindTableByIdentity(t.TableIdentity)
	if live == nil && origin == KeyNotRestored {
		live = ctx.Catalog.FindTable("", t.Name)
	}
	if live == nil {
		return false, nil
	} else if origin == KeyNotRestored {
		history, err := ReadKeyHistory(ctx, live.GetIdentity(), rowKey)
		return history.HasHolder, err
	}
	stored, err := table.GetRow(ctx, append(txn.NewKey(rowKey.GetHome(), live.ID), rowKey.PartitionValue()...), 0)
	return stored != nil, err
}

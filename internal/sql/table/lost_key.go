package table

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// After the restore of an older backup, the newer ones may hold subjects that the cluster lacks. A new row with the key of
// such a subject may be that subject again, or another. So the restore lists those keys in lostKeyRelation:
//
//	(subject's ID, original ID of its table)   (1 if a row has reused the key, time of each backup that has it)
//
// An erasure of the former holder removes only the times.
const lostKeyRelation txn.RelationID = 37

// LostKey is a row of lostKeyRelation.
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
	return append(txn.NewKey(rowKey.GetHome(), lostKeyRelation), rowKey.PartitionValue()...).AppendInt(int64(identity.OriginalID))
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

// IsReusedKey reports whether stored, the row at key, is a LostKey with IsReused.
func IsReusedKey(key txn.Key, stored row.Row) bool {
	return key.GetRelation() == lostKeyRelation && getField(stored, 0).Int != 0
}

// FindLostKeys returns the lost keys that the subject of rowKey, a key of t, equals. It omits those that no backup has any more.
func FindLostKeys(ctx *eval.Context, t catalog.TableSummary, rowKey txn.Key) ([]LostKey, error) {
	return findLostKeys(ctx, t, rowKey, false)
}

// findLostKeys also returns the keys whose former holder is erased, if includesErased is set.
func findLostKeys(ctx *eval.Context, t catalog.TableSummary, rowKey txn.Key, includesErased bool) (keys []LostKey, err error) {
	for _, event := range ctx.Catalog.ListKeyLosses(t) {
		backups, err := catalog.ListBackups(ctx.Store)
		if err != nil {
			return nil, err
		} else if catalog.SelectBackups(backups, event.BackupTimes) == nil {
			continue
		}
		lost := LostKey{Key: BuildLostKey(event.Table.TableIdentity, rowKey), Table: event.Table.TableIdentity}
		lost.Restore = catalog.RestorePoint{RestoredAt: event.Time, BackupTime: slices.Max(event.BackupTimes)}
		stored, err := ctx.Store.Get(lost.Key, kv.ForWrite)
		if err != nil {
			return nil, err
		} else if stored == nil {
			continue
		}
		var field row.Field
		stored = stored.DecodeNext(&field)
		for lost.IsReused = field.Int != 0; len(stored) > 0; lost.BackupTimes = append(lost.BackupTimes, txn.Time(field.Int)) {
			stored = stored.DecodeNext(&field)
		}
		if includesErased || catalog.SelectBackups(backups, lost.BackupTimes) != nil {
			keys = append(keys, lost)
		}
	}
	return keys, nil
}

// markKeyReused precedes the insertion of a row at key.
func (t *Table) markKeyReused(ctx *eval.Context, key txn.Key) error {
	if !ctx.Catalog.HasKeyLosses() {
		return nil
	}
	// An erasure in t also reaches its predecessors.
	for _, reached := range ctx.Catalog.AppendPredecessors([]catalog.TableSummary{t.Definition.GetSummary()}) {
		keys, err := findLostKeys(ctx, reached, key, true)
		for i := 0; i < len(keys) && err == nil; i++ {
			keys[i].IsReused = true
			err = putRow(ctx, keys[i].Key, keys[i].Encode())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// MarkKeyLost records that the backup at backupTime has the subject of rowKey in the table with identity, unless the cluster has it.
func MarkKeyLost(ctx *eval.Context, identity catalog.TableIdentity, backupTime txn.Time, rowKey txn.Key) error {
	key := BuildLostKey(identity, rowKey)
	stored, err := ctx.Store.Get(key, kv.ForWrite)
	if err != nil {
		return err
	}
	if stored == nil {
		if t := ctx.Catalog.FindTableByIdentity(identity); t != nil {
			if live, err := getRow(ctx, append(txn.NewKey(rowKey.GetHome(), t.ID), rowKey.PartitionValue()...), 0); live != nil || err != nil {
				return err
			}
		}
		stored = LostKey{}.Encode()
	}
	return ctx.Store.Put(key, slices.Clip(stored).AppendInt(int64(backupTime)))
}

package sql

import (
	"encoding/json"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A take-over lists the lost keys of the backups that followed the restore with these calls. See table.LostKey.

// adoptedTable is a table of an adopted backup, with catalog.HistoryEvent.IsDescendant.
type adoptedTable struct {
	catalog.TableSummary
	IsDescendant bool `json:",omitempty"`
}

func encodeKeyLoss(t adoptedTable, backupTime txn.Time) []value.Value {
	encoded, _ := json.Marshal(t) // it has only numbers and strings
	return []value.Value{value.NewBytea(encoded), value.NewInt(int64(backupTime))}
}

// NewKeyLoss returns the call that makes the cluster look up the lost keys of t, a table of the backup at backupTime.
func NewKeyLoss(t catalog.TableSummary, backupTime txn.Time, isDescendant bool) InternalCall {
	return InternalCall{"CALL domicile.add_key_loss($1, $2)", encodeKeyLoss(adoptedTable{t, isDescendant}, backupTime)}
}

func addKeyLoss(c *eval.Context, arguments []value.Value) (value.Value, error) {
	var t adoptedTable
	if err := json.Unmarshal(arguments[0].GetBytes(), &t); err != nil {
		return value.Null, err
	}
	return value.Null, c.Catalog.AddKeyLoss(c.Store, t.TableSummary, txn.Time(arguments[1].GetInt()), t.IsDescendant)
}

// NewLostKeyMarking returns the call of table.MarkKeyLost for each of rowKeys, which have one home.
func NewLostKeyMarking(t catalog.TableSummary, backupTime txn.Time, origin table.KeyOrigin, rowKeys []txn.Key) InternalCall {
	return InternalCall{"CALL domicile.mark_lost_keys($1, $2, $3, $4)", append(encodeKeyLoss(adoptedTable{TableSummary: t}, backupTime), encodeKeyList(rowKeys), value.NewInt(int64(origin)))}
}

func markLostKeys(c *eval.Context, arguments []value.Value) (value.Value, error) {
	var t catalog.TableSummary
	r := codec.NewReader(arguments[2].GetBytes())
	rowKeys, err := codec.GetList(&r, txn.DecodeKey), json.Unmarshal(arguments[0].GetBytes(), &t)
	for i := 0; i < len(rowKeys) && err == nil; i++ {
		err = table.MarkKeyLost(c, t, txn.Time(arguments[1].GetInt()), table.KeyOrigin(arguments[3].GetInt()), rowKeys[i])
	}
	return value.Null, err
}

// NewLostHolderRecording returns the call that makes writes, which are results of table.EncodeLostHolder in one home. Those
// rows never change, so the call is idempotent. The empty ID requires that no restore is in progress.
func NewLostHolderRecording(writes []workspace.Write) InternalCall { return NewRowRestore("", writes) }

// NewUndecidedErasureMarking returns the call that leaves undecided on an adopted backup those of the pending erasures at keys whose
// subject's key is reused there. It must follow the calls of NewLostKeyMarking for that backup, and precede its registration.
// The ledgers of the cluster's own backups must have those erasures, because a rewritten row has a later position.
func NewUndecidedErasureMarking(backupID string, backupTime txn.Time, keys []txn.Key) InternalCall {
	return InternalCall{"CALL domicile.mark_undecided_erasures($1, $2, $3)", []value.Value{value.NewText(backupID), value.NewInt(int64(backupTime)), encodeKeyList(keys)}}
}

func markUndecidedErasures(c *eval.Context, arguments []value.Value) (value.Value, error) {
	backupID, backupTime, r := arguments[0].GetText(), txn.Time(arguments[1].GetInt()), codec.NewReader(arguments[2].GetBytes())
	backups, err := catalog.ListBackups(c.Store)
	if err != nil {
		return value.Null, err
	}
	sparedIDs := []string{backupID}
	for _, backup := range backups {
		if !backup.IsInherited {
			sparedIDs = append(sparedIDs, backup.ID)
		}
	}
	for _, key := range codec.GetList(&r, txn.DecodeKey) {
		stored, err := c.Store.Get(key, kv.ForWrite)
		if err != nil {
			return value.Null, err
		} else if stored == nil {
			continue
		}
		erasure := DecodeErasure(stored)
		reach := erasure.DecodeReach()
		if reach.isBeforeVersion3 || reach.holder != "" && reach.holder != currentHolder || slices.Contains(reach.sparedBackupIDs, backupID) {
			continue
		}
		isReused := false
		for i := 0; i < len(reach.roots) && !isReused && err == nil; i++ {
			isReused, err = table.IsKeyReusedInBackup(c, key.GetHome(), reach.roots[i], backupTime)
		}
		if isReused {
			reach.sparedBackupIDs, reach.undecidedBackupIDs = mergeLists(reach.sparedBackupIDs, slices.Clone(sparedIDs)), append(reach.undecidedBackupIDs, backupID)
			erasure.reach = reach.encode()
			err = erasure.putRow(c, key.GetHome(), pendingErasureRelation)
		}
		if err != nil {
			return value.Null, err
		}
	}
	return value.Null, nil
}

// NewDivergence returns the call of catalog.Catalog.AddDivergence.
func NewDivergence(backupTime txn.Time) InternalCall {
	return InternalCall{"CALL domicile.add_divergence($1)", []value.Value{value.NewInt(int64(backupTime))}}
}

func addDivergence(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return value.Null, c.Catalog.AddDivergence(c.Store, txn.Time(arguments[0].GetInt()), c.Now)
}

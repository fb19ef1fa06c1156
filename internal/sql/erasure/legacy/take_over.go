package legacy

import (
	"encoding/json"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A take-over lists the lost keys of the backups that followed the restore with these calls. See LostKey.

// AdoptedTable is a table of an adopted backup, with catalog.HistoryEvent.IsDescendant.
type AdoptedTable struct {
	catalog.TableSummary
	IsDescendant bool `json:",omitempty"`
}

// AddKeyLoss implements domicile.add_key_loss.
func AddKeyLoss(c *eval.Context, arguments []value.Value) (value.Value, error) {
	var t AdoptedTable
	if err := json.Unmarshal(arguments[0].GetBytes(), &t); err != nil {
		return value.Null, err
	}
	return value.Null, c.Catalog.AddKeyLoss(c.Store, t.TableSummary, txn.Time(arguments[1].GetInt()), t.IsDescendant)
}

// MarkLostKeys implements domicile.mark_lost_keys.
func MarkLostKeys(c *eval.Context, arguments []value.Value) (value.Value, error) {
	var t catalog.TableSummary
	r := codec.NewReader(arguments[2].GetBytes())
	rowKeys, err := codec.GetList(&r, txn.DecodeKey), json.Unmarshal(arguments[0].GetBytes(), &t)
	for i := 0; i < len(rowKeys) && err == nil; i++ {
		err = MarkKeyLost(c, t, txn.Time(arguments[1].GetInt()), KeyOrigin(arguments[3].GetInt()), rowKeys[i])
	}
	return value.Null, err
}

// MarkUndecidedErasures implements domicile.mark_undecided_erasures.
func MarkUndecidedErasures(c *eval.Context, arguments []value.Value) (value.Value, error) {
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
		pending := DecodeErasure(stored)
		reach := pending.DecodeReach()
		if reach.isBeforeVersion3 || reach.holder != "" && reach.holder != currentHolder || slices.Contains(reach.sparedBackupIDs, backupID) {
			continue
		}
		isReused := false
		for i := 0; i < len(reach.roots) && !isReused && err == nil; i++ {
			isReused, err = IsKeyReusedInBackup(c, key.GetHome(), reach.roots[i], backupTime)
		}
		if isReused {
			reach.sparedBackupIDs, reach.undecidedBackupIDs = mergeLists(reach.sparedBackupIDs, slices.Clone(sparedIDs)), append(reach.undecidedBackupIDs, backupID)
			pending.reach = reach.encode()
			err = pending.putRow(c, key.GetHome(), erasure.PendingRelation)
		}
		if err != nil {
			return value.Null, err
		}
	}
	return value.Null, nil
}

// AddDivergence implements domicile.add_divergence.
func AddDivergence(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return value.Null, c.Catalog.AddDivergence(c.Store, txn.Time(arguments[0].GetInt()), c.Now)
}

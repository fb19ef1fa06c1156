package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// keyHolder says which subject an erasure of a reused table.LostKey means. It is "" for domicile.erase.
type keyHolder string

const (
	currentHolder keyHolder = "current"
	formerHolder  keyHolder = "former"
	bothHolders   keyHolder = "both"
)

var eraseReusedKeyDefinition = defineSystemRoutine("erase_reused_key", value.Void, append(slices.Clip(eraseDefinition.Parameters), defineInput("holder", value.Text))...)

// eraseReusedKey implements domicile.erase_reused_key.
func eraseReusedKey(c *eval.Context, arguments []value.Value) (value.Value, error) {
	holder := keyHolder(arguments[3].GetText())
	if holder != currentHolder && holder != formerHolder && holder != bothHolders {
		return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, "holder must be '%s', '%s' or '%s'", currentHolder, formerHolder, bothHolders)
	}
	return value.Null, eraseKeyHolder(c, arguments, holder)
}

// mergeEarlierCall returns bothHolders and the owned rows of the pending row of e, if that has another holder.
func (e Erasure) mergeEarlierCall(c *eval.Context, home txn.Home, holder keyHolder) (keyHolder, []table.Partition, error) {
	if holder == "" {
		return holder, nil, nil
	}
	earlier, err := c.Store.Get(e.buildKey(home, pendingErasureRelation), kv.ForWrite)
	if earlier == nil || err != nil || DecodeErasure(earlier).DecodeReach().holder == holder {
		return holder, nil, err
	}
	return bothHolders, DecodeErasure(earlier).DecodeReach().OwnedRows, nil
}

// resolveLostKeys adds to e the backups that have a lost subject with its ID in one of tables. If holder is "" and the
// cluster has reused that key, it fails, or leaves them undecided in a deferred call.
// A key ceases to be lost once its former holder is erased.
func (e *ErasureReach) resolveLostKeys(c *eval.Context, tables []catalog.TableSummary, home txn.Home, holder keyHolder) error {
	if !c.Catalog.HasKeyLosses() {
		return nil
	}
	tables = c.Catalog.AppendPredecessors(slices.Clip(tables), nil)
	erasedCount := len(tables)
	if t := c.Catalog.FindTableByIdentity(tables[0].TableIdentity); t != nil && t.Subject != t.ID {
		tables = append(tables, c.Catalog.GetTable(t.Subject).GetSummary())
	}
	var erasedKeys []txn.Key
	isUndecided := false
	for index, t := range tables {
		keys, err := table.FindLostKeys(c, t, e.id.AppendKey(txn.NewKey(home, t.OriginalID)))
		for i := 0; i < len(keys) && err == nil; i++ {
			e.keyLosses = append(e.keyLosses, keys[i].Restore)
			if e.formerBackupTimes = append(e.formerBackupTimes, keys[i].BackupTimes...); keys[i].IsReused && holder == "" {
				if isUndecided = true; !c.IsDeferredCall {
					err = newReusedKeyError(c, t, e.formerBackupTimes)
				}
			} else if index < erasedCount {
				erasedKeys = append(erasedKeys, keys[i].Key)
			}
		}
		if err != nil {
			return err
		}
	}
	if isUndecided {
		backups, err := catalog.ListBackups(c.Store)
		e.holder, e.undecidedBackups = currentHolder, append(e.undecidedBackups, catalog.SelectBackupNames(backups, e.formerBackupTimes)...)
		return err
	}
	for i := 0; i < len(erasedKeys) && holder != currentHolder; i++ {
		if err := putSystemRow(c, erasedKeys[i], nil); err != nil {
			return err
		}
	}
	return nil
}

func newReusedKeyError(c *eval.Context, t catalog.TableSummary, backupTimes []txn.Time) error {
	backups, err := catalog.ListBackups(c.Store)
	if err != nil {
		return err
	}
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `subject_id may name two data subjects of table "%s"`, t.Name).
		WithDetail("The backups %q have a subject with this key, which a restore lost. The key has been inserted again.", catalog.SelectBackupNames(backups, backupTimes)).
		WithHint("Call domicile.erase_reused_key with the same arguments and '%s', '%s' or '%s'.", currentHolder, formerHolder, bothHolders)
}

package legacy

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// keyHolder says which subject an ambiguous erasure means. It is "" for domicile.erase.
type keyHolder string

const (
	currentHolder keyHolder = "current"
	formerHolder  keyHolder = "former"
	bothHolders   keyHolder = "both"
	// listedHolder precedes the names of the backups that have the subject, separated by commas.
	listedHolder keyHolder = "backups:"
)

// EraseReusedKey implements domicile.erase_reused_key.
func EraseReusedKey(c *eval.Context, arguments []value.Value) (value.Value, error) {
	holder := keyHolder(arguments[3].GetText())
	if names, isList := strings.CutPrefix(string(holder), string(listedHolder)); isList {
		backupIDs, err := erasure.ResolveBackupIDs(c, names)
		if err != nil {
			return value.Null, err
		}
		return value.Null, eraseKeyHolder(c, arguments, listedHolder, backupIDs)
	} else if holder != currentHolder && holder != formerHolder && holder != bothHolders {
		return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, "holder must be '%s', '%s', '%s' or '%sNAME,...'", currentHolder, formerHolder, bothHolders, listedHolder)
	}
	return value.Null, eraseKeyHolder(c, arguments, holder, nil)
}

// mergeEarlierCall adds to e the reach of the pending row at key, which a call in this transaction has written and e replaces.
// isAnswer means that e is that of domicile.erase_reused_key.
func (e *ErasureReach) mergeEarlierCall(c *eval.Context, key txn.Key, isAnswer bool) error {
	stored, err := c.Store.Get(key, kv.ForWrite)
	if stored == nil || err != nil {
		return err
	}
	earlier := DecodeErasure(stored).DecodeReach()
	if e.holder == listedHolder {
		*e, earlier = earlier, *e
	}
	if e.listedBackupIDs = mergeLists(e.listedBackupIDs, earlier.listedBackupIDs); earlier.holder != listedHolder {
		if !isAnswer {
			return nil
		} else if earlier.holder != e.holder {
			e.holder = bothHolders
		}
	}
	e.roots, e.OwnedRows = mergeLists(e.roots, earlier.roots), mergeLists(e.OwnedRows, earlier.OwnedRows)
	e.MovedRows = mergeLists(e.MovedRows, earlier.MovedRows)
	e.links = append(e.links, slices.DeleteFunc(earlier.links, func(link reachedLink) bool {
		return slices.ContainsFunc(e.links, func(other reachedLink) bool { return other.DroppedLink == link.DroppedLink })
	})...)
	return nil
}

// mergeLists appends the elements of added that list lacks.
func mergeLists[T comparable](list, added []T) []T {
	isListed := map[T]bool{}
	for _, element := range list {
		isListed[element] = true
	}
	return append(list, slices.DeleteFunc(added, func(element T) bool { return isListed[element] })...)
}

// resolveLostKeys adds to e the backups that have a lost subject with its ID in one of tables, and reports whether the
// cluster may have reused that key. A key ceases to be lost once its former holder is erased. lostKeys has the state before that.
func (e *ErasureReach) resolveLostKeys(c *eval.Context, tables erasedTables, home txn.Home) (lostKeys []LostKey, isReused bool, err error) {
	if !c.Catalog.HasKeyLosses() {
		return nil, false, nil
	}
	searched := slices.Clone(tables.certain)
	if e.holder == "" || e.holder == bothHolders {
		searched = append(searched, tables.ambiguous...)
	}
	erasedCount := len(searched)
	if t := c.Catalog.FindTableByIdentity(searched[0].TableIdentity); t != nil && t.Subject != t.ID {
		searched = append(searched, c.Catalog.GetTable(t.Subject).GetSummary())
	}
	var erasedKeys []LostKey
	for index, t := range searched {
		keys, err := FindLostKeys(c, t, e.id.AppendKey(txn.NewKey(home, t.OriginalID)))
		if err != nil {
			return nil, false, err
		}
		for _, key := range keys {
			// A key that matches by the name alone may be that of an ambiguous table.
			isSpared := e.holder != bothHolders && catalog.ContainsSummary(tables.ambiguous, key.Table)
			if isSpared && e.holder == formerHolder {
				continue
			}
			lostKeys = append(lostKeys, key)
			e.keyLosses, e.formerBackupTimes = append(e.keyLosses, key.Restore), append(e.formerBackupTimes, key.BackupTimes...)
			if isReused = isReused || key.IsReused; index < erasedCount && !isSpared {
				erasedKeys = append(erasedKeys, key)
			}
		}
		if _, exists := e.findSubject(t); exists && keys != nil && catalog.ContainsSummary(tables.ambiguous, t.TableIdentity) {
			// An insertion into the successor of t leaves no mark.
			isReused = true
		}
	}
	if !isReused && e.holder == currentHolder {
		// The key has only one holder, so the answer concerns only the tables.
		e.keyLosses, e.formerBackupTimes = nil, nil
	}
	erasesFormerHolder := !isReused && e.holder != listedHolder || e.holder == formerHolder || e.holder == bothHolders
	for i := 0; i < len(erasedKeys) && erasesFormerHolder && err == nil; i++ {
		var stored row.Row
		if e.holder != bothHolders || !erasedKeys[i].IsReused {
			// A restore of the former holder's backup needs the mark of reuse in this cluster's backups.
			stored = erasedKeys[i].MarkErased().Encode()
		}
		err = c.PutSystemRow(erasedKeys[i].Key, stored)
	}
	return lostKeys, isReused, err
}

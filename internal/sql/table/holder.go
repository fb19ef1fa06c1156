package table

import (
	"bytes"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// recordHolder precedes the replacement of old by next, in a table for which catalog.Catalog.RecordsHolders is true. A new key gets
// a new holder, unless this transaction has deleted it. The holder row does not count toward the transaction's limits.
func (t *Table) recordHolder(ctx *eval.Context, old, next Stored) error {
	if bytes.Equal(old.Key, next.Key) {
		return nil
	}
	if old.Exists() {
		ctx.DeletedSubjects.Add(old.Key)
	}
	if !next.Exists() || next.Key.GetHome() == ctx.GetWorld() || ctx.DeletedSubjects.Contains(next.Key) {
		return nil
	}
	source := catalog.HolderSource{Table: t.Definition.GetIdentity(), Generation: t.Definition.HolderGeneration}
	return ctx.Store.Put(source.BuildKey(next.Key.GetHome(), next.Key.PartitionValue()), catalog.EncodeHolderRow(holder.Insertion{Time: ctx.Now, Nonce: ctx.Nonce}))
}

// changesSubjectKey reports whether next is old, a row with an owner link, under another key. Other subjects with values keep their keys.
func (t *Table) changesSubjectKey(old, next Stored) bool {
	return t.ownerColumns != nil && old.Exists() && next.Exists() && !bytes.Equal(old.Key, next.Key)
}

// maxBackupStartDelay exceeds the time from the registration of a backup to its position.
const maxBackupStartDelay = 10 * time.Minute

// moveHolder gives nextKey a holder of its own, whose erasure also reaches what backups have of it under oldKey and earlier keys.
func (t *Table) moveHolder(ctx *eval.Context, oldKey, nextKey txn.Key) error {
	if nextKey.GetHome() == ctx.GetWorld() || t.Definition.Kind == catalog.Global {
		return nil
	}
	backups, err := catalog.ListBackups(ctx.Store)
	if err != nil {
		return err
	}
	source := catalog.HolderSource{Table: t.Definition.GetIdentity(), Generation: t.Definition.HolderGeneration}
	var earlierIDs []holder.ID
	if len(backups) > 0 {
		stored, err := ctx.Store.Get(source.BuildKey(oldKey.GetHome(), oldKey.PartitionValue()), 0)
		if err != nil {
			return err
		}
		lastBackupTime := catalog.FindMaxBackupStart(backups, 0).Add(maxBackupStartDelay)
		earlierIDs = slices.DeleteFunc(append(catalog.DecodeEarlierIDs(stored), source.DecodeHolder(oldKey.PartitionValue(), stored)), func(id holder.ID) bool {
			return id.Insertion.Time > lastBackupTime || !t.recordsHolders && id.Key == string(nextKey.PartitionValue())
		})
	}
	var insertion holder.Insertion
	if t.recordsHolders {
		insertion = holder.Insertion{Time: ctx.Now, Nonce: ctx.Nonce}
	} else if len(earlierIDs) == 0 {
		return nil
	}
	return ctx.Store.Put(source.BuildKey(nextKey.GetHome(), nextKey.PartitionValue()), catalog.AppendEarlierIDs(catalog.EncodeHolderRow(insertion), earlierIDs))
}

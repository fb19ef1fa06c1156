package table

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/kv"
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
	source := catalog.HolderSource{Table: t.Definition.GetIdentity(), Generation: t.Definition.HolderGeneration}
	if old.Exists() {
		ctx.DeletedSubjects.Add(old.Key)
		if err := recordDeletion(ctx, source, old.Key); err != nil {
			return err
		}
	}
	if !next.Exists() || next.Key.GetHome() == ctx.GetWorld() || ctx.DeletedSubjects.Contains(next.Key) {
		return nil
	}
	key, insertion := source.BuildKey(next.Key.GetHome(), next.Key.PartitionValue()), holder.Insertion{Time: ctx.Now, Nonce: ctx.Nonce}
	if ctx.ClusterVersion < 5 {
		return ctx.Store.Put(key, catalog.EncodeHolderRow(insertion))
	}
	backups, err := catalog.ListBackups(ctx.Store)
	if err != nil {
		return err
	}
	insertion.Time = catalog.FindMaxBackupStart(backups, insertion.Time)
	earlier, err := listEarlierHolders(ctx, key, catalog.FindMinChangeTime(backups))
	if err != nil {
		return err
	}
	return ctx.Store.Put(key, catalog.EncodeHolderRow(insertion, slices.DeleteFunc(earlier, func(other holder.Insertion) bool { return other == insertion })...))
}

// recordDeletion writes the row of catalog.HolderSource.BuildDeletionKey if the subject at key is older than the generation of source.
// Nothing else lists that holder for a continuous backup that precedes the generation.
func recordDeletion(ctx *eval.Context, source catalog.HolderSource, key txn.Key) error {
	if source.Generation == 0 || ctx.ClusterVersion < 5 || key.GetHome() == ctx.GetWorld() {
		return nil
	}
	backups, err := catalog.ListBackups(ctx.Store)
	if err != nil || catalog.FindMinChangeTime(backups) == txn.NoDeadline {
		return err
	}
	// A wrong guess of absence only declares a write that the replay omits.
	if stored, err := ctx.Store.Get(source.BuildKey(key.GetHome(), key.PartitionValue()), kv.ExpectAbsent); stored != nil || err != nil {
		return err
	}
	deletion := holder.Insertion{Time: catalog.FindMaxBackupStart(backups, ctx.Now)}
	return ctx.Store.Put(source.BuildDeletionKey(key.GetHome(), key.PartitionValue()), catalog.EncodeHolderRow(deletion))
}

// listEarlierHolders returns the holders in the row at key that only the changes of a continuous backup may have. Nothing else lists those.
func listEarlierHolders(ctx *eval.Context, key txn.Key, minChangeTime txn.Time) ([]holder.Insertion, error) {
	if minChangeTime == txn.NoDeadline {
		return nil, nil
	}
	// A wrong guess of absence changes no result and no footprint, and excludes a write set.
	stored, err := ctx.Store.Get(key, kv.ForWrite|kv.ExpectAbsent)
	return catalog.ListInsertions(stored, minChangeTime), err
}

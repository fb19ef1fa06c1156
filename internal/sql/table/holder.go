package table

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/base/holder"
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

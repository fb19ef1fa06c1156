package erasure

import (
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// MarkPurged moves the pending rows at keys to the purged relation.
func MarkPurged(c *eval.Context, keys []txn.Key) error {
	return moveRows(c, keys, PurgedRelation, func(e *Row) {
		if e.PurgedAt = c.Now; !e.AwaitsTakeOver() {
			e.Requests = nil
		}
	})
}

// ReopenRows makes the rows at keys, in either relation, pending at a new position. A take-over calls it for those that await it.
func ReopenRows(c *eval.Context, keys []txn.Key) error {
	return moveRows(c, keys, PendingRelation, func(e *Row) { e.PurgedAt, e.isReopened = 0, true })
}

// moveRows skips the rows that another gateway has moved already.
func moveRows(c *eval.Context, keys []txn.Key, relation txn.RelationID, edit func(*Row)) error {
	for _, key := range keys {
		stored, err := c.Store.Get(key, kv.ForWrite)
		if err != nil {
			return err
		} else if stored == nil {
			continue
		}
		e := DecodeRow(stored)
		edit(&e)
		if err := c.PutSystemRow(e.BuildKey(key.GetHome(), relation), e.Encode()); err != nil {
			return err
		}
		if err := c.PutSystemRow(key, nil); err != nil {
			return err
		}
	}
	return nil
}

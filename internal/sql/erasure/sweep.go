package erasure

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// SweepHolderRow deletes the row of catalog.HolderRelation at key, if it is still expected and its table lacks the key.
func SweepHolderRow(c *eval.Context, key txn.Key, expected row.Row) error {
	stored, err := c.Store.Get(key, kv.ForWrite)
	// The rows of a restore or a staged change precede their catalog.
	if err != nil || !bytes.Equal(stored, expected) || c.Catalog.CheckUnstaged() != nil {
		return err
	}
	if heldKey := c.Catalog.FindHeldKey(key); heldKey != nil {
		if subject, err := c.Store.Get(heldKey, 0); subject != nil || err != nil {
			return err
		}
	}
	return c.PutSystemRow(key, nil)
}

package eval

import (
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// PutSystemRow is Store.Put, charged to the budget.
func (c *Context) PutSystemRow(key txn.Key, stored row.Row) error {
	if err := c.ChargeWrite(len(key) + len(stored)); err != nil {
		return err
	}
	return c.Store.Put(key, stored)
}

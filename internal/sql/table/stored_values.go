package table

import (
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// DecodeStored returns the typed row of stored, whose home has homeName, outside any transaction.
func (t *Table) DecodeStored(homeName string, stored Stored) []value.Value {
	values := t.decodeAll(&eval.Context{}, stored)
	if t.homeColumn >= 0 {
		values[t.homeColumn] = value.NewText(homeName)
	}
	return values
}

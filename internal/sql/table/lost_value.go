package table

import (
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// NewLostValueError returns the XX001 for a reference of stored, a row of a table or a personal index of c, whose value no
// replica has. homeName is the home of stored.
func NewLostValueError(c *catalog.Catalog, homeName string, stored Stored, reference txn.Reference) error {
	if _, index := c.GetIndex(stored.Key.GetRelation()); index != nil {
		return sqlerr.New(sqlerr.DataCorrupted, `personal index "%s" has lost a value in home "%s"`, index.Name, homeName).
			WithHint("Drop the index or its constraint, and create it again.")
	}
	definition := c.GetTable(stored.Key.GetRelation())
	if definition == nil {
		return sqlerr.New(sqlerr.DataCorrupted, `a row of relation %d has lost a personal value in home "%s"`, stored.Key.GetRelation(), homeName)
	}
	t, ctx := newTable(definition), &eval.Context{}
	values := t.decodeAll(ctx, stored)
	var keyTexts []string
	for _, ordinal := range t.keyColumns {
		keyTexts = append(keyTexts, formatValue(ctx, values[ordinal]))
	}
	var columnName string
	for _, ordinal := range t.personalColumns {
		if values[ordinal].IsReference() && values[ordinal].GetReference().Reference == reference {
			columnName = definition.Columns[ordinal].Name
		}
	}
	err := sqlerr.New(sqlerr.DataCorrupted, `personal column "%s" of table "%s" has lost its value in row (%s)=(%s) of home "%s"`,
		columnName, definition.Name, strings.Join(definition.GetColumnNames(t.keyColumns), ", "), strings.Join(keyTexts, ", "), homeName)
	err.Table, err.Column = definition.Name, columnName
	return err.WithHint("Assign the column a new value, or NULL.")
}

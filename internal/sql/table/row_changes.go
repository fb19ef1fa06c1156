package table

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// omittedRow is the earlier row of an update, which a change feed does not send if the table has a primary key.
var omittedRow = row.Row(nil).AppendNull()

// listsChanges reports whether the running write to t belongs in ctx.RowChanges.
func (t *Table) listsChanges(ctx *eval.Context) bool {
	return ctx.ClusterVersion >= 5 && ctx.CompletedTable != t.Definition.ID && ctx.RowChanges.ListsTable(ctx.Catalog, t.Definition.ID)
}

// listChange adds the replacement of old by next to ctx.RowChanges. A new key is a deletion and an insertion.
func (t *Table) listChange(ctx *eval.Context, old, next Stored) {
	definition, publications, previous := t.Definition, ctx.Catalog.GetPublications(), old.Row
	if bytes.Equal(old.Key, next.Key) {
		if definition.HasPrimaryKey() {
			previous = omittedRow
		}
		ctx.RowChanges.Add(catalog.OrderedChange{Table: definition, Publications: publications, Key: next.Key, Row: next.Row, Previous: previous})
		return
	}
	isKeyUpdate := old.Exists() && next.Exists()
	if old.Exists() {
		if definition.HasPrimaryKey() {
			previous = t.selectKeyFields(previous)
		}
		ctx.RowChanges.Add(catalog.OrderedChange{Table: definition, Publications: publications, Key: old.Key, Previous: previous, IsKeyUpdate: isKeyUpdate})
	}
	if next.Exists() {
		ctx.RowChanges.Add(catalog.OrderedChange{Table: definition, Publications: publications, Key: next.Key, Row: next.Row, IsKeyUpdate: isKeyUpdate})
	}
}

// selectKeyFields returns stored with NULL outside its primary key.
func (t *Table) selectKeyFields(stored row.Row) (selected row.Row) {
	for number := 0; len(stored) > 0; number++ {
		var field row.Row
		if field, stored = splitField(stored); number < len(t.fieldColumns) && slices.Contains(t.keyColumns, t.fieldColumns[number]) {
			selected = append(selected, field...)
		} else {
			selected = selected.AppendNull()
		}
	}
	return selected
}

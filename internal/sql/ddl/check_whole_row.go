package ddl

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// expandCheckStars returns expression, a check, with the present columns of the table in place of each ROW(table.*).
func (b *tableBuilder) expandCheckStars(expression string) string {
	t := b.table
	return expandRowStars(expression, t, map[string]string{t.Name: "", t.Schema + "\x00" + t.Name: ""})
}

// expandStoredCheckStars applies expandCheckStars to the checks of earlier cluster versions. It must precede a change of the columns.
func (b *tableBuilder) expandStoredCheckStars() {
	if b.ctx.ClusterVersion < 6 {
		return
	}
	for i := range b.table.Checks {
		b.table.Checks[i].Expression = b.expandCheckStars(b.table.Checks[i].Expression)
	}
}

// listReadColumns is listUsedColumns, but returns all columns if expression has a whole row.
func (b *tableBuilder) listReadColumns(expression *pg_query.Node) (names []string) {
	if !hasWholeRowReference(b.table, expression) {
		return b.listUsedColumns(expression)
	}
	for _, column := range b.table.GetVisibleColumns() {
		names = append(names, column.Name)
	}
	return names
}

// refuseCheckedPersonalColumn returns 0A000 if column, which is new, is personal, and the whole row of a check would have it.
func (b *tableBuilder) refuseCheckedPersonalColumn(column *catalog.Column) error {
	if b.ctx.ClusterVersion >= 6 && column.Type.IsPersonal && slices.ContainsFunc(b.table.Checks, func(check catalog.Check) bool {
		return hasWholeRowReference(b.table, parseStoredExpression(check.Expression).tree)
	}) {
		return newPersonalCheckError(column.Name)
	}
	return nil
}

// renameWholeRows replaces each whole row in the checks by that of newName, which is about to become the name of the table.
func (b *tableBuilder) renameWholeRows(newName string) {
	for i, check := range b.table.Checks {
		stored, edits := parseStoredExpression(check.Expression), map[int32]textEdit{}
		parser.Walk(stored.tree, func(message proto.Message) bool {
			if reference, isColumn := message.(*pg_query.ColumnRef); isColumn && isWholeRowReference(b.table, reference) {
				replacement := parser.FormatName(newName)
				if b.table.FindColumn(newName) >= 0 {
					replacement += ".*"
				}
				edits[reference.Location] = textEdit{len(reference.Fields), replacement}
			}
			return true
		})
		b.table.Checks[i].Expression = stored.applyEdits(edits)
	}
}

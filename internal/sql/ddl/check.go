package ddl

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
)

// addChecks adds the CHECK constraints, and validates them and the defaults.
func (b *tableBuilder) addChecks() error {
	t := b.table
	var usedColumns []string
	// PostgreSQL reports an invalid expression before a name that is in use.
	var nameError error
	for _, definition := range b.constraints[pg_query.ConstrType_CONSTR_CHECK] {
		columns := b.listUsedColumns(definition.RawExpr)
		usedColumns = append(usedColumns, columns...)
		if len(columns) != 1 {
			columns = nil
		}
		name, err := b.chooseConstraintName(definition.Conname, columns, "check")
		nameError = cmp.Or(nameError, err)
		expression := b.extractExpression(definition.Location, int32(len(b.Text)), '(')
		if b.ctx.ClusterVersion >= 6 {
			expression = b.expandCheckStars(expression)
			usedColumns = append(usedColumns, b.listReadColumns(parseStoredExpression(expression).tree)...)
		} else if b.ctx.ClusterVersion >= 5 && !t.HasPersonalColumn() {
			expression = expandRowStars(expression, t, map[string]string{t.Name: ""})
		}
		t.Checks = append(t.Checks, catalog.Check{
			Name: name, Expression: expression,
			TimeZone: b.getTimeZoneName(), Validity: definition.getValidity(), ClusterVersion: b.Catalog.GetDefinitionVersion(),
		})
	}
	slices.SortFunc(t.Checks, func(x, y catalog.Check) int { return cmp.Compare(x.Name, y.Name) })
	if err := cmp.Or(plan.ValidateTable(b.Catalog, t, b.ctx.ProgramVersion), nameError); err != nil {
		return err
	}
	for _, name := range usedColumns {
		if t.Columns[t.FindColumn(name)].Type.IsPersonal {
			return newPersonalCheckError(name)
		}
	}
	return nil
}

func newPersonalCheckError(column string) error {
	return sqlerr.NewUnsupported(`a CHECK constraint on the personal column "%s"`, column).
		WithDetail("It could block an erasure, and updates of the row from other regions.")
}

// listUsedColumns returns the distinct columns that expression refers to, in table order.
func (b *tableBuilder) listUsedColumns(expression *pg_query.Node) []string {
	var ordinals []int
	parser.Walk(expression, func(message proto.Message) bool {
		if reference, isColumn := message.(*pg_query.ColumnRef); isColumn {
			names := getStrings(reference.Fields)
			if ordinal := b.table.FindColumn(names[len(names)-1]); ordinal >= 0 {
				ordinals = append(ordinals, ordinal)
			}
		}
		return true
	})
	slices.Sort(ordinals)
	return b.table.GetColumnNames(slices.Compact(ordinals))
}

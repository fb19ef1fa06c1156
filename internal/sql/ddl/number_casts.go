package ddl

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// numberTypeNames has the targets of the implicit casts that change the arithmetic of an operand.
var numberTypeNames = map[value.Kind]string{value.Numeric: "numeric", value.Float4: "float4", value.Float8: "float8"}

// maxExactInteger is the bound below which every numeric type has all integers.
const maxExactInteger = 1 << 24

// keepNumberCasts returns text, a check or an index expression, with the implicit casts between integers, numerics and floats that the
// conversions of the statement would remove or change. PostgreSQL stores them, so x / 2 stays exact if x changes from numeric to integer.
func (b *tableBuilder) keepNumberCasts(text, timeZone string) (string, error) {
	parsed, err := pg_query.Parse(expressionPrefix + text) // it has been compiled before
	if err != nil {
		return text, err
	}
	root, original := parsed.Stmts[0].Stmt.GetSelectStmt().TargetList[0].GetResTarget().Val, b.table.Clone()
	for i, column := range original.Columns {
		if column.ConvertedFrom != nil {
			original.Columns[i].Type = column.ConvertedFrom.Type
		}
	}
	oldCoercions, newCoercions := plan.ListNumberCoercions(b.Catalog, original, root, timeZone), plan.ListNumberCoercions(b.Catalog, b.table, root, timeZone)
	if b.ctx.ClusterVersion < 6 {
		for _, literal := range b.listExactlyComparedLiterals(root) {
			delete(oldCoercions, literal)
		}
	}
	isChanged := false
	for operand, old := range oldCoercions {
		name := numberTypeNames[old.To]
		if name == "" || old.From == old.To || old.From.IsFloat() || old.To == newCoercions[operand].To {
			continue
		}
		typeName := &pg_query.TypeName{Names: []*pg_query.Node{pg_query.MakeStrNode("pg_catalog"), pg_query.MakeStrNode(name)}, Typemod: -1}
		operand.Node, isChanged = &pg_query.Node_TypeCast{TypeCast: &pg_query.TypeCast{Arg: &pg_query.Node{Node: operand.Node}, TypeName: typeName}}, true
	}
	if !isChanged {
		return text, nil
	}
	edited, isExact := parser.DeparseExactly(parsed)
	if !isExact {
		return text, sqlerr.NewUnsupported("converting a column of this constraint or index").WithHint("Drop it, and create it again after the conversion.")
	}
	return strings.TrimPrefix(edited, expressionPrefix), nil
}

// listExactlyComparedLiterals returns the small integer literals that root compares with an integer column. The result is the same
// in every numeric type, but not after a further conversion of the column.
func (b *tableBuilder) listExactlyComparedLiterals(root *pg_query.Node) (literals []*pg_query.Node) {
	isIntegerColumn := func(node *pg_query.Node) bool {
		names := b.listUsedColumns(node)
		return node.GetColumnRef() != nil && len(names) == 1 && b.table.Columns[b.table.FindColumn(names[0])].Type.Kind.IsInteger()
	}
	isSmallInteger := func(node *pg_query.Node) bool {
		integer := node.GetAConst().GetIval()
		return integer != nil && integer.Ival > -maxExactInteger && integer.Ival < maxExactInteger
	}
	parser.Walk(root, func(message proto.Message) bool {
		node, isOperator := message.(*pg_query.A_Expr)
		if !isOperator {
			return true
		}
		compared := node.Rexpr.GetList().GetItems() // of IN or BETWEEN
		if node.Kind == pg_query.A_Expr_Kind_AEXPR_OP && slices.Contains([]string{"=", "<>", "<", "<=", ">", ">="}, getStrings(node.Name)[len(node.Name)-1]) {
			compared = []*pg_query.Node{node.Rexpr}
		}
		if others := slices.DeleteFunc(append([]*pg_query.Node{node.Lexpr}, compared...), isSmallInteger); len(compared) > 0 && len(others) == 1 && isIntegerColumn(others[0]) {
			literals = append(append(literals, node.Lexpr), compared...)
		}
		return true
	})
	return slices.DeleteFunc(literals, isIntegerColumn)
}

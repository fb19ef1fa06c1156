package ddl

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
)

// CollateVersion3Checks adds COLLATE "C" to each CHECK constraint of c that depends on case mappings or character classes, and saves
// that in store. Programs before version 4, which must have defined them all, had no other collation.
func CollateVersion3Checks(c *catalog.Catalog, store kv.Store) (*catalog.Catalog, error) {
	change := c.NewChange()
	for _, t := range c.ListTables() {
		collated := t.Clone()
		for i := range collated.Checks {
			if err := collateCheck(c, collated, &collated.Checks[i]); err != nil {
				return nil, err
			}
		}
		if !slices.Equal(collated.Checks, t.Checks) {
			change.PutTable(collated)
		}
	}
	return change.Save(store)
}

// collateCheck edits check, a constraint of t.
func collateCheck(c *catalog.Catalog, t *catalog.Table, check *catalog.Check) error {
	parsed, err := pg_query.Parse(expressionPrefix + check.Expression) // it has been compiled before
	if err != nil {
		return err
	}
	for _, operand := range listCollatedOperands(parsed.Stmts[0].Stmt) {
		original, previous, collated := operand.Node, check.Expression, &pg_query.Node{Node: operand.Node}
		if clause := operand.GetCollateClause(); clause != nil {
			collated = clause.Arg
		}
		operand.Node = &pg_query.Node_CollateClause{CollateClause: &pg_query.CollateClause{Arg: collated, Collname: []*pg_query.Node{pg_query.MakeStrNode("C")}}}
		text, isExact := parser.DeparseExactly(parsed)
		check.Expression = strings.TrimPrefix(text, expressionPrefix)
		if !isExact || plan.ValidateTable(c, t, builtin.ProgramVersion{ClusterVersion: c.ClusterVersion}) != nil { // the operand is no text
			operand.Node, check.Expression = original, previous
		}
	}
	return nil
}

// listCollatedOperands returns the first operand of each call and operator in root whose result may depend on the collation.
func listCollatedOperands(root *pg_query.Node) (operands []*pg_query.Node) {
	parser.Walk(root, func(message proto.Message) bool {
		var name []*pg_query.Node
		var operand *pg_query.Node
		switch node := message.(type) {
		case *pg_query.FuncCall:
			if len(node.Args) > 0 {
				name, operand = node.Funcname, node.Args[0]
			}
		case *pg_query.A_Expr:
			name, operand = node.Name, node.Lexpr
		}
		collation := getStrings(operand.GetCollateClause().GetCollname())
		if operand != nil && (len(collation) == 0 || collation[len(collation)-1] == "default") && builtin.DependsOnCollation(name[len(name)-1].GetString_().GetSval()) {
			operands = append(operands, operand)
		}
		return true
	})
	return operands
}

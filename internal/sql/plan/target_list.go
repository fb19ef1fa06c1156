package plan

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
)

// bindTargetList binds the target list of a SELECT or a RETURNING clause.
func (b *compiler) bindTargetList(nodes []*pg_query.Node) []namedExpr {
	var targets []namedExpr
	for _, node := range nodes {
		target := node.GetResTarget()
		if endsWithStar(target.Val) {
			columns := b.findStarColumns(target.Val)
			b.expandNames(columns)
			targets = append(targets, columns...)
			continue
		}
		e := b.bindExpr(target.Val)
		name, _ := deriveColumnName(target.Val)
		if e.op == opSubquery && target.Val.GetSubLink() != nil && e.subquery.kind == scalarSubquery {
			name = e.subquery.query.targets[0].name
		}
		targets = append(targets, namedExpr{cmp.Or(target.Name, name, anonymousColumn), e})
	}
	if len(targets) > maxColumnCount {
		abort(tooManyColumns, "target lists can have at most %d entries", maxColumnCount)
	}
	return targets
}

// DeriveColumnName returns the name of a result column with the expression node and no alias, or "" if it has none.
func DeriveColumnName(node *pg_query.Node) string {
	name, _ := deriveColumnName(node)
	return name
}

// deriveColumnName returns PostgreSQL's name for a result column, or "". A cast or a CASE takes the
// name of its operand only if that name isStrong.
func deriveColumnName(node *pg_query.Node) (name string, isStrong bool) {
	getLastName := func(nodes []*pg_query.Node) string { return nodes[len(nodes)-1].GetString_().GetSval() }
	switch n := node.GetNode().(type) {
	case *pg_query.Node_ColumnRef:
		return getLastName(n.ColumnRef.Fields), true
	case *pg_query.Node_AIndirection:
		for _, step := range slices.Backward(n.AIndirection.Indirection) {
			if step.GetString_() != nil {
				return step.GetString_().Sval, true
			}
		}
		return deriveColumnName(n.AIndirection.Arg)
	case *pg_query.Node_AArrayExpr:
		return "array", true
	case *pg_query.Node_FuncCall:
		return getLastName(n.FuncCall.Funcname), true
	case *pg_query.Node_AExpr:
		if n.AExpr.Kind == pg_query.A_Expr_Kind_AEXPR_NULLIF {
			return "nullif", true
		}
	case *pg_query.Node_TypeCast:
		if name, isStrong = deriveColumnName(n.TypeCast.Arg); isStrong {
			return name, true
		}
		return getLastName(n.TypeCast.TypeName.Names), false
	case *pg_query.Node_CollateClause:
		return deriveColumnName(n.CollateClause.Arg)
	case *pg_query.Node_CaseExpr:
		if name, isStrong = deriveColumnName(n.CaseExpr.Defresult); isStrong {
			return name, true
		}
		return "case", false
	case *pg_query.Node_SubLink:
		return deriveSubqueryName(n.SubLink)
	case *pg_query.Node_RowExpr:
		return "row", true
	case *pg_query.Node_CoalesceExpr:
		return "coalesce", true
	case *pg_query.Node_MinMaxExpr:
		return getMinMaxName(n.MinMaxExpr), true
	case *pg_query.Node_SqlvalueFunction:
		return valueFunctionNames[n.SqlvalueFunction.Op], true
	}
	return "", false
}

func deriveSubqueryName(link *pg_query.SubLink) (name string, isStrong bool) {
	switch link.SubLinkType {
	case pg_query.SubLinkType_EXISTS_SUBLINK:
		return "exists", true
	case pg_query.SubLinkType_ARRAY_SUBLINK:
		return "array", true
	case pg_query.SubLinkType_EXPR_SUBLINK:
		statement := link.Subselect.GetSelectStmt()
		for statement.Larg != nil {
			statement = statement.Larg
		}
		if len(statement.TargetList) > 0 {
			target := statement.TargetList[0].GetResTarget()
			name, _ = deriveColumnName(target.Val)
			return cmp.Or(target.Name, name, anonymousColumn), true
		}
	}
	return "", false
}

package plan

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// bindOrderedSetAggregate compiles a call with WITHIN GROUP to a scalar function of array_agg. The rules for grouping, and for
// personal values, then need no case for it.
func (b *compiler) bindOrderedSetAggregate(name string, node *pg_query.FuncCall) *expr {
	switch {
	case node.Over != nil:
		abortUnsupported("OVER for the ordered-set aggregate %s", name)
	case len(node.AggOrder) != 1:
		abort(sqlerr.UndefinedFunction, "function %s does not exist for %d sort keys", name, len(node.AggOrder))
	}
	key := node.AggOrder[0].GetSortBy()
	values := b.bindAggregate("array_agg", &pg_query.FuncCall{Args: []*pg_query.Node{key.Node}, AggFilter: node.AggFilter})
	args := []*expr{values, newConstant(value.NewBool(bindSortDirection(key).isDescending), boolType)}
	for _, argument := range node.Args {
		args = append(args, b.bindExpr(argument))
	}
	function := abortOnError(builtin.ResolveOrderedSetAggregate(name, values.typ.GetBase().GetElement(), listTypes(args[2:])))
	return b.newBuiltinCall(name, function, args)
}

package plan

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// NumberCoercion is the implicit coercion of a numeric operand, which may have the target kind already. To is value.Unknown if
// BETWEEN or IN coerces the operand to several kinds.
type NumberCoercion struct{ From, To value.Kind }

// numberCoercions records the coercions of one expression.
type numberCoercions struct {
	nodes  map[*expr]*pg_query.Node
	byNode map[*pg_query.Node]NumberCoercion
}

// ListNumberCoercions returns the coercions of the operands in root, a stored expression over the columns of t. If root does not
// compile, the result lacks those from the error on.
func ListNumberCoercions(c *catalog.Catalog, t *catalog.Table, root *pg_query.Node, timeZone string) map[*pg_query.Node]NumberCoercion {
	recorded := &numberCoercions{map[*expr]*pg_query.Node{}, map[*pg_query.Node]NumberCoercion{}}
	_, _ = compile(newDefinitionScope(c), func(b *compiler) func() bool {
		b.numberCoercions = recorded
		b.bindStoredNode(indexClause, root, storedExpression{timeZone: timeZone}, nameRelation(b.newTableRelation(t.Name, t), nil), b.resolveUnknown)
		return func() bool { return true }
	})
	return recorded.byNode
}

// recordOperand notes that e is the result of node. It returns a copy, since all references to a column share one expr.
func (r *numberCoercions) recordOperand(node *pg_query.Node, e *expr) *expr {
	if r == nil || !e.typ.Kind.IsNumber() {
		return e
	}
	copied := *e
	r.nodes[&copied] = node
	return &copied
}

// recordCoercion notes that e is coerced to target in context.
func (r *numberCoercions) recordCoercion(e *expr, target value.Kind, context builtin.CastContext) {
	if r == nil || context != builtin.Implicit || r.nodes[e] == nil {
		return
	}
	if earlier, isRepeated := r.byNode[r.nodes[e]]; isRepeated && earlier.To != target {
		target = value.Unknown
	}
	r.byNode[r.nodes[e]] = NumberCoercion{e.typ.Kind, target}
}

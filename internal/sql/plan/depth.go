package plan

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The parser bounds the nesting of one text, but views, WITH queries and routines nest texts. These limits bound the Go stack
// of what a statement expands to. They and the weights apply from cluster version 5, and are part of the program format.
const (
	// maxBindingDepth bounds the expressions and queries that are being bound at one time, in all routines of a statement.
	maxBindingDepth = 10_000
	// maxPlanDepth bounds the depth of one plan, and so the recursion that builds it.
	maxPlanDepth = 100_000
	// relationDepth is the depth of the operators of one relation, and statementDepth that of the rest of a plan.
	relationDepth, statementDepth = 2, 8
	// maxUncountedDepth lets a small expression skip eval.Context.TryEnterPlan. The limit on nested calls bounds their sum.
	maxUncountedDepth = 64
)

// Expansion is what the compilations of one statement and of its routines share. The zero value is ready.
type Expansion struct {
	// ViewBytes and ViewTokenCount measure the queries of the views that finished compilations have expanded.
	ViewBytes, ViewTokenCount int
	bindingDepth              int
}

// depthBound is an upper bound on the stack of a query or a statement, in levels of an expression. An operator calls the next one,
// so all may be on the stack together, under one expression.
type depthBound struct{ operators, expression int }

func (d depthBound) getTotal() int { return d.operators + d.expression }

func (b *compiler) getPlanDepth() int { return statementDepth + b.depth.getTotal() }

// bindNested returns bind(b, node), one level deeper.
func bindNested[N, T any](b *compiler, node N, bind func(*compiler, N) T) T {
	if b.expansion.bindingDepth >= maxBindingDepth {
		return bindPastMaxDepth(b, node, bind)
	}
	b.expansion.bindingDepth++
	bound := bind(b, node)
	b.expansion.bindingDepth--
	return bound
}

// bindPastMaxDepth is eval.Context.RunPastMaxDepth for binding.
func bindPastMaxDepth[N, T any](b *compiler, node N, bind func(*compiler, N) T) (bound T) {
	if b.scope.ClusterVersion >= 5 {
		abort(sqlerr.ProgramLimitExceeded, "statement, with its views and routines, is nested more than %d levels deep", maxBindingDepth)
	}
	b.expansion.bindingDepth = 0
	eval.RunOnNewStack(func() { bound = bind(b, node) })
	b.expansion.bindingDepth = maxBindingDepth
	return bound
}

func (b *compiler) bindExpr(node *pg_query.Node) *expr {
	b.simplifyFieldSelection(node)
	e := bindNested(b, node, (*compiler).bindExprNode)
	b.traceExpr(node, e)
	b.depth.expression = max(b.depth.expression, e.depth)
	return b.numberCoercions.recordOperand(node, e)
}

// bindQuery binds a query whose operators are inputs of those of the current query.
func (b *compiler) bindQuery(statement *pg_query.SelectStmt) *query {
	q := b.bindSeparateQuery(statement)
	b.depth.operators += q.depth
	b.checkPlanDepth()
	return q
}

// bindExpressionQuery binds a query that runs within an expression of the current query.
func (b *compiler) bindExpressionQuery(statement *pg_query.SelectStmt) *query {
	q := b.bindSeparateQuery(statement)
	b.depth.expression = max(b.depth.expression, q.depth)
	b.checkPlanDepth()
	return q
}

func (b *compiler) bindSeparateQuery(statement *pg_query.SelectStmt) *query {
	outer := b.depth
	b.depth = depthBound{}
	q := bindNested(b, statement, (*compiler).bindQueryNode)
	q.depth, b.depth = b.depth.getTotal(), outer
	return q
}

func (b *compiler) checkPlanDepth() {
	if b.depth.getTotal() > maxPlanDepth && b.scope.ClusterVersion >= 5 {
		abort(sqlerr.ProgramLimitExceeded, "statement, with its views and WITH queries, has a plan of more than %d levels", maxPlanDepth)
	}
}

// countDepth makes evaluate, a whole Expression, count as a running plan.
func countDepth(evaluate eval.Expr, depth int) (counted eval.Expr) {
	if depth <= maxUncountedDepth {
		return evaluate
	}
	return func(c *eval.Context) (value.Value, error) {
		if !c.TryEnterPlan(depth) {
			return retryPastMaxDepth(c, func() (value.Value, error) { return counted(c) })
		}
		result, err := evaluate(c)
		c.LeavePlan(depth)
		return result, err
	}
}

// retryPastMaxDepth is eval.Context.RunPastMaxDepth with a result.
func retryPastMaxDepth[T any](c *eval.Context, retry func() (T, error)) (result T, err error) {
	err = c.RunPastMaxDepth(func() (err error) {
		result, err = retry()
		return err
	})
	return result, err
}

package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// PostgreSQL merges a subquery in FROM into the query around it, and so evaluates a column only for the rows
// that need it. Here the subquery keeps its own operator, which gives the same results by three rules: unused
// columns are dropped, conditions on plain columns move into the subquery, and the error of any other column
// stays in its register until an expression reads it.

// mustEvaluate reports whether PostgreSQL evaluates e, a target, even if its value is not used.
func (e *expr) mustEvaluate() bool {
	return e.isVolatile || e.contains(func(node *expr) bool {
		return node.op == opRoutine && node.routine.IsDeclaredVolatile || node.op == opSubquery && node.subquery.query.mustEvaluate
	})
}

func (q *query) hasRowWindow() bool { return q.limit != nil || q.offset != nil }

// mayFail reports whether evaluating e may return an error.
func (e *expr) mayFail() bool { return e.op > opColumn || e.op == opColumn && e.column.mayHoldFailure }

// deferFailures marks the outputs of q whose errors wait for a reader, and the columns of r that receive them.
func (b *compiler) deferFailures(q *query, r *relation) {
	if b.scope.IsVersion1 || q.hasRowWindow() {
		return
	}
	for i, derived := range r.columns {
		if target := q.targets[i].expr; target.mayFail() && !target.mustEvaluate() && !q.isKeyTarget(i) {
			q.outputs.columns[i].mayHoldFailure, derived.mayHoldFailure = true, true
		}
	}
}

// generateAssignment generates the assignment of e to target.
func (b *compiler) generateAssignment(target *column, e *expr) assignment {
	evaluate := b.generate(e)
	// Continuing after a failed personal computation would be a branch on its input.
	if !target.mayHoldFailure || b.summary.UsesPersonal {
		return assignment{target.register, evaluate}
	}
	return assignment{target.register, func(c *eval.Context) (value.Value, error) {
		v, err := evaluate(c)
		if err != nil && eval.FindRecoverableError(err) != nil {
			return value.NewFailure(sqlerr.Convert(err)), nil
		}
		return v, err
	}}
}

// keepTargets returns a copy of q that evaluates only its keys and the targets that isNeeded accepts.
func (q *query) keepTargets(isNeeded func(index int) bool) *query {
	pruned := *q
	pruned.targets = slices.Clone(q.targets)
	for i, target := range q.targets {
		if !q.isKeyTarget(i) && !isNeeded(i) {
			pruned.targets[i].expr = newConstant(value.Null, target.expr.typ)
		}
	}
	return &pruned
}

// specializeQuery returns q for its only reader r, whose rows must satisfy conjuncts, and the conjuncts that
// the result does not apply. exprs computes r from the outputs of q.
func (b *compiler) specializeQuery(q *query, r *relation, exprs, conjuncts []*expr) (*query, []*expr) {
	if b.scope.IsVersion1 {
		return q, conjuncts
	}
	q = q.keepTargets(func(i int) bool { return r.columns[i].isUsed || q.targets[i].expr.mustEvaluate() })
	// The conditions that reach a volatile target decide how often it runs, so they stay those of PostgreSQL.
	if b.scope.ClusterVersion >= 6 && !q.mustEvaluate {
		return q, q.pushConditions(conjuncts, r, exprs)
	}
	if q.hasRowWindow() || len(q.windows)+len(q.distinctTargets) > 0 {
		return q, conjuncts
	}
	findTarget := func(node *expr) *expr {
		if node.op != opColumn || node.column.relation != r {
			return nil
		}
		return q.targets[node.column.getOrdinal()].expr.withType(node.typ)
	}
	rest, pushed := partition(conjuncts, func(conjunct *expr) bool {
		return conjunct.mustEvaluate() || conjunct.contains(func(node *expr) bool {
			target := findTarget(node)
			return node.isPersonal() || node.op == opSubquery || target != nil && (target.op != opColumn || target.readsAny(listRelations(q.targetSets...)))
		})
	})
	if pushed = replaceNodes(pushed, findTarget); q.isGrouped {
		q.having = slices.Concat(q.having, pushed)
	} else {
		q.where = slices.Concat(q.where, pushed)
	}
	return q, rest
}

// simplifyExists returns q without the parts that do not decide whether it has a row, where PostgreSQL omits them too.
func (b *compiler) simplifyExists(q *query) *query {
	if b.scope.IsVersion1 || q.offset != nil || len(q.aggregates)+len(q.having)+len(q.windows)+len(q.targetSets) > 0 {
		return q
	}
	q.order, q.distinctTargets, q.isExistenceTest = nil, nil, true
	if len(q.groupKeys) > 0 {
		q.isGrouped, q.groupKeys = false, nil
	}
	return q.keepTargets(func(int) bool { return false })
}

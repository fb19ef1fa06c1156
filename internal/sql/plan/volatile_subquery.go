package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// PostgreSQL does not merge a subquery in FROM that has volatile targets, but moves conditions into it. They decide for
// which rows the targets are evaluated, so these rules follow its subquery_is_pushdown_safe and qual_is_pushdown_safe.

// pushIntoVolatileItems moves each conjunct that reads only one volatile subquery of items into it, and returns the others.
func (p *joinPlanner) pushIntoVolatileItems(items []*fromItem, conjuncts []*expr) []*expr {
	if p.scope.IsBeforeVersion3 {
		return conjuncts
	}
	for _, item := range items {
		switch {
		case item.relation == nil && item.kind == innerJoin:
			conjuncts = p.pushIntoVolatileItems([]*fromItem{item.left, item.right}, conjuncts)
		case item.relation == nil && item.kind == leftJoin:
			conjuncts = p.pushIntoVolatileItems([]*fromItem{item.left}, conjuncts)
		case item.hasSideEffects:
			own := listRelations(item)
			others := subtractRelations(p.pending, own)
			var pushed []*expr
			pushed, conjuncts = partition(conjuncts, func(conjunct *expr) bool {
				isLocal := conjunct.readsAny(own) && !conjunct.readsAny(others) || p.isSingleItem && p.scope.ClusterVersion >= 5
				return slices.Contains(item.pushedConditions, conjunct) || isLocal && !conjunct.contains(isSubplan) && item.pushCondition(conjunct)
			})
			item.pushedConditions = append(item.pushedConditions, pushed...)
		}
	}
	return conjuncts
}

// isSubplan reports whether e is a subquery that PostgreSQL does not replace by a parameter.
func isSubplan(e *expr) bool {
	return e.op == opSubquery && (len(e.subquery.query.outer) > 0 || e.subquery.kind == anySubquery && len(e.args) > 0 || e.subquery.kind == allSubquery)
}

// acceptsConditionOn reports whether a condition on the target at index gives the same rows when q applies it to its input.
func (q *query) acceptsConditionOn(index int) bool {
	target := q.targets[index].expr
	return !target.mustEvaluate() && !target.readsAny(listRelations(q.targetSets...)) &&
		(len(q.distinctTargets) == 0 || slices.Contains(q.distinctTargets, index)) &&
		!slices.ContainsFunc(q.windows, func(w *window) bool {
			return !slices.ContainsFunc(w.keys[:w.partitionKeyCount], func(key *expr) bool { return areEqual(key, target) })
		})
}

// translateCondition returns conjunct, a condition on r, as one on the input of q, or nil if q cannot apply it.
// exprs computes r from the outputs of q.
func (q *query) translateCondition(conjunct *expr, r *relation, exprs []*expr) *expr {
	isAccepted := !q.hasRowWindow() && (!conjunct.mustEvaluate() || len(q.distinctTargets)+len(q.windows)+len(q.targetSets) == 0)
	onOutputs := replaceColumns(conjunct, r, func(index int) *expr { return exprs[index] })
	translated := replaceColumns(onOutputs, q.outputs, func(index int) *expr {
		isAccepted = isAccepted && q.acceptsConditionOn(index)
		return q.targets[index].expr
	})
	if !isAccepted {
		return nil
	}
	return translated
}

func replaceColumns(e *expr, r *relation, getReplacement func(index int) *expr) *expr {
	return replaceNodes([]*expr{e}, func(node *expr) *expr {
		if node.op != opColumn || node.column.relation != r {
			return nil
		}
		return getReplacement(node.column.getOrdinal()).withType(node.typ)
	})[0]
}

// addCondition makes q apply a result of translateCondition, and reports whether that is not nil.
func (q *query) addCondition(condition *expr) bool {
	switch {
	case condition == nil:
	case q.isGrouped && (len(q.groupKeys) == 0 || len(q.volatileKeys) > 0 || q.readsAggregate(condition) || condition.mustEvaluate()):
		q.having = append(slices.Clip(q.having), condition)
	default:
		q.where = append(slices.Clip(q.where), condition)
	}
	return condition != nil
}

// pushIntoOperands is fromItem.pushCondition for a UNION or an INTERSECT, whose column i is one of pairs[i].
func pushIntoOperands(conjunct *expr, r *relation, left, right *query, pairs [][]*expr, isUnionAll bool) bool {
	for read := range conjunct.iterateColumns() {
		if read.relation == r && slices.ContainsFunc([]*query{left, right}, func(q *query) bool {
			kind := q.targets[read.getOrdinal()].expr.typ.Kind
			return kind != read.Type.Kind && kind != value.Unknown
		}) {
			return false // PostgreSQL moves no condition past the conversion of a column
		}
	}
	onLeft, onRight := left.translateCondition(conjunct, r, selectColumn(pairs, 0)), right.translateCondition(conjunct, r, selectColumn(pairs, 1))
	isComplete := onLeft != nil && onRight != nil
	if conjunct.mustEvaluate() && (!isComplete || !isUnionAll) || !isComplete && !isUnionAll {
		return false
	}
	left.addCondition(onLeft)
	right.addCondition(onRight)
	return isComplete
}

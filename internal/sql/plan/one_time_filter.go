package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// PostgreSQL tests a condition that reads no row of the FROM clause once, before it runs that clause.

// mayRunSideEffects reports whether producing the rows of item may call a routine with side effects.
func (item *fromItem) mayRunSideEffects() bool {
	if item.relation == nil {
		return item.left.mayRunSideEffects() || item.right.mayRunSideEffects()
	}
	return item.hasSideEffects || item.callsSideEffects || slices.ContainsFunc(item.inputs, func(q *query) bool { return q.hasSideEffects })
}

// isOneTimeCondition reports whether conjunct is shared, and has one value for all rows of the FROM clause.
func (p *joinPlanner) isOneTimeCondition(conjunct *expr) bool {
	return !conjunct.isPersonal() && !conjunct.readsAny(p.relations) && !conjunct.contains(func(e *expr) bool {
		return getDeclaredVolatility(e) == builtin.Volatile || isRoutineCall(e) && e.routine.Effects.HasWrites() ||
			isSubplan(e) && e.subquery.query.mustEvaluate
	})
}

// selectOneTimeConditions returns the conditions to test before items run, and those of conjuncts that these do not replace.
func (p *joinPlanner) selectOneTimeConditions(items []*fromItem, conjuncts []*expr) (oneTime, rest []*expr) {
	if p.scope.IsBeforeVersion3 || !slices.ContainsFunc(items, (*fromItem).mayRunSideEffects) {
		return nil, conjuncts
	}
	for _, conjunct := range conjuncts {
		if p.isOneTimeCondition(conjunct) {
			oneTime = append(oneTime, conjunct)
			continue
		}
		// These parts are tested again with conjunct. A subquery in them keeps its first result.
		parts, _ := partition(splitImpliedConjuncts(conjunct), p.isOneTimeCondition)
		oneTime, rest = append(oneTime, parts...), append(rest, conjunct)
	}
	p.recordStableReads(oneTime)
	return oneTime, rest
}

// buildOneTimeFilter runs input only if conjuncts are true.
func (b *compiler) buildOneTimeFilter(input *operator, conjuncts []*expr) *operator {
	if len(conjuncts) == 0 {
		return input
	}
	conditions := b.generateFilter(conjuncts)
	return newOperator("One-Time Filter", func(c *eval.Context, next consumer) error {
		if isAccepted, err := conditions.accepts(c); !isAccepted {
			return err
		}
		return input.run(c, next)
	}, input)
}

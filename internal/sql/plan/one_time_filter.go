package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/eval"
)

// PostgreSQL tests a condition that reads no row and is not volatile once, before the FROM clause runs. The difference
// matters only if that clause has side effects.

// selectOneTimeConditions removes such conditions on items from conjuncts, and returns those that need buildOneTimeFilter.
func (p *joinPlanner) selectOneTimeConditions(items []*fromItem, conjuncts []*expr) (oneTime, rest []*expr) {
	if p.scope.ClusterVersion < 5 || !runSideEffects(items) {
		return nil, conjuncts
	}
	oneTime, rest = partition(conjuncts, func(conjunct *expr) bool {
		return !conjunct.readsAny(p.relations) && !conjunct.isVolatile &&
			!conjunct.contains(func(node *expr) bool { return node.op == opRoutine && node.routine.IsDeclaredVolatile })
	})
	if q := items[0].query; len(items) == 1 && q != nil && q.filtersBeforeSideEffects() {
		// There they run only if q has a row, so that an empty subquery does not need the homes that they read.
		q.where = slices.Concat(q.where, oneTime)
		return nil, rest
	}
	return oneTime, rest
}

func runSideEffects(items []*fromItem) bool {
	return slices.ContainsFunc(items, func(item *fromItem) bool { return item.runsSideEffects || item.hasSideEffects })
}

// filtersBeforeSideEffects reports whether q has neither a row nor a side effect if a conjunct of its WHERE is false.
func (q *query) filtersBeforeSideEffects() bool {
	hasSideEffects := func(e *expr) bool {
		return e != nil && e.contains(func(node *expr) bool {
			return isCallWithSideEffects(node) || node.op == opSubquery && node.subquery.query.hasSideEffects
		})
	}
	return !q.isGrouped && !runSideEffects(q.from) && !slices.ContainsFunc(slices.Concat(q.where, []*expr{q.limit, q.offset}), hasSideEffects)
}

// buildOneTimeFilter runs input only if conjuncts, which read none of its columns, are true.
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

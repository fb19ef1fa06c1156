package plan

import "github.com/domicile-db/domicile/internal/sql/eval"

// describeExtremumOrder returns the order in which the first value that is not NULL is the result of q's only
// aggregate, a min or a max of a column over all rows. It returns nil for any other query.
func (q *query) describeExtremumOrder() *ordering {
	if len(q.aggregates) != 1 || len(q.groupKeys) > 0 || q.mustEvaluate {
		return nil
	}
	a := q.aggregates[0]
	isMax := a.function.Name == "max"
	if !isMax && a.function.Name != "min" || len(a.filter) > 0 || len(a.inputs) != 1 || a.inputs[0].op != opColumn || a.inputs[0].isPersonal() {
		return nil
	}
	return &ordering{keys: []sortKey{{isDescending: isMax, isNullsFirst: isMax}}, columns: []*column{a.inputs[0].column}, isLimited: true, needsOneRow: true, demand: &q.demand}
}

// buildFirstValue produces the rows of input in which register is not NULL. It ends after the first if input is sorted, or if
// demand says so.
func buildFirstValue(input *operator, register int, isSorted bool, demand rowDemand) *operator {
	return newOperator("Limit", func(c *eval.Context, next consumer) error {
		demand.startRun(c)
		return runUntilEnough(c, input, func(c *eval.Context) error {
			if c.Row[register].IsNull() {
				return nil
			}
			demand.countReceivedRow(c)
			if err := next(c); err != nil || !isSorted && !demand.isSorted(c) {
				return err
			}
			return errEnoughRows
		})
	}, input)
}

// buildQueryInput returns the filtered rows of q's FROM clause, and whether they are in the order of its ORDER BY.
func (b *compiler) buildQueryInput(q *query) (input *operator, isSorted bool) {
	order := q.describeExtremumOrder()
	switch {
	case order != nil && !b.scope.IsVersion1:
		order.ignoresNulls = b.scope.ClusterVersion >= 6
	case b.scope.ClusterVersion >= 6:
		return b.buildFrom(q.from, q.where, q.describeDemand())
	default:
		return b.buildFrom(q.from, q.where, q.describeOrder())
	}
	input, isSorted = b.buildFrom(q.from, q.where, order)
	if isSorted || q.demand.isAllocated {
		input = buildFirstValue(input, order.columns[0].register, isSorted, q.demand)
	}
	return input, false
}

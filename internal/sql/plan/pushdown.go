package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// From cluster version 6, a condition on a subquery in FROM moves to the tables below its groups, windows, DISTINCT and set
// operations, where it can restrict their homes and keys.

// isMovable reports whether conjunct has the same value, and no effect, wherever its columns are read.
func isMovable(conjunct *expr) bool {
	return !conjunct.mustEvaluate() && !conjunct.contains(func(node *expr) bool { return node.op == opSubquery && len(node.subquery.query.outer) > 0 })
}

func hasPersonalNode(e *expr) bool { return e.contains((*expr).isPersonal) }

// mayFailOnRowsOf reports whether conjunct may fail on some rows of r, which earlier conditions may therefore reject.
func mayFailOnRowsOf(conjunct *expr, r *relation) bool {
	return conjunct.contains(func(node *expr) bool {
		isTotal := node.isComparison() || node.isCall(inArrayName) || node.isCall("~~") || node.isCall(castName) && node.typ.Kind == value.Text
		return (node.op == opRoutine || node.op == opFunction && !isTotal) && node.readsAny([]*relation{r})
	})
}

// moveCondition adds conjunct, a condition on r, to q and reports whether it has. followsUnmoved means that an earlier condition
// stays above q. Like HAVING, that one may guard conjunct.
func (q *query) moveCondition(conjunct *expr, r *relation, exprs []*expr, followsUnmoved bool) bool {
	return (!followsUnmoved && len(q.having) == 0 || !mayFailOnRowsOf(conjunct, r)) && q.addCondition(q.translateToInput(conjunct, r, exprs))
}

// translateToInput returns conjunct, a condition on r, as one on the input of q. It returns nil if that would read a computed target,
// whose error must wait for a reader, or change the other rows of q. exprs computes r from the outputs of q.
func (q *query) translateToInput(conjunct *expr, r *relation, exprs []*expr) *expr {
	for read := range conjunct.iterateColumns() {
		if read.relation == r && q.targets[read.getOrdinal()].expr.op > opColumn {
			return nil
		}
	}
	return q.translateCondition(conjunct, r, exprs)
}

// pushConditions adds to q those of conjuncts that it can apply, and returns the others. A personal one moves only if all shared
// ones do, since they may reject the rows of other homes.
func (q *query) pushConditions(conjuncts []*expr, r *relation, exprs []*expr) (rest []*expr) {
	personal, shared := partition(conjuncts, hasPersonalNode)
	for _, conjunct := range shared {
		// A plain subquery takes every condition, as before cluster version 6, since that may be the key of an expression index.
		if !isMovable(conjunct) || !q.moveCondition(conjunct, r, exprs, len(rest) > 0 && !q.isMergeable()) {
			rest = append(rest, conjunct)
		}
	}
	acceptsPersonal := len(rest) == 0 && q.isMergeable()
	for _, conjunct := range personal {
		if !acceptsPersonal || !isMovable(conjunct) || !q.addCondition(q.translateToInput(conjunct, r, exprs)) {
			rest = append(rest, conjunct)
		}
	}
	// The written order decides which conditions guard one that may fail.
	rest, _ = partition(conjuncts, func(conjunct *expr) bool { return slices.Contains(rest, conjunct) })
	return rest
}

// pushIntoSetOperation adds conjuncts, conditions on r, to each of operands that can apply them.
// If the operation compares rows, a condition must neither tell equal ones apart nor fail on one that it discards. The caller still
// applies all conjuncts.
func pushIntoSetOperation(conjuncts []*expr, r *relation, operands []derivedInput, comparesRows bool) {
	movedCounts := make([]int, len(operands))
	for position, conjunct := range conjuncts {
		if !isMovable(conjunct) || hasPersonalNode(conjunct) || conjunct.contains(func(node *expr) bool {
			isComputed := node.op == opFunction && !node.isComparison() && !node.isCall(inArrayName) && node.readsAny([]*relation{r})
			return node.op == opRoutine || comparesRows && (isComputed || node.op == opColumn && node.column.relation == r && !hasIdenticalEquals(node.typ.Kind))
		}) {
			continue
		}
		conjunct.contains(func(node *expr) bool {
			if node.op == opSubquery {
				node.subquery.isShared = true
			}
			return false
		})
		for i, operand := range operands {
			if operand.query.moveCondition(conjunct, r, operand.exprs, movedCounts[i] < position) {
				movedCounts[i]++
			}
		}
	}
}

// moveHavingToWhere applies the conditions on the keys of a grouped query before it forms groups.
func (q *query) moveHavingToWhere() {
	having := q.having
	q.having = nil
	for _, conjunct := range having {
		if conjunct.isRepeatable() && conjunct.isSimpleTest() {
			q.addCondition(conjunct)
		} else {
			q.having = append(q.having, conjunct)
		}
	}
}

// derivedInput is a query whose rows are those of a FROM item. exprs computes the item's columns from its outputs.
type derivedInput struct {
	query *query
	exprs []*expr
}

// scoreInputs is scoreItem for the tables below item, a subquery, a set operation or a common table, once conjuncts have moved there.
// It is 0 unless running item again costs only the scans of those tables.
func (p *joinPlanner) scoreInputs(item *fromItem, conjuncts []*expr) (score int) {
	if item.commonTable != nil && item.commonTable.referenceCount > 1 {
		return 0
	}
	for i, input := range item.derivedInputs {
		q := *input.query
		if q.mustEvaluate || len(q.from) != 1 || q.from[0].relation == nil || len(q.commonTables)+len(q.lockedKeys) > 0 {
			return 0
		}
		for _, conjunct := range conjuncts {
			if conjunct.isRepeatable() && conjunct.isSimpleTest() {
				q.addCondition(q.translateToInput(conjunct, item.relation, input.exprs))
			}
		}
		inner := &joinPlanner{compiler: p.compiler, pending: slices.Concat(p.pending, listRelations(q.from...))}
		inputScore := inner.scoreInputs(q.from[0], q.where)
		if q.from[0].table != nil {
			inputScore = inner.chooseAccessPath(q.from[0], q.where).score
		}
		if i == 0 || inputScore < score {
			score = inputScore
		}
	}
	return score
}

// hasOnlyRestrictedScans reports whether a key restricts each scan of the statement so far, so that they likely have few rows.
func (p *joinPlanner) hasOnlyRestrictedScans() bool {
	return !slices.ContainsFunc(p.locality.scans, func(earlier generatedScan) bool { return earlier.path.score < rangeScore })
}

package plan

import "slices"

// From cluster version 6, a condition on a subquery in FROM moves to the tables below its groups, windows, DISTINCT and set
// operations, where it can restrict their homes and keys.

// isMovable reports whether conjunct has the same value, and no effect, wherever its columns are read.
func isMovable(conjunct *expr) bool {
	return !conjunct.mustEvaluate() && !conjunct.contains(func(node *expr) bool { return node.op == opSubquery && len(node.subquery.query.outer) > 0 })
}

func hasPersonalNode(e *expr) bool { return e.contains((*expr).isPersonal) }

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
		if !isMovable(conjunct) || !q.addCondition(q.translateToInput(conjunct, r, exprs)) {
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

// pushIntoSetOperation adds conjuncts, conditions on r, to each of operands that can apply them. Column i of r is one of pairs[i].
// If the operation compares rows, a condition must not tell equal ones apart. The caller still applies all conjuncts.
func pushIntoSetOperation(conjuncts []*expr, r *relation, operands []*query, pairs [][]*expr, comparesRows bool) {
	for _, conjunct := range conjuncts {
		if !isMovable(conjunct) || hasPersonalNode(conjunct) || conjunct.contains(func(node *expr) bool {
			return node.op == opRoutine || comparesRows && node.op == opColumn && node.column.relation == r && !hasIdenticalEquals(node.typ.Kind)
		}) {
			continue
		}
		conjunct.contains(func(node *expr) bool {
			if node.op == opSubquery {
				node.subquery.isShared = true
			}
			return false
		})
		for side, operand := range operands {
			operand.addCondition(operand.translateToInput(conjunct, r, selectColumn(pairs, side)))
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

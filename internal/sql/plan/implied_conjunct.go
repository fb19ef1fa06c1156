package plan

import (
	"cmp"
	"slices"
)

// PostgreSQL extracts an AND from NOT, from OR and from an inlined function, and places each operand separately.
// The rows are the same, but a routine with side effects runs for others.

// maxFactoredConjunctCount bounds the conjuncts that are searched in each operand of an OR.
const maxFactoredConjunctCount = 64

// splitImpliedConjuncts returns conditions whose AND equals condition. It does not divide a personal condition,
// since other regions would learn the result of each part.
func splitImpliedConjuncts(condition *expr) (conjuncts []*expr) {
	switch {
	case condition.isPersonal():
	case condition.op == opAnd:
		for _, arg := range condition.args {
			conjuncts = append(conjuncts, splitImpliedConjuncts(arg)...)
		}
		return conjuncts
	case condition.op == opOr:
		return factorDisjunction(condition)
	case condition.op == opNot && slices.Contains([]operation{opAnd, opOr, opNot}, condition.args[0].op):
		return splitImpliedConjuncts(negateCondition(condition.args[0]))
	default:
		return splitInlinedCalls([]*expr{condition})
	}
	return []*expr{condition}
}

// negateCondition returns NOT condition, with the NOT moved into the operands of AND and OR.
func negateCondition(condition *expr) *expr {
	if condition.op == opNot {
		return condition.args[0]
	} else if condition.op != opAnd && condition.op != opOr {
		return newLogical(opNot, condition)
	}
	negated := make([]*expr, len(condition.args))
	for i, arg := range condition.args {
		negated[i] = negateCondition(arg)
	}
	if condition.op == opAnd {
		return newLogical(opOr, negated...)
	}
	return newLogical(opAnd, negated...)
}

// splitDisjuncts appends conditions whose OR equals condition to list.
func splitDisjuncts(list []*expr, condition *expr) []*expr {
	if condition.op == opNot {
		condition = negateCondition(cmp.Or(inlineConjunction(condition.args[0]), condition.args[0]))
	}
	if condition.op != opOr {
		return append(list, condition)
	}
	for _, arg := range condition.args {
		list = splitDisjuncts(list, arg)
	}
	return list
}

// factorDisjunction returns the conjuncts that all operands of disjunction have, and the OR of the others, cheapest first.
func factorDisjunction(disjunction *expr) []*expr {
	var operands [][]*expr
	for _, disjunct := range splitDisjuncts(nil, disjunction) {
		operands = append(operands, splitImpliedConjuncts(disjunct))
	}
	hasEqual := func(list []*expr, e *expr) bool {
		return slices.ContainsFunc(list, func(other *expr) bool { return areEqual(e, other) })
	}
	shortest := slices.MinFunc(operands, func(a, b []*expr) int { return len(a) - len(b) })
	var common []*expr
	for _, candidate := range shortest[:min(len(shortest), maxFactoredConjunctCount)] {
		if !hasEqual(common, candidate) && !slices.ContainsFunc(operands, func(operand []*expr) bool { return !hasEqual(operand, candidate) }) {
			common = append(common, candidate)
		}
	}
	if len(common) == 0 {
		return []*expr{disjunction}
	}
	alternatives := make([]*expr, len(operands))
	for i, operand := range operands {
		if operand = slices.DeleteFunc(operand, func(e *expr) bool { return hasEqual(common, e) }); len(operand) == 0 {
			return common
		}
		alternatives[i] = newLogical(opAnd, operand...)
	}
	conjuncts := append(common, newLogical(opOr, alternatives...))
	slices.SortStableFunc(conjuncts, func(a, b *expr) int { return cmp.Compare(estimateRowCost(a), estimateRowCost(b)) })
	return conjuncts
}

// splitConditionsWithCalls applies splitImpliedConjuncts to those of conjuncts that call a routine.
func splitConditionsWithCalls(conjuncts []*expr) (split []*expr) {
	for _, conjunct := range conjuncts {
		if conjunct.contains(isRoutineCall) {
			split = append(split, splitImpliedConjuncts(conjunct)...)
		} else {
			split = append(split, conjunct)
		}
	}
	return split
}

package plan

import (
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// generate returns the closure that evaluates e.
func (b *compiler) generate(e *expr) eval.Expr {
	if e.generated == nil {
		e.generated = b.addCharges(e, redactDefaultErrors(e.randomDefaultColumn, b.generateNode(e)))
	}
	return e.generated
}

func (b *compiler) generateAll(exprs []*expr) []eval.Expr {
	closures := make([]eval.Expr, len(exprs))
	for i, e := range exprs {
		closures[i] = b.generate(e)
	}
	return closures
}

// evaluateAll stores the value of each of exprs in results.
func evaluateAll(c *eval.Context, exprs []eval.Expr, results []value.Value) (err error) {
	for i, evaluate := range exprs {
		if results[i], err = evaluate(c); err != nil {
			return err
		}
	}
	return nil
}

// generateNode returns a closure that refers to no expr, so that a plan does not retain its syntax trees.
func (b *compiler) generateNode(e *expr) eval.Expr {
	if e.isComputation() {
		return b.generateComputation(e)
	}
	switch e.op {
	case opConstant:
		constant := e.constant
		return func(*eval.Context) (value.Value, error) { return constant, nil }
	case opParameter, opVariable:
		slot := e.slot
		return func(c *eval.Context) (value.Value, error) { return c.Slots[slot], nil }
	case opColumn:
		register := e.column.register
		if e.column.mayHoldFailure {
			return func(c *eval.Context) (value.Value, error) { return c.Row[register], c.Row[register].GetFailure() }
		}
		return func(c *eval.Context) (value.Value, error) { return c.Row[register], nil }
	case opFunction:
		if b.hasVariableCost(e) {
			return b.generateChargedCall(e)
		}
		return b.generateCall(e)
	case opAnd, opOr:
		return generateConnective(b.generateAll(e.args), e.op == opOr)
	case opNot:
		return generateNot(b.generate(e.args[0]))
	case opIsNull:
		return generateNullTest(b.generate(e.args[0]))
	case opCase:
		return generateCase(b.generateAll(e.args))
	case opCoalesce:
		return generateCoalesce(b.generateAll(e.args))
	case opLet:
		return generateLet(e.column.register, b.generate(e.args[0]), b.generate(e.args[1]))
	case opRoutine:
		return b.generateRoutineCall(e)
	case opSubquery:
		return b.generateSubquery(e)
	case opPlain:
		return generatePlain(b.generate(e.args[0]))
	default:
		return b.generateComputation(e)
	}
}

// leaf is an operand that is read without a call: a register, a slot or a constant.
type leaf struct {
	op       operation
	index    int
	constant value.Value
}

func newLeaf(e *expr) (leaf, bool) {
	switch e.op {
	case opColumn:
		return leaf{op: opColumn, index: e.column.register}, !e.column.mayHoldFailure
	case opParameter, opVariable:
		return leaf{op: opVariable, index: e.slot}, true
	}
	return leaf{op: opConstant, constant: e.constant}, e.op == opConstant
}

func (l *leaf) read(c *eval.Context) value.Value {
	switch l.op {
	case opColumn:
		return c.Row[l.index]
	case opVariable:
		return c.Slots[l.index]
	}
	return l.constant
}

func (b *compiler) generateCall(e *expr) eval.Expr {
	function, isStrict := e.function, e.function.IsStrict
	switch {
	case function.Unary != nil:
		apply, operand := function.Unary, b.generateOperand(e, 0)
		return func(c *eval.Context) (value.Value, error) {
			x, err := operand(c)
			if err != nil || isStrict && x.IsNull() {
				return value.Null, err
			}
			return apply(&c.Environment, x)
		}
	case function.Binary != nil:
		return b.generateBinaryCall(e)
	}
	apply, args := function.Variadic, b.generateAll(e.args)
	return func(c *eval.Context) (result value.Value, err error) {
		arguments := c.PushValues(len(args))
		if err = evaluateAll(c, args, arguments); err == nil && (!isStrict || !slices.ContainsFunc(arguments, value.Value.IsNull)) {
			result, err = apply(&c.Environment, arguments)
		}
		c.PopValues(arguments)
		return result, err
	}
}

func (b *compiler) generateBinaryCall(e *expr) eval.Expr {
	apply, isStrict := e.function.Binary, e.function.IsStrict
	leftLeaf, isLeftLeaf := newLeaf(e.args[0])
	if rightLeaf, isRightLeaf := newLeaf(e.args[1]); isLeftLeaf && isRightLeaf && !slices.ContainsFunc(e.args, mayBeLarge) {
		return func(c *eval.Context) (value.Value, error) {
			x, y := leftLeaf.read(c), rightLeaf.read(c)
			if isStrict && (x.IsNull() || y.IsNull()) {
				return value.Null, nil
			}
			return apply(&c.Environment, x, y)
		}
	}
	evaluateLeft, evaluateRight := b.generateOperand(e, 0), b.generateOperand(e, 1)
	return func(c *eval.Context) (value.Value, error) {
		x, err := evaluateLeft(c)
		if err != nil {
			return value.Null, err
		}
		y, err := evaluateRight(c)
		if err != nil || isStrict && (x.IsNull() || y.IsNull()) {
			return value.Null, err
		}
		return apply(&c.Environment, x, y)
	}
}

// generateConnective generates OR if decisive is true, and AND if it is false.
func generateConnective(args []eval.Expr, decisive bool) eval.Expr {
	return func(c *eval.Context) (value.Value, error) {
		result := value.NewBool(!decisive)
		for _, arg := range args {
			switch v, err := arg(c); {
			case err != nil:
				return value.Null, err
			case v.IsNull():
				result = v
			case v.GetBool() == decisive:
				return v, nil
			}
		}
		return result, nil
	}
}

func generateNot(operand eval.Expr) eval.Expr {
	return func(c *eval.Context) (value.Value, error) {
		v, err := operand(c)
		if err != nil || v.IsNull() {
			return value.Null, err
		}
		return value.NewBool(!v.GetBool()), nil
	}
}

func generateNullTest(operand eval.Expr) eval.Expr {
	return func(c *eval.Context) (value.Value, error) {
		v, err := operand(c)
		return value.NewBool(v.IsNull()), err
	}
}

func generateCase(args []eval.Expr) eval.Expr {
	last := len(args) - 1
	return func(c *eval.Context) (value.Value, error) {
		for i := 0; i < last; i += 2 {
			condition, err := args[i](c)
			if err != nil {
				return value.Null, err
			}
			if condition.GetBool() {
				return args[i+1](c)
			}
		}
		return args[last](c)
	}
}

func generateCoalesce(args []eval.Expr) eval.Expr {
	return func(c *eval.Context) (value.Value, error) {
		for _, arg := range args {
			if v, err := arg(c); err != nil || !v.IsNull() {
				return v, err
			}
		}
		return value.Null, nil
	}
}

func generateLet(register int, operand, body eval.Expr) eval.Expr {
	return func(c *eval.Context) (v value.Value, err error) {
		if c.Row[register], err = operand(c); err != nil {
			return value.Null, err
		}
		return body(c)
	}
}

func generatePlain(operand eval.Expr) eval.Expr {
	return func(c *eval.Context) (value.Value, error) {
		v, err := operand(c)
		if err != nil {
			return value.Null, err
		}
		return c.Resolve(v)
	}
}

// filter is a list of conditions that must all be true.
type filter []eval.Expr

// generateFilter tests shared conjuncts first, and those with subqueries last among them. The personal
// conjuncts form one branch, so that only rows that pass the others need their values, and other
// regions learn one bit. Volatile conjuncts follow that branch, so that they have no effect for a row that it rejects.
// A call of a routine with side effects also follows the conjuncts that PostgreSQL finds cheaper.
// The others keep their written order around it.
func (b *compiler) generateFilter(conjuncts []*expr) filter {
	if !b.scope.IsBeforeVersion3 && slices.ContainsFunc(conjuncts, func(e *expr) bool { return e.contains(isCallWithSideEffects) }) {
		conjuncts = splitInlinedCalls(conjuncts)
		b.recordStableReads(conjuncts)
	}
	if b.scope.ClusterVersion >= 6 {
		conjuncts = hashLists(b, conjuncts)
	}
	var simple, nested, personal, volatile []*expr
	defersVolatile := hasPersonal(conjuncts) && !b.scope.IsBeforeVersion3
	followsSideEffects, minCallCost := false, math.Inf(1)
	for _, conjunct := range conjuncts {
		switch {
		case conjunct.isPersonal():
			personal = append(personal, conjunct)
		case !b.scope.IsBeforeVersion3 && conjunct.contains(isCallWithSideEffects):
			volatile, followsSideEffects = append(volatile, conjunct), true
			minCallCost = min(minCallCost, estimateRowCost(conjunct))
		case conjunct.isVolatile && defersVolatile, followsSideEffects && !isCheaperConjunct(conjunct, minCallCost):
			volatile = append(volatile, conjunct)
		case conjunct.hasSubquery():
			nested = append(nested, conjunct)
		default:
			simple = append(simple, conjunct)
		}
	}
	if len(personal) > 0 {
		nested = append(nested, b.newBranch(newLogical(opAnd, personal...)))
	}
	return b.generateAll(slices.Concat(simple, nested, volatile))
}

func isRoutineCall(e *expr) bool { return e.op == opRoutine }

func isCallWithSideEffects(e *expr) bool {
	return isRoutineCall(e) && e.routine.hasSideEffects()
}

func (f filter) accepts(c *eval.Context) (bool, error) {
	for _, condition := range f {
		if v, err := condition(c); err != nil || !v.GetBool() {
			return false, err
		}
	}
	return true, nil
}

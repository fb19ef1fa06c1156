package plan

import (
	"slices"
	"strconv"

	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Every replica evaluates the inputs of a computation before its body runs. So if an operand of a personal AND or OR has an
// input that may fail or write, the operands before it form a branch that decides whether to evaluate that input.

// shortCircuit skips the inputs from middleIndex to endIndex if the operands with the inputs from startIndex to middleIndex
// have the value decisive.
type shortCircuit struct {
	startIndex, middleIndex, endIndex int
	decisive                          bool
	// condition is the body of those operands, and site its site. It is nil if each of them is a shared input.
	condition eval.Expr
	site      eval.Site
}

var comparisonOperators = []string{"=", "<>", "<", "<=", ">", ">="}

// hasInertInputs reports whether evaluating the inputs of e, a part of a computation, can neither fail nor have an effect.
func hasInertInputs(e *expr) bool {
	return !e.contains(func(node *expr) bool {
		switch node.op {
		case opAnd, opOr, opNot, opIsNull, opCoalesce:
			// Outside a computation, a personal operand is a computation of its own, which may fail.
			return !node.isComputation() && slices.ContainsFunc(node.args, (*expr).isComputation)
		case opFunction:
			return !node.isComputation() && !slices.Contains(comparisonOperators, node.name)
		default:
			return node.mayFail()
		}
	})
}

// extractOperands is extractBody for the operands of e, a personal AND or OR.
func (p *computation) extractOperands(e *expr, isTested bool) []*expr {
	lastGuardedIndex := 0
	for i, arg := range e.args {
		if !hasInertInputs(arg) {
			lastGuardedIndex = i
		}
	}
	args, firstUntested, startIndex := make([]*expr, len(e.args)), 0, len(p.inputs)
	var ownIndexes []int
	for i, arg := range e.args {
		if i > 0 && !hasInertInputs(arg) {
			circuit := shortCircuit{startIndex: startIndex, middleIndex: len(p.inputs), decisive: e.op == opOr}
			if hasPersonal(e.args[firstUntested:i]) {
				circuit.condition = p.compiler.generate(newLogical(e.op, args[firstUntested:i]...))
				circuit.site = eval.NewSite(p.description.String() + " short circuit from " + strconv.Itoa(startIndex))
				p.compiler.summary.Branches = true
			}
			ownIndexes, p.shortCircuits = append(ownIndexes, len(p.shortCircuits)), append(p.shortCircuits, circuit)
			firstUntested, startIndex = i, len(p.inputs)
		}
		args[i] = p.extractBody(arg, isTested || i < lastGuardedIndex)
	}
	for _, index := range ownIndexes {
		p.shortCircuits[index].endIndex = len(p.inputs)
	}
	return args
}

// computationInputs evaluates the inputs of a computation.
type computationInputs struct {
	exprs []eval.Expr
	// shortCircuits is in the order of middleIndex.
	shortCircuits []shortCircuit
	check         comparisonCheck
}

// evaluateReached stores the inputs that the body will read in arguments. The others stay NULL.
func (n *computationInputs) evaluateReached(c *eval.Context, arguments []value.Value) error {
	nextIndex := 0
	for i := range n.shortCircuits {
		circuit := &n.shortCircuits[i]
		if circuit.middleIndex < nextIndex {
			continue
		}
		if err := evaluateAll(c, n.exprs[nextIndex:circuit.middleIndex], arguments[nextIndex:]); err != nil {
			return err
		}
		isDecided, err := n.testShortCircuit(c, circuit, arguments)
		if err != nil {
			return err
		}
		if nextIndex = circuit.middleIndex; isDecided {
			nextIndex = circuit.endIndex
		}
	}
	return evaluateAll(c, n.exprs[nextIndex:], arguments[nextIndex:])
}

func (n *computationInputs) testShortCircuit(c *eval.Context, circuit *shortCircuit, arguments []value.Value) (bool, error) {
	isDecisive := func(v value.Value) bool { return !v.IsNull() && v.GetBool() == circuit.decisive }
	if circuit.condition == nil {
		return slices.ContainsFunc(arguments[circuit.startIndex:circuit.middleIndex], isDecisive), nil
	}
	outcome, err := c.Compute(circuit.site, arguments[circuit.startIndex:circuit.middleIndex], func() (eval.Outcome, error) {
		result, err := evaluateResolved(c, circuit.condition, arguments[:circuit.middleIndex])
		return eval.Outcome{Disclosed: value.NewBool(isDecisive(result))}, err
	})
	n.check.recordOutcome(c, arguments, outcome, err)
	return outcome.GetBool(), err
}

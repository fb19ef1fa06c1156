package plan

import (
	"cmp"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// One step is this much work of an expression. The rates are part of the program format.
const (
	elementsPerStep = 16
	// movedBytesPerStep and processedBytesPerStep apply to the arguments and the result of a function.
	movedBytesPerStep     = 1024
	processedBytesPerStep = 128
	// operationsPerStep applies to operators and operands of constant cost.
	operationsPerStep = 32
)

// minRetainedBytes is the size of an argument from which a much smaller result is copied out of it.
const minRetainedBytes = 4096

// detachResult returns a result that does not retain a much larger argument, of argumentSize bytes.
func detachResult(result value.Value, argumentSize int) value.Value {
	if argumentSize >= minRetainedBytes && result.GetSize() < argumentSize/2 {
		return result.Clone()
	}
	return result
}

// maxFoldedStepCount bounds the work of one call on constants at compile time, which no budget covers.
const maxFoldedStepCount = 1 << 12

var errTooCostlyToFold = errors.New("the call exceeds maxFoldedStepCount")

// foldingMeter is the builtin.Meter of such a call.
type foldingMeter struct{ stepCount int }

// ChargeSteps implements builtin.Meter.
func (m *foldingMeter) ChargeSteps(count int) error {
	if m.stepCount += count; m.stepCount > maxFoldedStepCount {
		return errTooCostlyToFold
	}
	return nil
}

// CheckInterrupt implements builtin.Meter.
func (*foldingMeter) CheckInterrupt() error { return nil }

var (
	constantTimeArrayFunctions = []string{"[]", "cardinality", "array_length", "array_lower", "array_upper"}
	// copyingFunctions run at the speed of memory.
	copyingFunctions = []string{"||", "concat", "repeat", "octet_length", "starts_with", "array_append", "array_prepend", "array_cat"}
)

func hasUnboundedSize(e *expr) bool {
	kind := e.typ.Kind
	return kind.IsArray() || kind.IsText() && kind != value.Region || kind == value.Bytea || kind == value.JSONB || kind == value.JSON
}

func mayBeLarge(e *expr) bool {
	return hasUnboundedSize(e) || e.typ.Kind == value.Numeric || e.typ.Kind == value.Record
}

func isComputed(e *expr) bool {
	_, isLeaf := newLeaf(e)
	return !isLeaf
}

func (e *expr) isComparison() bool {
	return commutedComparisons[e.name] != "" || e.name == "<>" || e.name == inListName
}

// hasVariableCost reports whether e, a call, needs generateChargedCall: it may do more work than reading its operands,
// or must hold one large operand while it computes another.
func (b *compiler) hasVariableCost(e *expr) bool {
	switch {
	case e.function.HasVariableCost && b.scope.ClusterVersion >= 5:
		return true
	case slices.ContainsFunc(e.args, func(arg *expr) bool { return arg.typ.Kind.IsArray() }):
		return !slices.Contains(constantTimeArrayFunctions, e.name)
	case e.typ.Kind == value.Numeric && slices.Contains([]string{"^", "power", "pow", "exp", "ln", "sqrt"}, e.name):
		return true
	case !e.isComparison() && (hasUnboundedSize(e) || slices.ContainsFunc(e.args, hasUnboundedSize)):
		return true
	case b.scope.IsVersion1 || len(e.args) != 2:
		return false
	}
	return e.name == "round" || e.name == "trunc" || hasUnboundedSize(e.args[0]) && isComputed(e.args[0]) && isComputed(e.args[1])
}

// generateChargedCall charges steps for the arguments and the result of e, so that the step budget and
// statement_timeout bound its time. The size of a personal value is not public, and a replica never
// visits it, so it is not charged.
func (b *compiler) generateChargedCall(e *expr) eval.Expr {
	args, function, isVersion1 := b.generateAll(e.args), e.function, b.scope.IsVersion1
	b.locality.isUnknown = true
	bytesPerStep := processedBytesPerStep
	if isVersion1 || e.isComparison() || slices.Contains(copyingFunctions, e.name) {
		bytesPerStep = movedBytesPerStep
	}
	call := func(c *eval.Context, arguments []value.Value) (value.Value, error) {
		result, err := function.Call(&c.Environment, arguments)
		reportedCount := c.TakeSteps()
		if err == nil {
			// One pattern match or power can take a second on small arguments.
			err = c.CheckInterrupt()
		}
		if c.HasPersonalArguments || isVersion1 && err != nil {
			return result, err
		}
		stepCount, largestSize := result.GetSize()/bytesPerStep, 0
		for _, argument := range arguments {
			largestSize = max(largestSize, argument.GetSize())
			if stepCount += argument.GetSize() / bytesPerStep; argument.GetKind() == value.Array {
				stepCount += argument.GetLength() / elementsPerStep
			}
		}
		if !isVersion1 {
			stepCount += reportedCount
		}
		return detachResult(result, largestSize), cmp.Or(c.ChargeSteps(stepCount), err)
	}
	return func(c *eval.Context) (value.Value, error) { return callRoutine(c, args, call) }
}

// generateOperand generates the argument of a call at index.
func (b *compiler) generateOperand(call *expr, index int) eval.Expr {
	operand := call.args[index]
	if !isComputed(operand) && slices.Contains(constantTimeArrayFunctions, call.name) {
		return b.generateNode(operand)
	}
	return b.generate(operand)
}

// addCharges wraps evaluate, the closure of e. It charges for the reading of a large result here, where the value is
// produced, which covers every operator that compares, sorts, hashes or aggregates it.
func (b *compiler) addCharges(e *expr, evaluate eval.Expr) eval.Expr {
	if b.scope.IsVersion1 {
		return evaluate
	}
	operationCount := 1
	for _, arg := range e.args {
		operationCount += max(arg.unchargedOperationCount, 1)
	}
	stepCount, allocates := operationCount/operationsPerStep, isComputed(e)
	e.unchargedOperationCount = operationCount % operationsPerStep
	if stepCount == 0 && !mayBeLarge(e) {
		return evaluate
	}
	return func(c *eval.Context) (value.Value, error) {
		if stepCount > 0 {
			if err := c.ChargeSteps(stepCount); err != nil {
				return value.Null, err
			}
		}
		v, err := evaluate(c)
		if err != nil || !v.IsLarge() {
			return v, err
		}
		if allocates {
			err = c.ChargeAllocation(v)
		}
		return v, cmp.Or(err, c.ChargeRead(v))
	}
}

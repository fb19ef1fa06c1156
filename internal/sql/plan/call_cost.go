package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// One step is this many array elements of a function's arguments, or bytes of its arguments and result.
const (
	elementsPerStep = 16
	bytesPerStep    = 1024
)

func hasUnboundedSize(e *expr) bool {
	kind := e.typ.Kind
	return kind.IsArray() || kind.IsText() && kind != value.Region || kind == value.Bytea || kind == value.JSONB || kind == value.JSON
}

// hasVariableCost reports whether e, a call, takes time in proportion to the size of a value. Comparisons
// of strings are left out: they are frequent, and run at the speed of memory.
func (e *expr) hasVariableCost() bool {
	if slices.ContainsFunc(e.args, func(arg *expr) bool { return arg.typ.Kind.IsArray() }) {
		return !slices.Contains([]string{"[]", "cardinality", "array_length", "array_lower", "array_upper"}, e.name)
	}
	if e.typ.Kind == value.Numeric && slices.Contains([]string{"^", "power", "pow", "exp", "ln", "sqrt"}, e.name) {
		return true
	}
	isComparison := commutedComparisons[e.name] != "" || e.name == "<>" || e.name == inListName
	return !isComparison && (hasUnboundedSize(e) || slices.ContainsFunc(e.args, hasUnboundedSize))
}

// generateChargedCall charges steps for the arguments and the result of e, so that the step budget and
// statement_timeout bound its time. The size of a personal value is not public, and a replica never
// visits it, so it is not charged.
func (b *compiler) generateChargedCall(e *expr) eval.Expr {
	args, function := b.generateAll(e.args), e.function
	call := func(c *eval.Context, arguments []value.Value) (value.Value, error) {
		result, err := function.Call(&c.Environment, arguments)
		if err == nil && c.Interrupt != nil {
			// One pattern match or power can take a second on small arguments.
			err = c.Interrupt()
		}
		if err != nil || c.HasPersonalArguments {
			return result, err
		}
		stepCount := result.GetSize() / bytesPerStep
		for _, argument := range arguments {
			if stepCount += argument.GetSize() / bytesPerStep; argument.GetKind() == value.Array {
				stepCount += argument.GetLength() / elementsPerStep
			}
		}
		for ; err == nil && stepCount > 0; stepCount-- {
			err = c.ChargeStep()
		}
		return result, err
	}
	return func(c *eval.Context) (value.Value, error) { return callRoutine(c, args, call) }
}

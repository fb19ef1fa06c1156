package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// partialFunctions return NULL for some arguments that are not NULL. Nullness is public, so each is a condition.
var partialFunctions = []string{
	"jsonb_path_query_first", "json_extract_path", "json_extract_path_text", "jsonb_extract_path", "jsonb_extract_path_text",
	"NULLIF", "->", "->>", "#>", "#>>", "[]", "array_position", "array_length", "array_lower", "array_upper", "regexp_match",
}

func isPartialCall(e *expr) bool {
	return e.op == opFunction && (slices.Contains(partialFunctions, e.name) || e.name == "substring" && e.args[1].typ.Kind.IsText())
}

// isSharedData reports whether input, an input of a computation, is a value that other regions know. A
// boolean adds nothing to a branch, and a constant is syntax, since no literal meets a personal value.
func isSharedData(input *expr) bool {
	return !input.isPersonal() && input.typ.Kind != value.Bool && input.op != opConstant
}

// comparisonCheck finds the executions of one computation that compare a personal value with shared data.
type comparisonCheck struct {
	// testedIndexes lists the inputs that a public outcome depends on.
	testedIndexes               []int
	hasSharedInput, testsShared bool
}

func (k *comparisonCheck) addInput(index int, input *expr, isTested bool) {
	k.hasSharedInput = k.hasSharedInput || isSharedData(input)
	if isTested {
		k.testedIndexes, k.testsShared = append(k.testedIndexes, index), k.testsShared || isSharedData(input)
	}
}

// recordOutcome takes the inputs and the results of eval.Context.Compute.
func (k *comparisonCheck) recordOutcome(c *eval.Context, inputs []value.Value, result value.Value, err error) {
	if !k.hasSharedInput && !c.HasMixed(inputs...) {
		return
	}
	c.MarkMixed(result)
	// A failure is a public outcome of any function, and so is a NULL from one that partialFunctions lacks.
	isUnexpectedNull := err == nil && result.IsNull() && len(k.testedIndexes) == 0 && !slices.ContainsFunc(inputs, value.Value.IsNull)
	isRevealing := isUnexpectedNull || eval.FindRecoverableError(err) != nil
	if isRevealing || k.testsShared || slices.ContainsFunc(k.testedIndexes, func(index int) bool { return c.HasMixed(inputs[index]) }) {
		c.RecordComparison()
	}
}

// MayCompareWithShared reports whether some execution may compare a personal value with shared data.
func (e Effects) MayCompareWithShared() bool { return e.MixesShared && (e.Branches || e.TestsPersonal) }

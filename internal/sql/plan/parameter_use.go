package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// parameterUse is how a statement uses one parameter of a number kind. It gives Scope.ConvertedKinds.
type parameterUse struct {
	readCount, conversionCount int
	// target is the kind of all conversions, unless hasMixedTargets is set.
	target          value.Kind
	hasMixedTargets bool
	// widened is a wider kind for which the call that reads the parameter has the same result, or Unknown.
	widened value.Kind
}

// widenableOperators have the same result for (bigint, bigint) as for bigint and a narrower integer.
var widenableOperators = []string{"=", "<>", "<", "<=", ">", ">=", "+", "-", "*", "/", "%", "IS DISTINCT FROM"}

// findParameterUse returns nil unless e is a parameter of a number kind that has not been converted.
func (b *compiler) findParameterUse(e *expr) *parameterUse {
	if e.op != opParameter || !e.typ.Kind.IsNumber() || e.typ.Kind != b.scope.Parameters[e.slot].Kind {
		return nil
	}
	return &b.parameterUses[e.slot]
}

func (b *compiler) recordConversion(e *expr, target value.Kind) {
	if use := b.findParameterUse(e); use != nil {
		use.hasMixedTargets = use.hasMixedTargets || use.conversionCount > 0 && use.target != target
		use.target = target
		use.conversionCount++
	}
}

func (b *compiler) recordWidenings(name string, function *builtin.Function, args []*expr) {
	for i, arg := range args {
		switch use := b.findParameterUse(arg); {
		case use == nil || !arg.typ.Kind.IsInteger():
		case function.AcceptsAnyType(i), len(args) == 2 && isExactAsNumeric(name, args[1-i]):
			use.widened = value.Numeric
		case len(args) == 2 && args[1-i].typ.Kind == value.Int8 && slices.Contains(widenableOperators, name):
			use.widened = value.Int8
		}
	}
}

// isExactAsNumeric reports whether comparing other with an integer has the same result, and uses the
// same index, as comparing it with that integer as a numeric.
func isExactAsNumeric(operator string, other *expr) bool {
	if commutedComparisons[operator] == "" && operator != "<>" || !other.typ.Kind.IsInteger() {
		return false
	}
	if operator != "=" || other.isPersonal() || other.op != opColumn || other.column.relation.definition == nil {
		return true
	}
	return !slices.ContainsFunc(other.column.relation.definition.Indexes, func(index *catalog.Index) bool {
		return slices.Contains(index.Columns, other.column.getOrdinal())
	})
}

// recordAssignedOperands widens the operands of e, which is assigned to target. An integer sum,
// difference or product that is stored as a bigint has the same value as a numeric one.
func (b *compiler) recordAssignedOperands(e *expr, target value.Kind) {
	if target != value.Int8 || e.op != opFunction || !e.typ.Kind.IsInteger() || e.name != "+" && e.name != "-" && e.name != "*" {
		return
	}
	b.widenToNumeric(e.args)
}

func (b *compiler) widenToNumeric(args []*expr) {
	for _, arg := range args {
		if use := b.findParameterUse(arg); use != nil {
			use.widened = value.Numeric
		}
	}
}

func (b *compiler) listConvertedKinds() []value.Kind {
	kinds := make([]value.Kind, len(b.parameterUses))
	for i, use := range b.parameterUses {
		switch {
		case use.conversionCount < max(use.readCount, 1) || use.hasMixedTargets:
			kinds[i] = b.scope.Parameters[i].Kind
		case use.conversionCount == 1 && use.widened != value.Unknown:
			kinds[i] = use.widened
		default:
			kinds[i] = use.target
		}
	}
	return kinds
}

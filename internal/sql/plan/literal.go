package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// The string in 'x' BETWEEN a AND b, or in 'x' IN (a, b), gets a type from each comparison. A parameter has one
// type, so a lifted literal that needs several stays text, and each use converts it.

// mayHaveSeveralTypes reports whether the parameter in slot stands for a literal that each use may convert.
func (b *compiler) mayHaveSeveralTypes(slot int) bool {
	return slot >= len(b.scope.Parameters)-b.scope.LiteralCount && !b.scope.IsBeforeVersion3
}

// bindRepeatedOperand is bindOperand for an operand of several comparisons. Its string literals have no type, even if
// an equal expression, as in GROUP BY, has given their parameter one.
func (b *compiler) bindRepeatedOperand(node *pg_query.Node) operand {
	bound := b.bindOperand(node)
	for _, field := range append([]*pg_query.Node{node}, node.GetRowExpr().GetArgs()...) {
		slot := int(field.GetParamRef().GetNumber()) - 1
		if slot < 0 || slot >= len(b.scope.DeclaredParameters) || b.scope.DeclaredParameters[slot].Kind != value.Unknown || !b.mayHaveSeveralTypes(slot) {
			continue
		}
		for i, e := range bound.fields {
			if e.op == opParameter && e.slot == slot {
				bound.fields[i] = e.withType(value.Type{IsPersonal: e.isPersonal()})
			}
		}
	}
	return bound
}

// bindComparisons returns the result of bind, which compares a repeated operand. If that finds a literal to have
// several types, it binds again, since its first comparison lacks the conversion that an equal expression will get.
func (b *compiler) bindComparisons(bind func() *expr) *expr {
	literalCount := len(b.scope.LiteralKinds)
	if e := bind(); len(b.scope.LiteralKinds) == literalCount {
		return e
	}
	return bind()
}

// recordLiteralUse notes that the untyped parameter in slot is used as a kind. It returns true if the slot holds
// text, which the caller must convert.
func (b *compiler) recordLiteralUse(slot int, kind value.Kind) bool {
	parameter, kinds := &b.scope.Parameters[slot], b.scope.LiteralKinds[slot]
	if kinds == nil {
		if parameter.Kind == value.Unknown || parameter.Kind == kind || !b.mayHaveSeveralTypes(slot) {
			return false
		}
		parameter.Kind, parameter.Modifier, b.hasChangedParameters = value.Text, 0, true
	}
	if b.scope.LiteralKinds == nil {
		b.scope.LiteralKinds = map[int][]value.Kind{}
	}
	if !slices.Contains(kinds, kind) {
		b.scope.LiteralKinds[slot] = append(kinds, kind)
	}
	return true
}

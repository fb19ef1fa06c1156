package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// bindListComparison compares a value with each element of a list: IN, NOT IN, ANY and ALL. If none is
// a row, it passes the value and the elements to compareScalars, which may return nil to have each compared separately.
func (b *compiler) bindListComparison(name string, isAny bool, testedNode *pg_query.Node, nodes []*pg_query.Node, compareScalars func(string, bool, []*expr) *expr) *expr {
	tested := b.bindRepeatedOperand(testedNode)
	elements := make([]operand, len(nodes))
	scalars, hasRow := slices.Clone(tested.fields), tested.isRow
	for i, node := range nodes {
		elements[i] = b.bindOperand(node)
		scalars, hasRow = append(scalars, elements[i].fields...), hasRow || elements[i].isRow
	}
	if b.scope.IsVersion1 {
		compareScalars = b.newListComparison
	}
	if !hasRow {
		if comparison := compareScalars(name, isAny, scalars); comparison != nil {
			return comparison
		}
	}
	comparisons := make([]*expr, len(elements))
	for i, element := range elements {
		comparisons[i] = b.coerceForClause(b.compareOperands(name, tested, element), boolType, "IN")
	}
	return combineComparisons(isAny, comparisons)
}

func combineComparisons(isAny bool, comparisons []*expr) *expr {
	if isAny {
		return newLogical(opOr, comparisons...)
	}
	return newLogical(opAnd, comparisons...)
}

// newInComparison binds `args[0] IN (args[1:])`. As in PostgreSQL, an element that reads a column of the
// current query is compared separately, and takes no part in choosing the type of the others.
func (b *compiler) newInComparison(name string, isAny bool, args []*expr) *expr {
	tested := args[0]
	if !slices.ContainsFunc(args, func(arg *expr) bool {
		kind := arg.typ.Kind
		return kind != value.Unknown && kind != tested.typ.Kind && (kind.IsFloat() || !haveSameEncoding(kind, tested.typ.Kind))
	}) {
		return b.newListComparison(name, isAny, args) // the same comparisons, in a form that can use an index
	}
	separate, listed := partition(args[1:], b.readsCurrentQuery)
	list := b.newListComparison(name, isAny, append([]*expr{tested}, listed...))
	if list == nil {
		return nil
	}
	comparisons := []*expr{list}
	for _, element := range separate {
		comparisons = append(comparisons, b.newOperator(name, tested, element))
	}
	return combineComparisons(isAny, comparisons)
}

func (b *compiler) readsCurrentQuery(e *expr) bool {
	for read := range e.iterateColumns() {
		if q := b.names.level.query; q == nil || read.relation.id >= q.firstRelationID {
			return true
		}
	}
	return false
}

// newConstructorComparison binds `args[0] name ANY (ARRAY[args[1:]])`, or ALL. The elements alone decide their type.
func (b *compiler) newConstructorComparison(name string, isAny bool, args []*expr) *expr {
	common := abortOnError(builtin.SelectCommonType("ARRAY", listTypes(args[1:])))
	if common.Kind.IsArray() {
		abortWith(value.NewDimensionError())
	}
	return b.compareWithElements(name, isAny, args, common)
}

// newListComparison compares args[0] with the rest in one call. It returns nil if they have no common type,
// or there are fewer than two others.
func (b *compiler) newListComparison(name string, isAny bool, args []*expr) *expr {
	common, err := builtin.SelectCommonType("IN", listTypes(args))
	if len(args) <= 2 || err != nil || slices.ContainsFunc(args, func(arg *expr) bool {
		return !builtin.CanCast(arg.typ.GetBase(), common, builtin.Implicit)
	}) {
		return nil
	}
	return b.compareWithElements(name, isAny, args, common)
}

// compareWithElements compares args[0] with the rest, which it converts to common.
func (b *compiler) compareWithElements(name string, isAny bool, args []*expr, common value.Type) *expr {
	common = common.RemoveModifier()
	comparison := b.applyCollation(abortOnError(builtin.ResolveOperator(name, args[0].typ.GetBase(), common)), args...)
	if comparison.Result.Kind != value.Bool {
		abort(sqlerr.WrongObjectType, "op ANY/ALL (array) requires operator to yield boolean")
	}
	if common.Kind.IsInteger() && isExactAsNumeric(name, args[0]) {
		b.widenToNumeric(args[1:])
	}
	args[0] = b.coerce(b.widenComparedDate(args[0], comparison.Parameters[0], comparison), comparison.Parameters[0], builtin.Implicit)
	for i, element := range args[1:] {
		if args[i+1] = b.coerce(element, common, builtin.Implicit); comparison.Parameters[1] != common {
			args[i+1] = b.coerce(b.widenComparedDate(args[i+1], comparison.Parameters[1], comparison), comparison.Parameters[1], builtin.Implicit)
		}
	}
	compare := getBinary(comparison)
	compareAll := func(env *builtin.Environment, arguments []value.Value) (value.Value, error) {
		return compareQuantified(env, compare, isAny, arguments[0], len(arguments)-1, func(index int) value.Value { return arguments[index+1] })
	}
	return b.newCall(name+formatQuantifier(isAny), &builtin.Function{Result: boolType, Volatility: comparison.Volatility, HasCollationC: comparison.HasCollationC, Variadic: compareAll}, args...)
}

package plan

import (
	"slices"
	"strconv"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A program must not reveal whether a personal number is an integer, so it declares both kinds as numeric.
// Where they differ in meaning, as in age / 2 and age / 2.0, one more personal argument selects the operation.

// OperationKindsType marks the last of Scope.Parameters as that argument. Its plain value is a text with the
// Result of each of Scope.NumberCalls in the statement as the client wrote it.
var OperationKindsType = value.Type{Kind: value.Void, IsPersonal: true}

var (
	arithmeticOperators = []string{"+", "-", "*", "/"}
	// exactFunctions give the same number or boolean for an integer as for the equal numeric.
	exactFunctions = []string{
		"=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", inListName, "<> ALL", "NULLIF", "least", "greatest", "%", "mod", "abs", "+", "-", "ARRAY",
	}
)

// NumberCall describes a call, other than a cast, that has a number among its arguments.
type NumberCall struct {
	Result value.Kind
	// IsSelectable means that the call reads the argument of OperationKindsType, if there is one.
	IsSelectable bool

	name string
	// kinds has Unknown for an argument that may have any type.
	kinds   []value.Kind
	isExact bool
}

// CanReplace reports whether call, in which integers may have become numerics, gives the values of original.
func (call NumberCall) CanReplace(original NumberCall) bool {
	return call.name == original.name && slices.EqualFunc(call.kinds, original.kinds, func(kind, originalKind value.Kind) bool {
		return kind == originalKind || call.isExact && kind == value.Numeric && originalKind.IsInteger()
	})
}

// recordNumberCall adds the call e to Scope.NumberCalls, and returns it with its operation selectable if it needs that.
func (b *compiler) recordNumberCall(e *expr) *expr {
	if e.name == castName || !slices.ContainsFunc(e.args, func(arg *expr) bool { return arg.typ.Kind.IsNumber() }) {
		return e
	}
	call := NumberCall{Result: e.typ.Kind, name: e.name, kinds: make([]value.Kind, len(e.args))}
	for i, arg := range e.args {
		if !e.function.AcceptsAnyType(i) {
			call.kinds[i] = arg.typ.Kind
		}
	}
	call.IsSelectable = hasPersonal(e.args) && len(e.args) == 2 && e.typ.Kind == value.Numeric && slices.Contains(arithmeticOperators, e.name)
	call.isExact = call.IsSelectable || hasPersonal(e.args) && slices.Contains(exactFunctions, e.name)
	index, parameterCount := len(b.numberCalls), len(b.scope.Parameters)
	b.numberCalls = append(b.numberCalls, call)
	if !call.IsSelectable || b.scope.IsVersion1 || parameterCount == 0 || b.scope.Parameters[parameterCount-1] != OperationKindsType {
		return e
	}
	selectable := e.withArguments(e.args[0], e.args[1], b.bindParameter(parameterCount))
	selectable.name, selectable.function = e.name+strconv.Itoa(index), newSelectableOperator(e.name, e.function, index)
	return selectable
}

// newSelectableOperator returns the numeric operator, with a third argument whose byte at index may select
// the operator of that name for an integer kind.
func newSelectableOperator(name string, numeric *builtin.Function, index int) *builtin.Function {
	apply := func(env *builtin.Environment, arguments []value.Value) (value.Value, error) {
		typ := value.NewType(value.Kind(arguments[2].GetText()[index]))
		if !typ.Kind.IsInteger() {
			return numeric.Call(env, arguments[:2])
		}
		operator, err := builtin.ResolveOperator(name, typ, typ)
		var operands [2]value.Value
		for i := 0; err == nil && i < len(operands); i++ {
			operands[i], err = CastValue(arguments[i], value.Numeric, typ.Kind)
		}
		if err != nil {
			return value.Null, err
		}
		result, err := operator.Call(env, operands[:])
		if err != nil {
			return value.Null, err
		}
		return CastValue(result, typ.Kind, value.Numeric)
	}
	return &builtin.Function{Result: numeric.Result, IsStrict: true, Variadic: apply}
}

// CastValue converts a plain value as an explicit cast does.
func CastValue(plain value.Value, from, to value.Kind) (value.Value, error) {
	if from == to {
		return plain, nil
	}
	cast, err := builtin.ResolveCast(value.NewType(from), value.NewType(to), builtin.Explicit)
	if err != nil {
		return value.Null, err
	}
	return cast.Apply(&builtin.Environment{}, plain)
}

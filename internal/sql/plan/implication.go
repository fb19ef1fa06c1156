package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A client's literals are parameters, so often only an execution can tell whether its conditions imply the predicate of a partial
// index. The functions here return guards, which are conditions on the arguments under which they do.

// maxSubstitutedCount bounds the values of a list at which a predicate is evaluated.
const maxSubstitutedCount = 64

// implication is a proof that some conjuncts imply a predicate.
type implication struct {
	// guards is empty if the proof holds for all arguments.
	guards []*expr
	// premises lists the conjuncts that it uses.
	premises []*expr
}

// proveImplication returns false if it finds no arguments for which conjuncts imply predicate.
func (a *conditionAnalyzer) proveImplication(conjuncts []*expr, predicate *expr) (proof implication, isPossible bool) {
	for _, required := range splitConjuncts(nil, predicate) {
		var options []implication
		for _, conjunct := range conjuncts {
			if guards, isImplied := a.proveFromConjunct(conjunct, required); isImplied {
				options = append(options, implication{guards, []*expr{conjunct}})
			}
		}
		for i := 0; required.op == opOr && i < len(required.args); i++ {
			if option, isImplied := a.proveImplication(conjuncts, required.args[i]); isImplied {
				options = append(options, option)
			}
		}
		if len(options) == 0 {
			return implication{}, false
		}
		if index := slices.IndexFunc(options, func(option implication) bool { return len(option.guards) == 0 }); index >= 0 {
			proof.premises = append(proof.premises, options[index].premises...)
			continue
		}
		var guards []*expr
		for _, option := range options {
			guards, proof.premises = append(guards, newLogical(opAnd, option.guards...)), append(proof.premises, option.premises...)
		}
		proof.guards = append(proof.guards, newLogical(opOr, guards...))
	}
	return proof, true
}

func (a *conditionAnalyzer) proveFromConjunct(conjunct, required *expr) (guards []*expr, isPossible bool) {
	if conjunct.isPersonal() || conjunct.isVolatile {
		return nil, false
	}
	if required.op == opNot && required.args[0].op == opIsNull && a.rejectsNull(conjunct, required.args[0].args[0]) {
		return nil, true
	}
	if areEqual(conjunct, required) {
		return nil, true
	}
	if k := a.listColumnConstraints(conjunct); len(k) == 1 && k[0].subquery == nil && !k[0].isRounded && !slices.ContainsFunc(k[0].operands, isNotRepeatable) {
		if guard := a.proveFromConstraint(k[0], required); guard != nil {
			return []*expr{guard}, true
		}
	}
	if guards, isMatch := matchStoredExpression(a.compiler, conjunct, required); isMatch || conjunct.op != opOr {
		return guards, isMatch
	}
	for _, branch := range conjunct.args {
		proof, isImplied := a.proveImplication(splitConjuncts(nil, branch), required)
		if guards = append(guards, proof.guards...); !isImplied || len(guards) > maxSubstitutedCount {
			return nil, false
		}
	}
	return guards, true
}

func isNotRepeatable(e *expr) bool { return !e.isRepeatable() }

// rejectsNull reports whether conjunct is never true if tested is NULL.
func (a *conditionAnalyzer) rejectsNull(conjunct, tested *expr) bool {
	if tested.op == opColumn && slices.ContainsFunc(a.listColumnConstraints(conjunct), func(k *constraint) bool {
		return k.ordinal == tested.column.getOrdinal() && !k.isNullTest
	}) {
		return true
	}
	return conjunct.op == opFunction && conjunct.function.IsStrict && slices.ContainsFunc(conjunct.args, func(arg *expr) bool {
		return areEqual(arg, tested) || arg.op == opFunction && arg.function.IsStrict && a.rejectsNull(arg, tested)
	})
}

// hasIdenticalEquals reports whether no function can tell two equal values of kind apart, as a cast to text can 1.0 and 1.00.
func hasIdenticalEquals(kind value.Kind) bool {
	return kind.IsInteger() || haveSameEncoding(kind, value.Text) ||
		slices.Contains([]value.Kind{value.Bool, value.Enum, value.UUID, value.Bytea, value.Date, value.Timestamp, value.Timestamptz}, kind)
}

// proveFromConstraint returns the guard under which k implies required, or nil.
func (a *conditionAnalyzer) proveFromConstraint(k *constraint, required *expr) *expr {
	r, tested := a.item.relation, a.item.relation.columns[k.ordinal]
	if required.contains(func(node *expr) bool { return node.op == opColumn && node.column != tested }) {
		return nil
	}
	if k.comparison == "=" && !k.isArray && len(k.operands) <= maxSubstitutedCount && (k.isNullTest || hasIdenticalEquals(tested.Type.Kind)) &&
		required.size*len(k.operands) < maxExpressionSize/maxSubstitutedCount {
		var tests []*expr
		for _, operand := range k.operands {
			tests = append(tests, replaceColumns(required, r, func(int) *expr { return operand }))
		}
		return newLogical(opAnd, tests...)
	}
	limit := extractConstraint(required, r, a.pending)
	if limit == nil || limit.isRounded || k.isNullTest || slices.ContainsFunc(limit.operands, func(operand *expr) bool { return operand.op != opConstant }) ||
		k.comparison != "=" && k.comparison[0] != limit.comparison[0] {
		return nil
	}
	var allowed []value.Value
	for _, operand := range limit.operands {
		allowed = append(allowed, operand.constant)
	}
	if limit.isArray {
		allowed = allowed[0].ListElements()
	}
	// A strict bound at the limit stays within it.
	isArray, direction, allowsEqual := k.isArray, map[byte]int{'>': 1, '<': -1}[limit.comparison[0]], len(limit.comparison) == 2 || k.comparison == limit.comparison || limit.comparison == "="
	isOutside := func(v value.Value) bool {
		return !v.IsNull() && !slices.ContainsFunc(allowed, func(bound value.Value) bool {
			order := value.Compare(v, bound)
			return !bound.IsNull() && (order == 0 && allowsEqual || order*direction > 0)
		})
	}
	areInside := func(_ *builtin.Environment, values []value.Value) (value.Value, error) {
		if isArray {
			values = values[0].ListElements()
		}
		return value.NewBool(!slices.ContainsFunc(values, isOutside)), nil
	}
	return a.compiler.newCall("predicate test", &builtin.Function{Result: boolType, Variadic: areInside}, k.operands...)
}

// matchStoredExpression reports whether e equals stored, apart from expressions over parameters where that has constants. tests
// compares those.
func matchStoredExpression(b *compiler, e, stored *expr) (tests []*expr, isMatch bool) {
	var substitute func(e, stored *expr) *expr
	substitute = func(e, stored *expr) *expr {
		if stored.op == opConstant && e.typ.Kind == stored.typ.Kind && !e.isPersonal() && !e.isVolatile &&
			!e.contains(func(node *expr) bool { return node.op != opParameter && node.op != opFunction && node.op != opConstant }) {
			constant := stored.constant
			isSame := func(_ *builtin.Environment, v value.Value) (value.Value, error) {
				return value.NewBool(v == constant), nil
			}
			tests = append(tests, b.newCall("literal test", &builtin.Function{Result: boolType, Unary: isSame}, e))
			return stored
		}
		if len(e.args) != len(stored.args) || e.op != stored.op || e.name != stored.name {
			return e
		}
		args := slices.Clone(e.args)
		for i := range args {
			args[i] = substitute(args[i], stored.args[i])
		}
		return e.withArguments(args...)
	}
	isMatch = areEqual(substitute(e, stored), stored)
	return tests, isMatch
}

package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// castName is the expr.name of a conversion.
const castName = "::"

// coerce converts e to the base type of target. The result is personal if e is.
func (b *compiler) coerce(e *expr, target value.Type, context builtin.CastContext) *expr {
	if target.Kind == value.Unknown {
		return e
	}
	b.recordLiteralType(e, target)
	b.numberCoercions.recordCoercion(e, target.Kind, context)
	isAliasArray := target.Kind.IsArray() && target.Kind.GetElement().IsOIDAlias() && !b.scope.IsBeforeVersion4
	if (target.Kind.IsOIDAlias() || isAliasArray) && e.typ.Kind != target.Kind {
		return b.coerceToOIDAlias(e, target.GetBase(), context)
	}
	if target.Kind.HasEnum() && e.typ.GetBase() != target.GetBase() {
		return b.coerceToEnum(e, target.GetBase(), context)
	}
	if e.op == opParameter && e.typ.Kind == value.Unknown && !b.recordLiteralUse(e.slot, target.Kind) {
		if target.Kind == value.Interval && e.slot >= len(b.scope.Parameters)-b.scope.LiteralCount {
			// The modifier gives an interval literal its unit, as in INTERVAL '2' DAY.
			b.scope.Parameters[e.slot].Modifier = target.Modifier
		}
		e = b.inferParameter(e.slot, target.Kind).withCollation(e.collation)
	}
	b.recordConversion(e, target.Kind)
	target = target.GetBase()
	if e.typ.GetBase() == target {
		return e
	}
	cast := abortOnError(builtin.ResolveCast(e.typ.GetBase(), target, context))
	kinds := []value.Kind{e.typ.Kind, target.Kind}
	if slices.Contains(kinds, value.InternalChar) && slices.Contains(kinds, value.Int4) && !b.scope.IsVersion1 {
		abortUnsupported(`a cast between "char" and integer`)
	}
	if cast.Convert == nil || e.isNullConstant() {
		target.IsPersonal = e.isPersonal()
		return e.withType(target)
	}
	if e.op == opConstant && e.typ.Kind == value.Unknown {
		// A malformed literal is an error even if it is never evaluated.
		abortOnError(cast.Convert(&builtin.Environment{ProgramVersion: b.scope.ProgramVersion}, e.constant))
		if zone := b.scope.LiteralTimeZone; zone != "" && cast.Volatility != builtin.Immutable {
			converted := abortOnError(cast.Convert(&builtin.Environment{TimeZone: abortOnError(value.LoadTimeZone(zone))}, e.constant))
			return newNode(expr{op: opConstant, typ: target, constant: converted, isLiteral: e.isLiteral})
		}
	}
	function := &builtin.Function{Result: target, Volatility: cast.Volatility, MayReadClock: cast.MayReadClock, IsStrict: true, Unary: cast.Convert}
	return b.newCall(castName, function, e)
}

// inferParameter gives a parameter its kind if it has none yet, and returns a read of it.
func (b *compiler) inferParameter(slot int, kind value.Kind) *expr {
	if parameter := &b.scope.Parameters[slot]; parameter.Kind == value.Unknown {
		parameter.Kind, b.hasChangedParameters = kind, true
	}
	return b.bindParameter(slot + 1)
}

// resolveUnknown converts an untyped literal or parameter to text.
func (b *compiler) resolveUnknown(e *expr) *expr {
	if e.typ.Kind != value.Unknown {
		return e
	}
	if e.op == opParameter && !b.recordLiteralUse(e.slot, value.Text) {
		return b.inferParameter(e.slot, value.Text).withCollation(e.collation)
	}
	return b.coerce(e, textType, builtin.Implicit)
}

// coerceArguments converts each of args to its element of parameters.
func (b *compiler) coerceArguments(args []*expr, parameters []value.Type) []*expr {
	coerced := make([]*expr, len(args))
	for i, arg := range args {
		coerced[i] = b.coerce(arg, parameters[i], builtin.Implicit)
	}
	return coerced
}

// coerceForClause converts the operand of a clause that needs the type target.
func (b *compiler) coerceForClause(e *expr, target value.Type, clause string) *expr {
	if !builtin.CanCast(e.typ.GetBase(), target, builtin.Assignment) {
		abort(sqlerr.DatatypeMismatch, "argument of %s must be type %s, not type %s", clause, target, e.typ.Kind)
	}
	return b.coerce(e, target, builtin.Assignment)
}

// unify converts exprs to their common type, which is personal if one of them is.
func (b *compiler) unify(construct string, exprs []*expr) ([]*expr, value.Type) {
	common := abortOnError(builtin.SelectCommonType(construct, listTypes(exprs)))
	common.IsPersonal = hasPersonal(exprs)
	unified := make([]*expr, len(exprs))
	for i, e := range exprs {
		if !builtin.CanCast(e.typ.GetBase(), common.GetBase(), builtin.Implicit) {
			abort(sqlerr.CannotCoerce, "%s could not convert type %s to %s", construct, e.typ.Kind, common.Kind)
		}
		if unified[i] = b.coerce(e, common, builtin.Implicit); common.IsPersonal {
			unified[i] = b.conceal(unified[i])
		}
	}
	return unified, common
}

// assign converts e to the type of target, and applies the personal type check. targetKind says
// what target is, for error messages.
func (b *compiler) assign(e *expr, targetKind string, target Column, context builtin.CastContext) *expr {
	if target.Type.Kind == value.Unknown {
		e = b.resolveUnknown(e)
	} else if !builtin.CanCast(e.typ.GetBase(), target.Type.GetBase(), context) {
		abortWith(sqlerr.New(sqlerr.DatatypeMismatch, `%s "%s" is of type %s but expression is of type %s`,
			targetKind, target.Name, target.Type.Kind, e.typ.Kind).WithHint("You will need to rewrite or cast the expression."))
	}
	if e.isPersonal() && !target.Type.IsPersonal {
		abortWith(sqlerr.New(sqlerr.InsufficientPrivilege, `shared %s "%s" cannot receive a personal value`, targetKind, target.Name).
			WithHint("Give it a personal type, or wrap the value in domicile.disclose()."))
	}
	b.recordAssignedOperands(e, target.Type.Kind)
	if e = b.coerce(e, target.Type, context); target.Type.IsPersonal {
		return b.conceal(e)
	}
	return e
}

// newCall applies function to args, which have its parameter types. If one of them is personal, so is
// the result, and so are the parameters that flow into the others.
func (b *compiler) newCall(name string, function *builtin.Function, args ...*expr) *expr {
	function = b.applyDefinitionVersion(name, b.applyCollation(function, args...)).WithVolatilityOfVersion(b.scope.ProgramVersion, listTypes(args))
	e := newNode(expr{
		op: opFunction, typ: function.Result, name: name, function: function, args: args,
		isVolatile: function.Volatility == builtin.Volatile,
	})
	if function.Volatility == builtin.Volatile {
		b.volatileCount++
	}
	if !b.scope.IsBeforeVersion3 {
		e.argumentTypes = listTypes(args)
	}
	b.recordWidenings(name, function, args)
	e = b.recordNumberCall(e)
	if !hasPersonal(args) {
		return b.foldConstants(e)
	}
	if function.Volatility == builtin.Volatile {
		abortUnsupported("the volatile function %s on a personal value", name)
	}
	for _, arg := range args {
		b.markPersonal(arg)
		b.formatsPersonalDocument = b.formatsPersonalDocument || e.typ.Kind.IsText() && (arg.typ.Kind == value.JSON || arg.typ.Kind == value.JSONB)
	}
	e.typ.IsPersonal = true
	return e
}

// foldConstants evaluates an immutable call on constants. A call that fails stays, since it may never run.
func (b *compiler) foldConstants(call *expr) *expr {
	if call.function.Volatility != builtin.Immutable {
		return call
	}
	arguments := make([]value.Value, len(call.args))
	isLiteral := false
	for i, arg := range call.args {
		if arg.op != opConstant {
			return call
		}
		arguments[i], isLiteral = arg.constant, isLiteral || arg.isLiteral
	}
	result, err := call.function.Call(&builtin.Environment{ProgramVersion: b.scope.ProgramVersion, Meter: &foldingMeter{}}, arguments)
	if err != nil || result.GetSize() > maxFoldedSize {
		return call
	}
	return newNode(expr{op: opConstant, typ: call.typ, constant: result, isLiteral: isLiteral, collation: b.deriveCollation(call)})
}

// maxFoldedSize keeps large results, such as those of repeat(), out of cached plans.
const maxFoldedSize = 4096

// newLogical returns the AND, OR or NOT of booleans. A shared operand stays shared beside a personal
// one: the parameters of `id = $1 AND name = $2` are not both personal.
func newLogical(op operation, args ...*expr) *expr {
	if op != opNot && len(args) == 1 {
		return args[0]
	}
	return newNode(expr{op: op, typ: value.Type{Kind: value.Bool, IsPersonal: hasPersonal(args)}, args: args})
}

package plan

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// ResolveType is pgcatalog.ResolveType, and records the dependency on an enum type.
func (s *Scope) ResolveType(name *pg_query.TypeName, refusesMissing bool) (value.Type, error) {
	typ, err := pgcatalog.ResolveType(s.Catalog, name, refusesMissing)
	s.useObject(s.Catalog.FindEnum(typ))
	return typ, err
}

func (s *Scope) useObject(object *catalog.Object) {
	if object != nil && s.UseObject != nil {
		s.UseObject(object)
	}
}

// coerceToEnum is coerce for an enum type or its array, whose labels are in the catalog.
func (b *compiler) coerceToEnum(e *expr, target value.Type, context builtin.CastContext) *expr {
	abortOnError(builtin.ResolveCast(e.typ.GetBase(), target, context))
	isUntyped := e.typ.Kind == value.Unknown
	if isUntyped && e.op == opParameter && b.scope.ClusterVersion >= 5 && !b.mayHaveSeveralTypes(e.slot) {
		if parameter := &b.scope.Parameters[e.slot]; parameter.Kind == value.Unknown {
			parameter.Kind, parameter.Modifier, b.hasChangedParameters = target.Kind, target.Modifier, true
		}
		return b.coerce(b.bindParameter(e.slot+1), target, context)
	}
	enum, source := b.scope.Catalog.FindEnum(target), textType
	b.scope.useObject(enum)
	function := &builtin.Function{Result: target, IsStrict: true, Unary: func(_ *builtin.Environment, v value.Value) (value.Value, error) {
		return enum.ConvertLabels(v)
	}}
	if target.Kind.IsArray() {
		source.Kind += value.Array
	}
	if isUntyped && e.op == opParameter {
		b.keepParameterUntyped(e.slot)
	}
	call := b.newCall("enum"+castName, function, b.coerce(e, source, builtin.Procedural))
	if isUntyped && call.op == opFunction && call.args[0].op == opConstant {
		abortOnError(function.Call(nil, []value.Value{call.args[0].constant}))
	} else if isUntyped && e.op == opParameter && !call.isPersonal() {
		b.catalogLiterals = append(b.catalogLiterals, call)
	}
	return call
}

// readEnumParameter returns the parameter in slot, whose type is an enum or its array. The slot holds its text.
func (b *compiler) readEnumParameter(slot int) *expr {
	typ := b.scope.Parameters[slot]
	if b.scope.Catalog.FindEnum(typ) == nil {
		abort(sqlerr.UndefinedObject, "the type of parameter $%d does not exist", slot+1)
	}
	call := b.coerceToEnum(newNode(expr{op: opParameter, typ: typ.GetArgumentType(), slot: slot}), typ.GetBase(), builtin.Explicit)
	if !call.isPersonal() {
		b.catalogLiterals = append(b.catalogLiterals, call)
	}
	return call
}

// keepParameterUntyped makes the slot hold text, which each use converts as it does a string literal.
func (b *compiler) keepParameterUntyped(slot int) {
	if b.scope.LiteralKinds == nil {
		b.scope.LiteralKinds = map[int][]value.Kind{}
	}
	if b.scope.LiteralKinds[slot] == nil {
		b.scope.LiteralKinds[slot], b.scope.Parameters[slot].Kind, b.hasChangedParameters = []value.Kind{value.Text}, value.Text, true
	}
}

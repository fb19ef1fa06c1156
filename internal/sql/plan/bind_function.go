package plan

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// functionCall is a call with bound arguments, before its function is resolved.
type functionCall struct {
	schema, name string
	args         []*expr
	// argumentNames is parallel to args, with "" for a positional argument.
	argumentNames []string
	// location is the offset of the name in the parsed text.
	location int32
}

func isBuiltinSchema(schema string) bool { return schema == "" || schema == "pg_catalog" }

func (call *functionCall) hasNamedArgument() bool {
	return slices.ContainsFunc(call.argumentNames, func(name string) bool { return name != "" })
}

func (call *functionCall) describe() RoutineCall {
	request := RoutineCall{Schema: call.schema, Name: call.name}
	for i, arg := range call.args {
		request.Arguments = append(request.Arguments, Column{call.argumentNames[i], arg.typ})
	}
	return request
}

func (b *compiler) bindFunctionCall(node *pg_query.FuncCall) *expr {
	switch schema, name := splitQualifiedName(node.Funcname); {
	case node.AggWithinGroup && builtin.IsOrderedSetAggregate(name) && isBuiltinSchema(schema) && !b.scope.IsBeforeVersion4:
		return b.bindOrderedSetAggregate(name, node)
	case node.AggWithinGroup && !b.scope.IsVersion1:
		abortUnsupported("WITHIN GROUP")
	case node.Over != nil:
		return b.bindWindowCall(node)
	case b.isAggregate(schema, name):
		return b.bindAggregate(name, node)
	case isBuiltinSchema(schema) && isWindowFunction(name) && b.scope.Catalog.FindRoutine(schema, name) == nil:
		abort(sqlerr.WrongObjectType, "window function %s requires an OVER clause", name)
	}
	var call *functionCall
	outer := b.collectOuterUses(func() { call = b.bindArguments(node) })
	if item := b.bindSetFunction(call, outer); item != nil {
		if call.name == "unnest" && len(call.args) > 1 {
			abortUndefinedFunction(call.schema, call.name, call.args) // this form exists only in FROM
		}
		return b.addTargetSet(item)
	}
	scalar, routine := b.resolveCall(call)
	switch {
	case scalar != nil:
		return scalar
	case routine.HasLazyEffects:
		abortUnsupported("calling %s, a set-returning function of LANGUAGE sql with side effects, outside FROM", call.name)
	case routine.ReturnsSet:
		return b.addTargetSet(b.newRoutineItem(call.name, routine, call.args, outer))
	}
	return b.newRoutineCall(call.name, call.args, routine)
}

func (b *compiler) bindArguments(node *pg_query.FuncCall) *functionCall {
	call := &functionCall{location: node.Location}
	call.schema, call.name = splitQualifiedName(node.Funcname)
	b.refuseUnsupportedFunction(call.schema, call.name, node)
	switch {
	case node.Over != nil:
		abort(windowingError, "window functions are not allowed in functions in FROM")
	case node.FuncVariadic:
		abortUnsupported("VARIADIC")
	case node.AggWithinGroup:
		abortUnsupported("WITHIN GROUP")
	case node.AggStar || node.AggDistinct || len(node.AggOrder) > 0 || isPresent(node.AggFilter):
		abort(sqlerr.WrongObjectType, "aggregate syntax specified, but %s is not an aggregate function", call.name)
	}
	for i, argument := range node.Args {
		if b.isVoidParameter(argument) {
			continue
		}
		name := ""
		if sequence := parser.FindSequenceArgument(node); i == 0 && sequence != nil {
			argument = sequence
		}
		if named := argument.GetNamedArgExpr(); named != nil {
			name, argument = named.Name, named.Arg
		} else if call.hasNamedArgument() {
			abort(sqlerr.SyntaxError, "positional argument cannot follow named argument")
		}
		call.args, call.argumentNames = append(call.args, b.bindExpr(argument)), append(call.argumentNames, name)
	}
	if call.name == "extract" && node.Funcformat == pg_query.CoercionForm_COERCE_SQL_SYNTAX {
		// The field of EXTRACT is syntax, so it may meet a personal value in a definition.
		call.args[0] = newConstant(call.args[0].constant, call.args[0].typ)
	}
	return call
}

// isVoidParameter reports whether node is the placeholder that JDBC sends for an output of a function.
func (b *compiler) isVoidParameter(node *pg_query.Node) bool {
	number := int(node.GetParamRef().GetNumber())
	return number >= 1 && number <= len(b.scope.Parameters) && b.scope.Parameters[number-1].Kind == value.Void && !b.scope.IsBeforeVersion3
}

// resolveCall returns either a call of a built-in scalar function or a routine.
func (b *compiler) resolveCall(call *functionCall) (*expr, *Routine) {
	b.summary.Merge(Effects{ChangesSettings: isBuiltinSchema(call.schema) && call.name == "set_config"})
	if routine := b.resolveOverridingRoutine(call); routine != nil {
		return nil, routine
	}
	if e, routine := b.bindSessionFunction(call); e != nil || routine != nil {
		return e, routine
	}
	if e, routine := b.resolveCatalogCall(call); e != nil || routine != nil {
		return e, routine
	}
	var builtinError error
	switch {
	case b.isTriggerDepthFunction(call.schema, call.name) && len(call.args) == 0:
		return nil, triggerDepthRoutine
	case call.schema == "domicile":
		if e := b.bindDomicileFunction(call.name, call.args); e != nil {
			return e, nil
		}
	case !b.isScalarBuiltin(call.schema, call.name):
	case call.hasNamedArgument():
		builtinError = sqlerr.NewUnsupported("named notation for the built-in function %s", call.name)
	default:
		var function *builtin.Function
		if function, builtinError = builtin.ResolveFunction(call.name, listTypes(call.args)); builtinError == nil {
			builtinError = function.CheckVersion(b.scope.ProgramVersion)
		}
		if builtinError != nil && b.scope.ClusterVersion < 5 {
			builtinError = builtin.ConvertToVersion4Error(builtinError)
		}
		if builtinError == nil {
			if function.Volatility == builtin.Volatile && !b.scope.IsBeforeVersion3 {
				return b.bindDraw(call.name, function), nil
			}
			return b.newBuiltinCall(call.name, function, call.args), nil
		}
	}
	if b.scope.ResolveRoutine != nil {
		if routine := abortOnError(b.scope.ResolveRoutine(call.describe())); routine != nil {
			b.recordRoutineCall(call)
			return nil, routine
		}
	}
	if builtinError != nil {
		abortWith(builtinError)
	}
	if isBuiltinSchema(call.schema) && len(call.args) == 1 {
		// PostgreSQL accepts a type's name as a function that casts to it.
		if target, err := value.LookupType([]string{call.name}, nil); err == nil && builtin.CanCast(call.args[0].typ.GetBase(), target, builtin.Explicit) &&
			(!target.Kind.IsSinceVersion4() || !b.scope.IsBeforeVersion4) {
			return b.coerce(call.args[0], target, builtin.Explicit), nil
		}
	}
	if b.scope.ResolveRoutine == nil && b.scope.Catalog.FindRoutine(call.schema, call.name) != nil {
		abortUnsupported("calling the routine %s in %s", call.name, b.names.level.clause)
	}
	if isBuiltinSchema(call.schema) && builtin.IsSupportFunction(call.name) && b.refusesMissingBuiltins() {
		abortUnsupported("function %s", call.name)
	}
	abortUndefinedFunction(call.schema, call.name, call.args)
	return nil, nil
}

// isVersion4Builtin reports whether a call is of a function that program version 4 has added, and not of a routine with its name.
func (b *compiler) isVersion4Builtin(schema, name string) bool {
	return builtin.IsVersion4Function(name) && b.mayUseVersion4Name(schema, name)
}

// mayUseVersion4Name reports whether the program has version 4, and no routine takes precedence over a built-in function of that name.
func (b *compiler) mayUseVersion4Name(schema, name string) bool {
	if !isBuiltinSchema(schema) && schema != catalog.PublicSchema || b.scope.IsBeforeVersion4 ||
		b.scope.Catalog.FindRoutine(schema, name) != nil && b.scope.ResolveRoutine != nil {
		return false
	}
	if b.scope.ResolveRoutine != nil {
		abortOnError(b.scope.ResolveRoutine(RoutineCall{Schema: schema, Name: name})) // the plan depends on the routine's absence
	}
	return true
}

func (b *compiler) isScalarBuiltin(schema, name string) bool {
	if builtin.IsVersion4Function(name) {
		return b.isVersion4Builtin(schema, name)
	}
	return isBuiltinSchema(schema) && (builtin.IsFunction(name) || builtin.IsUnsupported(name))
}

func (b *compiler) isAggregate(schema, name string) bool {
	return isBuiltinSchema(schema) && builtin.IsAggregate(name) || builtin.IsVersion4Aggregate(name) && b.isVersion4Builtin(schema, name)
}

// refuseUnsupportedFunction fails with 0A000 if call can only be of a function of PostgreSQL that is not implemented.
func (b *compiler) refuseUnsupportedFunction(schema, name string, call *pg_query.FuncCall) {
	if !b.scope.IsVersion1 && isBuiltinSchema(schema) && builtin.IsMissingFunction(name, len(call.Args)) && b.scope.Catalog.FindRoutine(schema, name) == nil &&
		!b.isVersion4Builtin(schema, name) && !b.isTriggerDepthFunction(schema, name) && !b.isReplicationFunction(schema, name, len(call.Args)) &&
		(statisticsFunctions[name] == nil || b.scope.IsBeforeVersion4) {
		abortUnsupported("function %s", name)
	}
}

func abortUndefinedFunction(schema, name string, args []*expr) {
	if schema != "" {
		name = schema + "." + name
	}
	typeNames := make([]string, len(args))
	for i, arg := range args {
		typeNames[i] = arg.typ.Kind.String()
	}
	abortWith(sqlerr.New(sqlerr.UndefinedFunction, "function %s(%s) does not exist", name, strings.Join(typeNames, ", ")).
		WithHint("No function matches the given name and argument types. You might need to add explicit type casts."))
}

// passArguments converts args to the parameters of routine, and records its effects.
func (b *compiler) passArguments(args []*expr, routine *Routine) []*expr {
	b.recordCall(routine)
	passed := make([]*expr, len(args))
	for i, arg := range args {
		passed[i] = b.assign(arg, "parameter", routine.Parameters[i], builtin.Implicit)
	}
	return passed
}

func (b *compiler) newRoutineCall(name string, args []*expr, routine *Routine) *expr {
	typ := routine.Result
	if routine.Call == nil && len(routine.Columns) == 1 {
		typ = routine.Columns[0].Type
	} else if routine.Call == nil {
		if slices.ContainsFunc(routine.Columns, func(c Column) bool { return c.Type.IsPersonal }) {
			abortWith(sqlerr.NewUnsupported("a record with a personal field").WithHint("Call %s in FROM.", name))
		}
		typ = value.NewType(value.Record)
	}
	return newNode(expr{
		op: opRoutine, typ: typ, name: name, routine: routine, args: b.passArguments(args, routine),
		isVolatile: b.isVolatileCall(routine),
	})
}

// callRoutine evaluates args, and calls the function with them. It restores the Frame afterwards.
func callRoutine[T any](c *eval.Context, args []eval.Expr, function func(*eval.Context, []value.Value) (T, error)) (result T, err error) {
	arguments := c.PushValues(len(args))
	if err = evaluateAll(c, args, arguments); err == nil {
		frame := c.Frame
		result, err = function(c, arguments)
		c.Frame = frame
	}
	c.PopValues(arguments)
	return result, err
}

func (b *compiler) generateRoutineCall(e *expr) eval.Expr {
	b.locality.isUnknown = true
	args, routine := b.generateAll(e.args), e.routine
	if routine.Call != nil {
		call := applyVisibility(routine, routine.Call)
		return func(c *eval.Context) (value.Value, error) { return callRoutine(c, args, call) }
	}
	call := applyVisibility(routine, routine.Rows)
	return func(c *eval.Context) (value.Value, error) {
		rows, err := callRoutine(c, args, call)
		switch {
		case err != nil || len(rows) == 0:
			return value.Null, err
		case len(routine.Columns) == 1:
			return rows[0][0], nil
		}
		return recordFunction.Variadic(&c.Environment, rows[0])
	}
}

// newRoutineItem returns the rows of routine as a FROM item. outer lists the columns that args read.
func (b *compiler) newRoutineItem(name string, routine *Routine, args []*expr, outer []*column) *fromItem {
	b.locality.isUnknown = true
	if routine.Rows == nil {
		return b.newScalarItem(name, b.newRoutineCall(name, args, routine), outer)
	}
	args = b.passArguments(args, routine)
	r := b.newRelation(name, routine.Columns)
	origins := args
	if routine.Effects.mayReturnSharedRandom() {
		origins = append(slices.Clip(args), newNode(expr{op: opRoutine, name: name, routine: routine}))
	}
	for _, output := range r.columns {
		output.origins = origins
	}
	item := &fromItem{relation: r, outer: outer, build: func() *operator {
		arguments, call := b.generateAll(args), applyVisibility(routine, routine.Rows)
		return &operator{label: "Function Scan on " + name, run: func(c *eval.Context, next consumer) error {
			rows, err := callRoutine(c, arguments, call)
			for i := 0; err == nil && i < len(rows); i++ {
				copy(r.getValues(c), rows[i])
				err = produceRow(c, next)
			}
			return err
		}}
	}}
	return b.evaluateItemOnce(item, routine.IsDeclaredVolatile)
}

// evaluateItemOnce returns item, a function in FROM. If it isVolatile and reads no outer column, it keeps its rows
// for all runs of a correlated query, as in PostgreSQL.
func (b *compiler) evaluateItemOnce(item *fromItem, isVolatile bool) *fromItem {
	if build := item.build; isVolatile && len(item.outer) == 0 && !b.scope.IsBeforeVersion3 {
		item.build = func() *operator {
			if !b.isCorrelated {
				return build()
			}
			return buildCache(build(), item.relation.listRegisters(), b.newCacheIndex())
		}
	}
	return item
}

// newScalarItem returns the value of e as a FROM item of one row.
func (b *compiler) newScalarItem(name string, e *expr, outer []*column) *fromItem {
	item := b.newValuesItem([][]*expr{{e}}, []Column{{name, e.typ}}, outer)
	item.relation.name = name
	return b.evaluateItemOnce(item, e.mustEvaluate())
}

func (call *functionCall) isSeries() bool {
	return isBuiltinSchema(call.schema) && call.name == "generate_series" && !call.hasNamedArgument()
}

var seriesSignatures = func() (signatures [][]value.Type) {
	for _, kind := range []value.Kind{value.Int4, value.Int8, value.Numeric} {
		typ := value.NewType(kind)
		signatures = append(signatures, []value.Type{typ, typ}, []value.Type{typ, typ, typ})
	}
	for _, kind := range []value.Kind{value.Timestamp, value.Timestamptz} {
		typ := value.NewType(kind)
		signatures = append(signatures, []value.Type{typ, typ, value.NewType(value.Interval)})
	}
	return signatures
}()

func isNonFinite(numeric value.Value) bool { return !numeric.GetNumeric().IsFinite() }

func (b *compiler) newSeriesItem(call *functionCall, outer []*column) *fromItem {
	signature := seriesSignatures[abortOnError(builtin.SelectOverload(call.name, listTypes(call.args), seriesSignatures))]
	var args []*expr
	for i, arg := range call.args {
		args = append(args, b.assign(arg, "parameter", Column{call.name, signature[i]}, builtin.Implicit))
	}
	typ, stepType := signature[0], signature[len(signature)-1]
	if len(args) == 2 {
		args = append(args, newConstant(abortOnError(value.ParseText(stepType, "1", nil)), stepType))
	}
	zero := abortOnError(value.ParseText(stepType, "0", nil))
	add := getBinary(abortOnError(builtin.ResolveOperator("+", typ, stepType)))
	r := b.newRelation(call.name, []Column{{call.name, typ}})
	r.columns[0].origins = args
	return &fromItem{relation: r, outer: outer, isSeries: true, build: func() *operator {
		arguments := b.generateAll(args)
		return &operator{label: "Function Scan on " + call.name, run: func(c *eval.Context, next consumer) error {
			var bounds [3]value.Value
			if err := evaluateAll(c, arguments, bounds[:]); err != nil || slices.Contains(bounds[:], value.Null) {
				return err
			}
			current, stop, step := bounds[0], bounds[1], bounds[2]
			if typ.Kind == value.Numeric && !c.IsVersion1 && slices.ContainsFunc(bounds[:], isNonFinite) {
				return sqlerr.New(sqlerr.InvalidParameterValue, "start value, stop value and step size cannot be NaN or infinity")
			}
			direction := value.Compare(step, zero)
			if direction == 0 {
				return sqlerr.New(sqlerr.InvalidParameterValue, "step size cannot equal zero")
			}
			for value.Compare(current, stop)*direction <= 0 {
				c.Row[r.base] = current
				err := produceRow(c, next)
				if err != nil {
					return err
				}
				if current, err = add(&c.Environment, current, step); err != nil {
					if typ.Kind.IsInteger() {
						break // the next value would exceed stop
					}
					return err
				}
			}
			return nil
		}}
	}}
}

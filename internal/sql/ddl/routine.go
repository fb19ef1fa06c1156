package ddl

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxParameterCount is PostgreSQL's limit.
const maxParameterCount = 100

var parameterModes = map[pg_query.FunctionParameterMode]catalog.ParameterMode{
	pg_query.FunctionParameterMode_FUNC_PARAM_DEFAULT: catalog.In,
	pg_query.FunctionParameterMode_FUNC_PARAM_IN:      catalog.In,
	pg_query.FunctionParameterMode_FUNC_PARAM_OUT:     catalog.Out,
	pg_query.FunctionParameterMode_FUNC_PARAM_INOUT:   catalog.InOut,
	pg_query.FunctionParameterMode_FUNC_PARAM_TABLE:   catalog.TableColumn,
}

func getRoutineNoun(isProcedure bool) string {
	if isProcedure {
		return "procedure"
	}
	return "function"
}

func newDefinitionError(format string, arguments ...any) *sqlerr.Error {
	return sqlerr.New(sqlerr.InvalidFunctionDefinition, format, arguments...)
}

func (e *execution) createRoutine(statement *pg_query.CreateFunctionStmt) error {
	if statement.SqlBody != nil {
		return sqlerr.NewUnsupported("a routine body with BEGIN ATOMIC or RETURN")
	}
	routine := &catalog.Routine{IsProcedure: statement.IsProcedure, Source: e.Text}
	var err error
	if routine.Schema, routine.Name, err = splitName(statement.Funcname); err != nil {
		return err
	}
	if routine.Schema, err = e.resolveSchema(routine.Schema); err != nil {
		return err
	}
	if err := applyRoutineOptions(routine, statement.Options); err != nil {
		return err
	}
	for _, parameter := range statement.Parameters {
		if err := e.addParameter(routine, parameter.GetFunctionParameter()); err != nil {
			return err
		}
	}
	if err := e.setReturnType(routine, statement.ReturnType); err != nil {
		return err
	}
	routine.RequiresExactTypes = routine.ReturnsSet && !e.ctx.IsBeforeVersion3
	if !e.ctx.IsBeforeVersion3 && overloadsBuiltin(routine) {
		return sqlerr.NewUnsupported("overloading the built-in function %s", routine.Name).WithHint("Give the function another name.")
	}
	if existing := e.Catalog.FindRoutine(routine.Schema, routine.Name); existing != nil {
		if err := checkReplacement(existing, routine, statement.Replace); err != nil {
			return err
		}
		routine.Grants, routine.Comment = existing.Grants, existing.Comment
		if routine.IsSecurityDefiner && !existing.IsSecurityDefiner && existing.Grants != nil && !e.ctx.IsBeforeVersion3 {
			// The first GRANT has also stored the default one to PUBLIC.
			routine.Grants = existing.Grants.Apply([]string{catalog.PublicGrantee}, catalog.Execute, false)
		}
	} else {
		e.qualifyBuiltinCalls(routine)
	}
	e.change.PutRoutine(routine)
	preview := e.change.Preview()
	if err := e.ValidateRoutine(preview, preview.FindRoutine(routine.Schema, routine.Name)); err != nil || !routine.IsTrigger {
		return err
	}
	if err := e.saveChange(); err != nil {
		return err
	}
	return e.validateTriggers(func(_ *catalog.Table, trigger *catalog.Trigger) bool { return trigger.IsCalling(routine) })
}

// overloadsBuiltin reports whether a built-in function would get the calls that PostgreSQL gives to routine, as the better match.
func overloadsBuiltin(routine *catalog.Routine) bool {
	var types []value.Type
	for _, input := range routine.ListInputs() {
		types = append(types, input.Type.GetBase())
	}
	function, err := builtin.ResolveFunction(routine.Name, types)
	if err != nil || routine.IsProcedure || routine.Schema != catalog.PublicSchema || !builtin.IsFunction(routine.Name) {
		return false
	}
	for i, t := range types {
		if t.Kind != function.Parameters[i].Kind || t.Kind.IsArray() || function.AcceptsAnyType(i) {
			return true
		}
	}
	return false
}

func applyRoutineOptions(routine *catalog.Routine, options []*pg_query.Node) error {
	var names, bodies []string
	for _, node := range options {
		option := node.GetDefElem()
		if slices.Contains(names, option.Defname) {
			return sqlerr.New(sqlerr.SyntaxError, "conflicting or redundant options")
		}
		names = append(names, option.Defname)
		switch option.Defname {
		case "as":
			bodies = getStrings(option.Arg.GetList().GetItems())
		case "language":
			routine.Language = option.Arg.GetString_().GetSval()
		case "security":
			routine.IsSecurityDefiner = option.Arg.GetBoolean().GetBoolval()
		case "strict", "volatility", "parallel", "leakproof", "cost", "rows":
			// All but STRICT only permit optimizations. Every function runs as VOLATILE.
			if routine.IsProcedure {
				return newDefinitionError("invalid attribute in procedure definition")
			}
			routine.IsStrict = routine.IsStrict || option.Defname == "strict" && option.Arg.GetBoolean().GetBoolval()
		case "set":
			if !isDefaultSearchPath(option.Arg.GetVariableSetStmt()) {
				return sqlerr.NewUnsupported("routine option SET")
			}
		default:
			return sqlerr.NewUnsupported("routine option %s", strings.ToUpper(option.Defname))
		}
	}
	switch {
	case routine.Language == "":
		return newDefinitionError("no language specified")
	case routine.Language != catalog.LanguagePLpgSQL && routine.Language != catalog.LanguageSQL:
		return sqlerr.NewUnsupported(`language "%s"`, routine.Language)
	case len(bodies) == 0:
		return newDefinitionError("no function body specified")
	case len(bodies) > 1:
		return newDefinitionError(`only one AS item needed for language "%s"`, routine.Language)
	}
	routine.Body = bodies[0]
	return nil
}

// isDefaultSearchPath reports whether setting gives search_path the value that it has in every routine.
func isDefaultSearchPath(setting *pg_query.VariableSetStmt) bool {
	var schemas []string
	for _, argument := range setting.Args {
		if schema := argument.GetAConst().GetSval().GetSval(); schema != pgcatalog.CatalogSchema && schema != "pg_temp" && schema != "$user" {
			schemas = append(schemas, schema)
		}
	}
	return setting.Name == "search_path" && slices.Equal(schemas, []string{catalog.PublicSchema})
}

func isRoutineType(objectType pg_query.ObjectType) bool {
	return objectType == pg_query.ObjectType_OBJECT_FUNCTION || objectType == pg_query.ObjectType_OBJECT_PROCEDURE || objectType == pg_query.ObjectType_OBJECT_ROUTINE
}

// resolveRoutine returns a copy of the routine that object names.
func (e *execution) resolveRoutine(object *pg_query.ObjectWithArgs) (*catalog.Routine, error) {
	routine, signature, err := e.findRoutine(object)
	if err != nil {
		return nil, err
	} else if routine == nil {
		return nil, sqlerr.New(sqlerr.UndefinedFunction, "function %s does not exist", signature)
	}
	return new(*routine), nil
}

// lookupRoutineType returns a parameter or result type, from which PostgreSQL discards the modifier.
func (e *execution) lookupRoutineType(typeName *pg_query.TypeName) (value.Type, error) {
	result, err := e.resolveType(typeName)
	result.Modifier = result.RemoveModifier().Modifier
	return result, err
}

func (e *execution) addParameter(routine *catalog.Routine, definition *pg_query.FunctionParameter) error {
	mode, isSupported := parameterModes[definition.Mode]
	parameterType, err := e.lookupRoutineType(definition.ArgType)
	if err != nil {
		return err
	}
	kind := parameterType.Kind
	err = refuseClauses(
		clause{!isSupported, "VARIADIC"},
		clause{definition.Defexpr != nil, "a parameter default"},
		clause{kind == value.Unknown || kind == value.Void || kind == value.Record, "a parameter of type " + kind.String()},
	)
	if err != nil {
		return err
	}
	if definition.ArgType.Setof {
		return newDefinitionError("%ss cannot accept set arguments", getRoutineNoun(routine.IsProcedure))
	}
	if len(routine.Parameters) == maxParameterCount {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "routines cannot have more than %d arguments", maxParameterCount)
	}
	if definition.Name != "" && slices.ContainsFunc(routine.Parameters, func(other catalog.Parameter) bool { return other.Name == definition.Name }) {
		return newDefinitionError(`parameter name "%s" used more than once`, definition.Name)
	}
	routine.Parameters = append(routine.Parameters, catalog.Parameter{Name: definition.Name, Mode: mode, Type: parameterType})
	return nil
}

// setReturnType derives the result from the output parameters and typeName, which may be nil.
func (e *execution) setReturnType(routine *catalog.Routine, typeName *pg_query.TypeName) error {
	outputs := routine.ListOutputs()
	switch {
	case len(outputs) == 0:
		routine.ReturnType = value.NewType(value.Void)
	case len(outputs) == 1 && !routine.IsProcedure:
		routine.ReturnType = outputs[0].Type
	default:
		routine.ReturnType = value.NewType(value.Record)
	}
	if typeName == nil {
		if len(outputs) == 0 && !routine.IsProcedure {
			return newDefinitionError("function result type must be specified")
		}
		return nil
	}
	if schema, name, _ := splitName(typeName.Names); name == "trigger" && (schema == "" || schema == pgcatalog.CatalogSchema) && !e.ctx.IsBeforeVersion4 {
		return declareTriggerFunction(routine, typeName)
	}
	declared, err := e.lookupRoutineType(typeName)
	if err != nil {
		if schema, name, _ := splitName(typeName.Names); e.Catalog.FindTable(schema, name) != nil {
			return sqlerr.NewUnsupported("a table's row type as a result type").WithHint("Use RETURNS TABLE.")
		}
		return err
	}
	switch {
	case len(outputs) > 0 && declared != routine.ReturnType:
		return newDefinitionError("function result type must be %s because of OUT parameters", routine.ReturnType)
	case len(outputs) == 0 && (declared.Kind == value.Record || declared.Kind == value.Unknown):
		return sqlerr.NewUnsupported("result type %s without OUT parameters", declared)
	}
	routine.ReturnType, routine.ReturnsSet = declared, typeName.Setof
	return nil
}

func declareTriggerFunction(routine *catalog.Routine, typeName *pg_query.TypeName) error {
	switch routine.IsTrigger = true; {
	case routine.Language == catalog.LanguageSQL:
		return newDefinitionError("SQL functions cannot return type trigger")
	case len(routine.Parameters) > 0:
		return newDefinitionError("trigger functions cannot have declared arguments").
			WithHint("The arguments of the trigger can be accessed through TG_NARGS and TG_ARGV instead.")
	}
	return refuseClauses(clause{typeName.Setof || len(typeName.ArrayBounds) > 0, "a set or an array of type trigger"})
}

func listTypes(parameters []catalog.Parameter) []value.Type {
	types := make([]value.Type, len(parameters))
	for i, parameter := range parameters {
		types[i] = parameter.Type
	}
	return types
}

func formatSignature(name string, types []value.Type) string {
	texts := make([]string, len(types))
	for i, parameterType := range types {
		texts[i] = parameterType.String()
	}
	return name + "(" + strings.Join(texts, ", ") + ")"
}

// checkReplacement applies PostgreSQL's rules for a routine whose name is in use.
func checkReplacement(existing, routine *catalog.Routine, replaces bool) error {
	oldInputs, newInputs := existing.ListInputs(), routine.ListInputs()
	hint := "Use DROP " + strings.ToUpper(getRoutineNoun(existing.IsProcedure)) + " " + formatSignature(existing.Name, listTypes(oldInputs)) + " first."
	hasSameColumns := routine.ReturnType.Kind != value.Record ||
		slices.EqualFunc(existing.ListOutputs(), routine.ListOutputs(), func(a, b catalog.Parameter) bool { return a.Name == b.Name && a.Type == b.Type })
	switch {
	case !slices.Equal(listTypes(oldInputs), listTypes(newInputs)):
		return sqlerr.NewUnsupported(`overloading routine "%s"`, routine.Name).WithHint("%s", hint)
	case !replaces:
		return sqlerr.New(sqlerr.DuplicateFunction, `function "%s" already exists with same argument types`, routine.Name)
	case existing.IsProcedure != routine.IsProcedure:
		return sqlerr.New(sqlerr.WrongObjectType, "cannot change routine kind").WithDetail(`"%s" is a %s.`, existing.Name, getRoutineNoun(existing.IsProcedure))
	case existing.ReturnType != routine.ReturnType || existing.ReturnsSet != routine.ReturnsSet || existing.IsTrigger != routine.IsTrigger || !hasSameColumns:
		return newDefinitionError("cannot change return type of existing function").WithHint("%s", hint)
	}
	for i, parameter := range oldInputs {
		if parameter.Name != "" && parameter.Name != newInputs[i].Name {
			return newDefinitionError(`cannot change name of input parameter "%s"`, parameter.Name).WithHint("%s", hint)
		}
	}
	return nil
}

// dropRoutines checks only for triggers: as in PostgreSQL, a caller's body fails when it next runs.
func (e *execution) dropRoutines(statement *pg_query.DropStmt) error {
	for _, object := range statement.Objects {
		if err := e.dropRoutine(statement, object.GetObjectWithArgs()); err != nil {
			return err
		}
	}
	return nil
}

func (e *execution) dropRoutine(statement *pg_query.DropStmt, object *pg_query.ObjectWithArgs) error {
	routine, signature, err := e.findRoutine(object)
	if err != nil {
		return err
	}
	noun := strings.ToLower(formatObjectType(statement.RemoveType))
	if routine == nil {
		return e.reportMissing(statement.MissingOk, sqlerr.New(sqlerr.UndefinedFunction, "%s %s does not exist", noun, signature))
	}
	if statement.RemoveType != pg_query.ObjectType_OBJECT_ROUTINE && noun != getRoutineNoun(routine.IsProcedure) {
		return sqlerr.New(sqlerr.WrongObjectType, "%s is not a %s", formatSignature(routine.Name, listTypes(routine.ListInputs())), noun)
	}
	if err := e.dropCallingTriggers(routine, isCascading(statement)); err != nil {
		return err
	}
	e.change.DropRoutine(routine.Schema, routine.Name)
	return nil
}

// hasSignature reports whether types are those of routine's inputs, or of all parameters of a procedure.
func hasSignature(routine *catalog.Routine, types []value.Type) bool {
	return slices.Equal(types, listTypes(routine.ListInputs())) || routine.IsProcedure && slices.Equal(types, listTypes(routine.Parameters))
}

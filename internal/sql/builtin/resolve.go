package builtin

import (
	"slices"
	"strings"
	"unicode"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// overloadsByName holds operators and scalar functions.
var overloadsByName = indexFunctions(slices.Concat(
	listComparisons(), listIntegerFunctions(), listFloatFunctions(), listNumericFunctions(), listTextFunctions(),
	listByteaFunctions(), listPatternFunctions(), listDatetimeFunctions(), listJSONBFunctions(), listSessionFunctions(),
	listFormattingFunctions(), listRegexpFunctions(), listJSONFunctions(), listJSONBPathFunctions(), listDatetimeFormatFunctions(),
))

// unsupportedNames are common PostgreSQL functions and operators that get 0A000 instead of 42883.
var unsupportedNames = strings.Fields(`#- @? @@ && |/ ||/ ^@
	acos age asin atan atan2 bit_and bit_or cbrt clock_timestamp cos current_time
	date_bin degrees div factorial gcd json_agg jsonb_agg jsonb_extract_path
	jsonb_extract_path_text jsonb_insert jsonb_object_agg jsonb_pretty jsonb_strip_nulls justify_days
	justify_hours justify_interval lcm localtime log log10 make_interval make_timestamp
	overlaps overlay radians regexp_matches
	row_to_json setseed similar_to_escape sin statement_timestamp stddev stddev_pop stddev_samp
	tan timeofday to_date to_json to_number var_pop var_samp variance
	width_bucket`)

func indexFunctions(functions []*Function) map[string][]*Function {
	overloads := map[string][]*Function{}
	for _, f := range functions {
		for name := range strings.FieldsSeq(f.Name) {
			alias := *f
			alias.Name = name
			overloads[name] = append(overloads[name], &alias)
		}
	}
	return overloads
}

// ResolveOperator resolves a binary operator by its name in the parse tree ("<>", "~~", "!~~*").
// Errors are 42883, 42725 and 0A000.
func ResolveOperator(name string, left, right value.Type) (*Function, error) {
	if left.Kind.IsArray() || right.Kind.IsArray() {
		if f := resolvePolymorphic(name, []value.Type{left, right}); f != nil {
			return f, nil
		}
		if name == "||" { // `text || anyKind` takes no array
			return nil, newUndefinedOperatorError(left.Kind.String() + " || " + right.Kind.String())
		}
	}
	if f := resolveEnumComparison(name, left, right); f != nil {
		return f, nil
	}
	if f, err := resolveVersion4(name, []value.Type{left, right}); f != nil || err != nil {
		return f, err
	}
	// An Unknown operand first takes the type of the other one.
	for _, operands := range [...][2]value.Type{{left, right}, {right, left}} {
		if operands[0].Kind != value.Unknown {
			continue
		}
		known := value.NewType(getBaseKind(operands[1]))
		if index := findExactCandidate([]value.Type{known, known}, listCandidates(name, 2)); index >= 0 {
			return instantiate(overloadsByName[name][index], []value.Type{left, right})
		}
	}
	return selectOperator(name, []value.Type{left, right})
}

// ResolvePrefixOperator resolves a prefix operator.
func ResolvePrefixOperator(name string, operand value.Type) (*Function, error) {
	return selectOperator(name, []value.Type{operand})
}

func selectOperator(name string, operands []value.Type) (*Function, error) {
	index := selectCandidate(operands, listCandidates(name, len(operands)))
	if index >= 0 {
		return instantiate(overloadsByName[name][index], operands)
	}
	if IsUnsupported(name) {
		return nil, sqlerr.NewUnsupported("operator %s", name)
	}
	expression := name + " " + operands[len(operands)-1].Kind.String()
	if len(operands) == 2 {
		expression = operands[0].Kind.String() + " " + expression
	}
	if index == ambiguousCandidate {
		return nil, sqlerr.New(sqlerr.AmbiguousFunction, "operator is not unique: %s", expression).WithHint(castHint)
	}
	return nil, newUndefinedOperatorError(expression)
}

func newUndefinedOperatorError(expression string) error {
	return sqlerr.New(sqlerr.UndefinedFunction, "operator does not exist: %s", expression).WithHint(castHint)
}

// IsFunction reports whether name, without a schema, is a built-in scalar function.
func IsFunction(name string) bool {
	return (overloadsByName[name] != nil || polymorphicFunctions[name] != nil) && unicode.IsLetter(rune(name[0]))
}

// IsUnsupported reports whether name is a function or operator of PostgreSQL that resolution refuses with 0A000.
func IsUnsupported(name string) bool { return slices.Contains(unsupportedNames, name) }

// ResolveFunction resolves a scalar function by its name without a schema. The SQL value functions
// are functions without arguments: current_date, current_timestamp, localtimestamp, current_user,
// current_role, session_user, user, current_catalog, current_schema. A type name with one argument is
// a cast. Errors are 42883, 42725 and 0A000.
func ResolveFunction(name string, arguments []value.Type) (*Function, error) {
	if (name == "to_jsonb" || name == "to_json") && len(arguments) == 1 && arguments[0].Kind == value.Unknown {
		return nil, sqlerr.New(sqlerr.DatatypeMismatch, "could not determine polymorphic type because input has type unknown")
	}
	if f, err := resolveVersion4(name, arguments); f != nil || err != nil {
		return f, err
	}
	if IsUnsupported(name) {
		return nil, sqlerr.NewUnsupported("function %s", name)
	}
	if target, err := value.LookupType([]string{name}, nil); err == nil && len(arguments) == 1 {
		if cast, err := ResolveCast(arguments[0], target, Explicit); err == nil {
			return defineUnary(name, arguments[0].Kind, target.Kind, cast.Apply).withVolatility(cast.Volatility), nil
		}
	}
	if f := resolvePolymorphic(name, arguments); f != nil {
		return f, nil
	}
	var candidates [][]value.Type
	if IsFunction(name) {
		candidates = listCandidates(name, len(arguments))
	}
	index, err := SelectOverload(name, arguments, candidates)
	if err != nil {
		return nil, err
	}
	return instantiate(overloadsByName[name][index], arguments)
}

func listCandidates(name string, argumentCount int) [][]value.Type {
	candidates := make([][]value.Type, len(overloadsByName[name]))
	for index, f := range overloadsByName[name] {
		candidates[index] = f.expandParameters(argumentCount)
	}
	return candidates
}

func (f *Function) expandParameters(argumentCount int) []value.Type {
	declaredCount := len(f.Parameters)
	if !f.repeatsLastParameter || argumentCount <= declaredCount {
		return f.Parameters
	}
	return slices.Concat(f.Parameters, slices.Repeat(f.Parameters[declaredCount-1:], argumentCount-declaredCount))
}

// anyKindName stands for the kinds from anyKind on in messages, and version4AnyKindName did below cluster version 5.
const (
	anyKindName         = `"any"`
	version4AnyKindName = "%!v(PANIC=String method: runtime error: index out of range [127] with length 127)"
)

func (f *Function) newUnimplementedError() error {
	names := make([]string, len(f.Parameters))
	for index, parameter := range f.Parameters {
		if names[index] = anyKindName; parameter.Kind < anyKind {
			names[index] = parameter.String()
		}
	}
	return sqlerr.NewUnsupported(`"%s" with parameter types %v`, f.Name, names)
}

// ConvertToVersion4Error returns the form that err, an error of ResolveFunction, has below cluster version 5.
func ConvertToVersion4Error(err error) error {
	if !sqlerr.HasCode(err, sqlerr.FeatureNotSupported) {
		return err
	}
	converted := *sqlerr.Convert(err)
	converted.Message = strings.ReplaceAll(converted.Message, anyKindName, version4AnyKindName)
	return &converted
}

func instantiate(f *Function, arguments []value.Type) (*Function, error) {
	if f.Unary == nil && f.Binary == nil && f.Variadic == nil {
		return nil, f.newUnimplementedError()
	}
	instance := *f
	instance.declaredParameters = f.expandParameters(len(arguments))
	instance.Parameters = bindParameters(instance.declaredParameters, arguments)
	return &instance, nil
}

// bindParameters replaces each anyKind by the type of its argument, or by Text if that is Unknown.
func bindParameters(parameters, arguments []value.Type) []value.Type {
	bound := slices.Clone(parameters)
	for position, argument := range arguments {
		if bound[position].Kind != anyKind {
			continue
		}
		if bound[position] = argument.RemoveModifier(); argument.Kind == value.Unknown {
			bound[position].Kind = value.Text
		}
	}
	return bound
}

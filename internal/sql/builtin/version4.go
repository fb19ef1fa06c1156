package builtin

import (
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
)

// The functions and operators that program version 4 has added are resolved apart from the earlier ones, whose overloads they could
// otherwise make ambiguous. A user's routine of the same name, which an earlier release may have stored, precedes them.
var version4Functions = indexFunctions(slices.Concat(
	listTimeFunctions(), listNetworkFunctions(), listExtensionFunctions(), listJSONBuilders(), listJSONAccessors(), listJSONBEditors(), listJSONPathQueries(),
	listTrigonometricFunctions(), listLogarithms(), listCalendarFunctions(), listReplicationFunctions(),
))

// IsVersion4Function reports whether program version 4 has added name, a scalar, aggregate or set-returning function.
func IsVersion4Function(name string) bool {
	return version4Functions[name] != nil && overloadsByName[name] == nil || IsVersion4Aggregate(name) || jsonSetFunctions[name] != nil
}

// HasVersion4Overload reports whether program version 4 has implemented an overload of name, an earlier function.
func HasVersion4Overload(name string) bool {
	return slices.ContainsFunc(overloadsByName[name], func(f *Function) bool { return f.isSinceVersion4 })
}

// IsVersion4Overload reports whether a call of name with arguments resolves to such an overload.
func IsVersion4Overload(name string, arguments []value.Type) bool {
	if !HasVersion4Overload(name) {
		return false
	}
	f, err := ResolveFunction(name, arguments)
	return err == nil && f.isSinceVersion4
}

// resolveVersion4 returns nil and no error if the earlier functions must resolve the call. For one of their names, that is unless an
// argument has a new type, or the first has the JSON type of a new overload.
func resolveVersion4(name string, arguments []value.Type) (*Function, error) {
	var overloads []*Function
	var candidates [][]value.Type
	hasNewType := slices.ContainsFunc(arguments, func(t value.Type) bool { return t.Kind.IsSinceVersion4() })
	isOperator := isOperatorName(name)
	isNewFunction := !isOperator && overloadsByName[name] == nil
	for _, f := range version4Functions[name] {
		if isNewFunction || hasNewType || len(arguments) > 0 && isJSONKind(arguments[0].Kind) && f.Parameters[0].Kind == arguments[0].Kind {
			overloads, candidates = append(overloads, f), append(candidates, f.expandParameters(len(arguments)))
		}
	}
	if isOperator && len(arguments) == 2 && min(arguments[0].Kind, arguments[1].Kind) == value.Unknown {
		// An Unknown operand first takes the type of the other one.
		known := value.NewType(max(arguments[0].Kind, arguments[1].Kind))
		if index := findExactCandidate([]value.Type{known, known}, candidates); index >= 0 {
			return instantiate(overloads[index], arguments)
		}
	}
	if len(overloads) == 0 || !isNewFunction && selectCandidate(arguments, candidates) == noCandidate {
		return nil, nil
	}
	index, err := SelectOverload(name, arguments, candidates)
	if err != nil {
		return nil, err
	}
	return instantiate(overloads[index], arguments)
}

// CheckVersion returns the error with which a program of version has refused f, or nil.
func (f *Function) CheckVersion(version ProgramVersion) error {
	if f.isSinceVersion4 && version.IsBeforeVersion4 {
		return f.newUnimplementedError()
	}
	return nil
}

func isJSONKind(kind value.Kind) bool { return kind == value.JSON || kind == value.JSONB }

func listKindComparisons(kind value.Kind) (functions []*Function) {
	for _, entry := range comparisonTable {
		functions = append(functions, defineBinary(entry.names, kind, kind, value.Bool, newComparison(entry.results)))
	}
	return functions
}

// version4Casts holds the casts of the new types, apart from those to and from text.
var version4Casts = map[[2]value.Kind]struct {
	context CastContext
	convert UnaryFunc
}{
	{value.Time, value.Interval}: {Implicit, func(_ *Environment, v value.Value) (value.Value, error) {
		return value.NewInterval(datetime.Interval{Microseconds: v.GetInt()}), nil
	}},
	{value.Array + value.OID, value.OIDVector}:   {Explicit, castToVector},
	{value.Array + value.Int2, value.Int2Vector}: {Explicit, castToVector},
	{value.Interval, value.Time}:                 {Assignment, castToTime},
	{value.Timestamp, value.Time}:                {Assignment, castToTime},
	{value.Timestamptz, value.Time}:              {Assignment, castToTime},
	{value.CIDR, value.Inet}:                     {Implicit, newNetworkConversion(value.Inet)},
	{value.Inet, value.CIDR}:                     {Assignment, newNetworkConversion(value.CIDR)},
}

// resolveVersion4Extreme resolves min or max of a new type.
func resolveVersion4Extreme(name string, typ value.Type) *Aggregate {
	if typ.Kind == value.CIDR {
		typ.Kind = value.Inet
	}
	extreme := aggregatesByName[name][0]
	extreme.Parameters, extreme.Result = []value.Type{typ}, typ
	return &extreme
}

func castToVector(_ *Environment, v value.Value) (value.Value, error) {
	return value.NewVector(v.ListElements())
}

// ListFunctions returns the implemented scalar functions whose parameters have fixed types, in a fixed order.
func ListFunctions() (functions []*Function) {
	for _, overloads := range [...]map[string][]*Function{overloadsByName, version4Functions} {
		for _, name := range slices.Sorted(maps.Keys(overloads)) {
			for _, f := range overloads[name] {
				if _, err := instantiate(f, nil); err == nil && !isOperatorName(name) && !slices.ContainsFunc(f.Parameters, func(t value.Type) bool { return !t.Kind.IsValid() }) {
					functions = append(functions, f)
				}
			}
		}
	}
	return functions
}

func isOperatorName(name string) bool { return name[0] < 'a' || name[0] > 'z' }

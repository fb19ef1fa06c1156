package builtin

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
)

var maxVersion = ProgramVersion{ClusterVersion: clusterversion.Max}

// listSampleArguments returns arguments of f, and their types. A polymorphic parameter gets intervals.
func listSampleArguments(t *testing.T, f *Function) (arguments []value.Value, types []value.Type) {
	for _, parameter := range f.Parameters {
		switch parameter.Kind {
		case anyKind, anyElementKind:
			parameter.Kind = value.Interval
		case anyArrayKind:
			parameter.Kind = value.Array + value.Interval
		default:
		}
		argument, err := value.ParseText(parameter, "{1}", nil)
		if !parameter.Kind.IsArray() || err != nil {
			argument = newSmallArgument(t, parameter)
		}
		arguments, types = append(arguments, argument), append(types, parameter)
	}
	return arguments, types
}

// The planner takes the steps of a call with a string, JSON or an array in any case. Those of another call would go to a later one.
func TestFunctionOfFixedSizeValuesDeclaresItsVariableCost(t *testing.T) {
	hasUnboundedSize := func(t value.Type) bool {
		return t.Kind.IsArray() || t.Kind.IsText() || t.Kind == value.Bytea || isJSONKind(t.Kind)
	}
	var variableCount int
	for _, f := range listAllFunctions(t) {
		arguments, types := listSampleArguments(t, f)
		if f.HasVariableCost {
			variableCount++
		} else if !slices.ContainsFunc(types, hasUnboundedSize) {
			env := &Environment{ProgramVersion: maxVersion}
			_, _ = f.Call(env, arguments)
			assert.Zero(t, env.TakeSteps(), "%s%v", f.Name, f.Parameters)
		}
	}
	assert.Positive(t, variableCount)
}

func TestImmutableCallIgnoresTheSession(t *testing.T) {
	functions := listAllFunctions(t)
	for _, from := range []value.Kind{value.Interval, value.Array + value.Interval, value.Date, value.Time, value.Timestamp, value.Timestamptz} {
		for to := range value.Kind(value.KindCount) {
			if !to.IsValid() || to.HasEnum() {
				continue
			}
			if cast, err := ResolveCast(value.NewType(from), value.NewType(to), Explicit); err == nil {
				functions = append(functions, defineUnary("cast to "+to.String(), from, to, cast.Apply).withVolatility(cast.Volatility))
			}
		}
	}
	zone, err := value.LoadTimeZone(datetime.AddISOIntervals("Pacific/Kiritimati"))
	require.NoError(t, err)
	for _, f := range functions {
		if arguments, types := listSampleArguments(t, f); f.WithVolatilityOfVersion(maxVersion, types).Volatility == Immutable {
			expected := fmt.Sprint(f.Call(&Environment{ProgramVersion: maxVersion}, arguments))
			assert.Equal(t, expected, fmt.Sprint(f.Call(&Environment{ProgramVersion: maxVersion, TimeZone: zone, Now: 1 << 50, Role: "other"}, arguments)), "%s%v", f.Name, types)
		}
	}
}

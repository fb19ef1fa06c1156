package builtin

import (
	"errors"
	"fmt"
	"maps"
	"runtime/metrics"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	largeElementCount = 6000
	maxTestStepCount  = 30_000
	// A call may allocate this much, whether or not it keeps it, for each byte of its arguments and result and for each step.
	allocatedBytesPerByte, allocatedBytesPerStep, allocationOverheadBytes = 400, 1000, 1 << 20
)

var errTooManySteps = errors.New("the call exceeds maxTestStepCount")

type countingMeter struct{ stepCount int }

func (m *countingMeter) ChargeSteps(count int) error {
	if m.stepCount += count; m.stepCount > maxTestStepCount {
		return errTooManySteps
	}
	return nil
}

func (*countingMeter) CheckInterrupt() error { return nil }

func formatSeries(format string, count int) string {
	parts := make([]string, count)
	for index := range parts {
		parts[index] = fmt.Sprintf(format, index)
	}
	return strings.Join(parts, ",")
}

// listLargeArguments returns values of each kind whose size, or whose magnitude, can drive the work of a call.
func listLargeArguments(t *testing.T) map[value.Kind][]value.Value {
	const count = largeElementCount
	numbers := "[" + formatSeries("%d", count) + "]"
	texts := []string{strings.Repeat("a", 5*count), strings.Repeat("a", count) + "b", "$" + strings.Repeat("[0]", 300), "a"}
	documents := []string{
		"[" + formatSeries(`{"a":%d,"b":1}`, count) + "]", "[" + formatSeries(`{"a":%d}`, count) + "]", "[" + formatSeries(`"%d"`, count) + "]",
		strings.Repeat("[", 900) + numbers + strings.Repeat("]", 900),
	}
	paths := []string{"{" + formatSeries("k%d", count) + "}", "{0" + strings.Repeat(",0", 899) + "}"}
	arguments := map[value.Kind][]value.Value{}
	for kind, inputs := range map[value.Kind][]string{
		value.Text: texts, value.Char: texts[:2], value.Bytea: texts[:2], value.JSON: documents, value.JSONB: documents,
		value.Int4: {"2147483647", "-100000"}, value.Int8: {"9223372036854775807"}, value.Float8: {"0.5", "1e300"},
		value.Numeric: {strings.Repeat("7", count), "1." + strings.Repeat("3", count/2)}, value.Array + value.Text: paths,
		value.Array + value.JSONB:  {"{" + formatSeries("%d", count) + "}", `{1,2,"` + numbers + `","` + numbers + `","` + numbers + `"}`},
		value.Array + value.Float8: {"{0" + strings.Repeat(",0.5", count) + "}"},
	} {
		for _, input := range inputs {
			argument, err := value.ParseText(value.NewType(kind), input, nil)
			require.NoError(t, err)
			arguments[kind] = append(arguments[kind], argument)
		}
	}
	arguments[anyArrayKind], arguments[anyElementKind] = arguments[value.Array+value.JSONB], arguments[value.JSONB][:1]
	arguments[anyKind] = []value.Value{arguments[value.Text][0], arguments[value.JSONB][0], arguments[value.Array+value.Text][0]}
	return arguments
}

// listAllFunctions returns the implemented overloads of all operators, scalar and set-returning functions, and ordered-set aggregates.
func listAllFunctions(t *testing.T) (functions []*Function) {
	for _, overloads := range []map[string][]*Function{overloadsByName, version4Functions, polymorphicFunctions} {
		for _, name := range slices.Sorted(maps.Keys(overloads)) {
			functions = append(functions, overloads[name]...)
		}
	}
	for _, name := range append(slices.Sorted(maps.Keys(jsonSetFunctions)), "jsonb_array_elements", "jsonb_array_elements_text") {
		parameters := newTypes([]value.Kind{value.JSONB})
		if f := jsonSetFunctions[name]; f != nil {
			parameters = f.Parameters
		}
		f, err := ResolveSetFunction(name, parameters)
		require.NoError(t, err)
		functions = append(functions, &Function{Name: name, Parameters: parameters, Variadic: func(env *Environment, arguments []value.Value) (value.Value, error) {
			return value.Null, f.Produce(env, arguments, func(...value.Value) error { return nil })
		}})
	}
	for name, directArguments := range map[string][]value.Kind{"mode": nil, "percentile_disc": {value.Float8}} {
		f, err := ResolveOrderedSetAggregate(name, value.NewType(value.JSONB), newTypes(directArguments))
		require.NoError(t, err)
		functions = append(functions, f)
	}
	return slices.DeleteFunc(functions, func(f *Function) bool { return f.Unary == nil && f.Binary == nil && f.Variadic == nil })
}

func readAllocatedBytes() int {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

// Allocations stand for work, since they can be counted. A call that is quadratic without them, and without steps, makes the test time out.
func TestEveryFunctionChargesForLargeArguments(t *testing.T) {
	argumentsByKind := listLargeArguments(t)
	for _, f := range listAllFunctions(t) {
		calls := [][]value.Value{nil}
		for _, parameter := range f.Parameters {
			choices := argumentsByKind[parameter.Kind]
			if choices == nil {
				choices = []value.Value{newSmallArgument(t, parameter)}
			}
			var extended [][]value.Value
			for _, call := range calls {
				for _, choice := range choices {
					extended = append(extended, append(slices.Clone(call), choice))
				}
			}
			calls = extended
		}
		for index, arguments := range calls {
			meter, allocatedBefore := &countingMeter{}, readAllocatedBytes()
			env := &Environment{ProgramVersion: ProgramVersion{ClusterVersion: clusterversion.Max}, Meter: meter}
			result, _ := f.Call(env, arguments)
			allocatedBytes, byteCount := readAllocatedBytes()-allocatedBefore, result.GetSize()
			for _, argument := range arguments {
				byteCount += argument.GetSize()
			}
			stepCount := meter.stepCount + env.TakeSteps()
			assert.LessOrEqual(t, allocatedBytes, allocationOverheadBytes+allocatedBytesPerByte*byteCount+allocatedBytesPerStep*stepCount,
				"%s%#v with argument list %d", f.Name, f.Parameters, index)
		}
	}
}

// newSmallArgument returns a value of typ, whose size has a fixed bound.
func newSmallArgument(t *testing.T, typ value.Type) value.Value {
	if typ.Kind == value.Record {
		return value.NewRecord(nil)
	}
	for _, text := range []string{"1", "2024-02-29 01:02:03", "10.0.0.0/8", "0/1", strings.Repeat("0", 32)} {
		if argument, err := value.ParseText(typ, text, nil); err == nil {
			return argument
		}
	}
	require.Fail(t, "listLargeArguments lacks a kind", "%s", typ)
	return value.Null
}

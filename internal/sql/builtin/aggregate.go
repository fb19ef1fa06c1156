package builtin

import (
	"math"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
)

// Aggregate is a resolved aggregate function.
type Aggregate struct {
	Name       string
	Parameters []value.Type
	Result     value.Type
	// NewAccumulator returns the empty state of one group.
	NewAccumulator func() Accumulator
}

// Accumulator is the state of an aggregate for one group.
type Accumulator interface {
	// Add accumulates one row. It skips NULL as SQL requires, and does not retain the slice.
	Add(arguments []value.Value) error
	// Finish returns the result for the rows added so far.
	Finish() (value.Value, error)
}

var aggregatesByName = indexAggregates()

// version4Aggregates is like version4Functions.
var version4Aggregates = addRegressionAggregates(addVarianceAggregates(indexJSONAggregates()))

// IsVersion4Aggregate is IsAggregate for those that program version 4 has added.
func IsVersion4Aggregate(name string) bool { return version4Aggregates[name] != nil }

// StartGroup returns the empty state of one group in env.
func (a *Aggregate) StartGroup(env *Environment) Accumulator {
	accumulator := a.NewAccumulator()
	if collector, isJSON := accumulator.(*jsonAccumulator); isJSON {
		collector.env = env
	} else if len(a.Parameters) == 1 && a.Parameters[0].Kind == value.Numeric {
		return &numericAccumulator{Accumulator: accumulator, env: env}
	}
	return accumulator
}

// numericAccumulator charges each row for the largest input so far, whose digits the state may keep.
type numericAccumulator struct {
	Accumulator
	env          *Environment
	maxStepCount int
}

func (a *numericAccumulator) Add(arguments []value.Value) error {
	stepCount := 0
	if arguments[0].IsLarge() {
		stepCount = arguments[0].CountReadSteps() // already charged
	}
	if a.maxStepCount = max(a.maxStepCount, stepCount); a.maxStepCount > stepCount {
		if err := a.env.chargeSteps(a.maxStepCount - stepCount); err != nil {
			return err
		}
	}
	return a.Accumulator.Add(arguments)
}

// CollectsInputs reports whether the state of a grows with its inputs, whose order its result shows.
func (a *Aggregate) CollectsInputs() bool {
	return a.Name == "string_agg" || a.Name == "array_agg" || isJSONKind(a.Result.Kind)
}

// IsAggregate reports whether name, without a schema, is an aggregate function.
func IsAggregate(name string) bool { return aggregatesByName[name] != nil || name == "array_agg" }

// ResolveAggregate resolves an aggregate function. count(*) is "count" without arguments.
func ResolveAggregate(name string, arguments []value.Type) (*Aggregate, error) {
	if name == "array_agg" && len(arguments) == 1 {
		return resolveArrayAggregate(arguments[0])
	}
	if (name == "min" || name == "max") && len(arguments) == 1 && arguments[0].Kind.IsSinceVersion4() && !arguments[0].Kind.IsArray() {
		return resolveVersion4Extreme(name, arguments[0].RemoveModifier()), nil
	}
	overloads := slices.Concat(aggregatesByName[name], version4Aggregates[name])
	var candidates [][]value.Type
	for _, aggregate := range overloads {
		candidates = append(candidates, aggregate.Parameters)
	}
	index, err := SelectOverload(name, arguments, candidates)
	if err != nil {
		return nil, err
	}
	aggregate := overloads[index]
	aggregate.Parameters = bindParameters(aggregate.Parameters, arguments)
	return &aggregate, nil
}

func indexAggregates() map[string][]Aggregate {
	aggregates := map[string][]Aggregate{}
	define := func(names string, result value.Kind, newAccumulator func() Accumulator, parameters ...value.Kind) {
		for name := range strings.FieldsSeq(names) {
			aggregates[name] = append(aggregates[name], Aggregate{name, newTypes(parameters), value.NewType(result), newAccumulator})
		}
	}
	defineFold := func(names string, kind value.Kind, combine BinaryFunc, finish func(value.Value, int64) (value.Value, error)) {
		define(names, kind, func() Accumulator { return &foldAccumulator{combine: combine, finish: finish} }, kind)
	}
	getAddition := func(kind value.Kind) BinaryFunc {
		return overloadsByName["+"][findExactCandidate(newTypes([]value.Kind{kind, kind}), listCandidates("+", 2))].Binary
	}
	define("count", value.Int8, func() Accumulator { return new(countAccumulator) })
	define("count", value.Int8, func() Accumulator { return new(countAccumulator) }, anyKind)
	for _, kind := range integerKinds {
		sumKind := value.Int8
		if kind == value.Int8 {
			sumKind = value.Numeric
		}
		define("sum", sumKind, func() Accumulator { return &integerAccumulator{result: sumKind} }, kind)
		define("avg", value.Numeric, func() Accumulator { return &integerAccumulator{isAverage: true} }, kind)
	}
	for _, kind := range [...]value.Kind{value.Numeric, value.Float4, value.Float8, value.Interval} {
		defineFold("sum", kind, getAddition(kind), nil)
	}
	defineFold("avg", value.Numeric, getAddition(value.Numeric), func(sum value.Value, count int64) (value.Value, error) {
		return wrapNumeric(decimal.Divide(sum.GetNumeric(), decimal.New(count, 0)))
	})
	defineFold("avg", value.Interval, getAddition(value.Interval), func(sum value.Value, count int64) (value.Value, error) {
		return wrapInterval(sum.GetInterval().Divide(float64(count)))
	})
	for _, kind := range floatKinds {
		define("avg", value.Float8, func() Accumulator { return new(floatAverageAccumulator) }, kind)
	}
	for _, kind := range slices.Concat(integerKinds, floatKinds, orderedKinds) {
		defineFold("min", kind, newExtremeSelector(-1), nil)
		defineFold("max", kind, newExtremeSelector(1), nil)
	}
	defineFold("bool_and every", value.Bool, newExtremeSelector(-1), nil)
	defineFold("bool_or", value.Bool, newExtremeSelector(1), nil)
	define("string_agg", value.Text, func() Accumulator { return &stringAccumulator{newValue: value.NewText} }, value.Text, value.Text)
	define("string_agg", value.Bytea, func() Accumulator { return &stringAccumulator{newValue: value.NewByteaFromString} }, value.Bytea, value.Bytea)
	return aggregates
}

// newExtremeSelector returns the step of min (-1) or max (1). Equal values can print differently, and
// PostgreSQL keeps the later one for every type but character.
func newExtremeSelector(direction int) BinaryFunc {
	return func(_ *Environment, current, next value.Value) (value.Value, error) {
		if order := value.Compare(current, next); order == direction || order == 0 && current.GetKind() == value.Char {
			return current, nil
		}
		return next, nil
	}
}

type countAccumulator int64

func (a *countAccumulator) Add(arguments []value.Value) error {
	if len(arguments) == 0 || !arguments[0].IsNull() {
		*a++
	}
	return nil
}

func (a *countAccumulator) Finish() (value.Value, error) { return value.NewInt(int64(*a)), nil }

// foldAccumulator starts from the first value. finish may be nil.
type foldAccumulator struct {
	combine BinaryFunc
	finish  func(state value.Value, count int64) (value.Value, error)
	state   value.Value
	count   int64
}

func (a *foldAccumulator) Add(arguments []value.Value) (err error) {
	if arguments[0].IsNull() {
		return nil
	}
	if a.count++; a.count == 1 {
		a.state = arguments[0]
	} else {
		a.state, err = a.combine(nil, a.state, arguments[0])
	}
	return err
}

func (a *foldAccumulator) Finish() (value.Value, error) {
	if a.count == 0 || a.finish == nil {
		return a.state, nil
	}
	return a.finish(a.state, a.count)
}

// integerAccumulator holds the sum partial + spilled, and touches spilled only when partial overflows.
type integerAccumulator struct {
	result         value.Kind
	isAverage      bool
	count, partial int64
	spilled        decimal.Decimal
}

func (a *integerAccumulator) Add(arguments []value.Value) (err error) {
	if arguments[0].IsNull() {
		return nil
	}
	sum, fits := row.AddChecked(a.partial, arguments[0].GetInt())
	if !fits {
		sum = arguments[0].GetInt()
		a.spilled, err = decimal.Add(a.spilled, decimal.New(a.partial, 0))
	}
	a.count, a.partial = a.count+1, sum
	return err
}

func (a *integerAccumulator) Finish() (value.Value, error) {
	sum, err := decimal.Add(a.spilled, decimal.New(a.partial, 0))
	switch {
	case a.count == 0 || err != nil:
		return value.Null, err
	case a.isAverage:
		return wrapNumeric(decimal.Divide(sum, decimal.New(a.count, 0)))
	case a.result == value.Numeric:
		return value.NewNumeric(sum), nil
	}
	return castToInteger(value.NewNumeric(sum), a.result)
}

// floatAverageAccumulator tracks the sum of squared deviations only because PostgreSQL's avg fails
// when that overflows.
type floatAverageAccumulator struct {
	count, sum, squaredDeviations float64
}

func (a *floatAverageAccumulator) Add(arguments []value.Value) error {
	if arguments[0].IsNull() {
		return nil
	}
	v := arguments[0].GetFloat()
	hasInfiniteOperand := isInfinite(a.sum) || isInfinite(v)
	a.count, a.sum = a.count+1, a.sum+v
	if a.count > 1 {
		deviation := float64(v*a.count) - a.sum
		a.squaredDeviations += deviation * deviation / (a.count * (a.count - 1))
	}
	if hasInfiniteOperand {
		a.squaredDeviations = math.NaN()
	} else if isInfinite(a.sum) || isInfinite(a.squaredDeviations) {
		return newFloatRangeError("overflow")
	}
	return nil
}

func (a *floatAverageAccumulator) Finish() (value.Value, error) {
	if a.count == 0 {
		return value.Null, nil
	}
	return value.NewFloat(a.sum / a.count), nil
}

type stringAccumulator struct {
	newValue func(string) value.Value
	text     strings.Builder
	hasRows  bool
}

func (a *stringAccumulator) Add(arguments []value.Value) error {
	if arguments[0].IsNull() {
		return nil
	}
	if a.hasRows {
		// The Text of a NULL delimiter is empty.
		a.text.WriteString(arguments[1].GetText())
	}
	a.text.WriteString(arguments[0].GetText())
	a.hasRows = true
	return value.CheckSize(int64(a.text.Len()))
}

func (a *stringAccumulator) Finish() (value.Value, error) {
	if !a.hasRows {
		return value.Null, nil
	}
	return a.newValue(a.text.String()), nil
}

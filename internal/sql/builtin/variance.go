package builtin

import (
	"cmp"
	"math"

	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
)

// varianceForm selects one of the four statistics.
type varianceForm struct {
	// lostDegreeCount is 1 for a sample and 0 for a population.
	lostDegreeCount int64
	isDeviation     bool
}

var varianceForms = map[string]varianceForm{
	"var_pop": {0, false}, "var_samp": {1, false}, "variance": {1, false}, "stddev_pop": {0, true}, "stddev_samp": {1, true}, "stddev": {1, true},
}

func addVarianceAggregates(aggregates map[string][]Aggregate) map[string][]Aggregate {
	for name, form := range varianceForms {
		for kind := value.Int2; kind <= value.Float8; kind++ {
			result, newAccumulator := value.Numeric, func() Accumulator { return &exactVarianceAccumulator{varianceForm: form} }
			if kind.IsFloat() {
				result, newAccumulator = value.Float8, func() Accumulator { return &floatVarianceAccumulator{varianceForm: form} }
			}
			aggregates[name] = append(aggregates[name], Aggregate{name, []value.Type{value.NewType(kind)}, value.NewType(result), newAccumulator})
		}
	}
	return aggregates
}

type floatVarianceAccumulator struct {
	varianceForm
	floatAverageAccumulator
}

func (a *floatVarianceAccumulator) Finish() (value.Value, error) {
	variance := a.squaredDeviations / (a.count - float64(a.lostDegreeCount))
	switch {
	case a.count <= float64(a.lostDegreeCount):
		return value.Null, nil
	case math.IsNaN(a.sum):
		variance = a.sum
	case a.isDeviation:
		variance = math.Sqrt(variance)
	}
	return value.NewFloat(variance), nil
}

type exactVarianceAccumulator struct {
	varianceForm
	count             int64
	sum, sumOfSquares decimal.Decimal
}

func (a *exactVarianceAccumulator) Add(arguments []value.Value) error {
	if arguments[0].IsNull() {
		return nil
	}
	number := decimal.New(arguments[0].GetInt(), 0)
	if arguments[0].GetKind() == value.Numeric {
		number = arguments[0].GetNumeric()
	}
	square, err := decimal.Multiply(number, number)
	if err == nil {
		a.sumOfSquares, err = decimal.Add(a.sumOfSquares, square)
	}
	if a.count++; err == nil {
		a.sum, err = decimal.Add(a.sum, number)
	}
	return err
}

func (a *exactVarianceAccumulator) Finish() (value.Value, error) {
	scaledSum, scaleErr := decimal.Multiply(decimal.New(a.count, 0), a.sumOfSquares)
	squaredSum, squareErr := decimal.Multiply(a.sum, a.sum)
	numerator, err := decimal.Subtract(scaledSum, squaredSum)
	switch err = cmp.Or(scaleErr, squareErr, err); {
	case a.count <= a.lostDegreeCount || err != nil:
		return value.Null, err
	case !numerator.IsFinite():
		return value.NewNumeric(numerator), nil
	case numerator.GetSign() <= 0:
		return value.NewNumeric(decimal.New(0, 0)), nil
	}
	variance, err := decimal.Divide(numerator, decimal.New(a.count*(a.count-a.lostDegreeCount), 0))
	if a.isDeviation && err == nil {
		variance, err = variance.SqrtToScale(variance.GetScale())
	}
	return wrapNumeric(variance, err)
}

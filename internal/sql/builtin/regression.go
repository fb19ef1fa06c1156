package builtin

import (
	"math"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// regressionAccumulator is the state of an aggregate of pairs (y, x). It updates the sums as PostgreSQL does, by the method of Youngs and Cramer.
type regressionAccumulator struct {
	regressionSums
	// finish is nil for regr_count. Its boolean is false for NULL.
	finish func(regressionSums) (float64, bool)
}

// regressionSums holds the sums of the values, and of the products of their deviations.
type regressionSums struct{ count, x, y, xx, yy, xy float64 }

var regressionResults = map[string]func(regressionSums) (float64, bool){
	"regr_count":     nil,
	"regr_avgx":      func(s regressionSums) (float64, bool) { return s.x / s.count, true },
	"regr_avgy":      func(s regressionSums) (float64, bool) { return s.y / s.count, true },
	"regr_sxx":       func(s regressionSums) (float64, bool) { return s.xx, true },
	"regr_syy":       func(s regressionSums) (float64, bool) { return s.yy, true },
	"regr_sxy":       func(s regressionSums) (float64, bool) { return s.xy, true },
	"covar_pop":      func(s regressionSums) (float64, bool) { return s.xy / s.count, true },
	"covar_samp":     func(s regressionSums) (float64, bool) { return s.xy / (s.count - 1), s.count > 1 },
	"corr":           func(s regressionSums) (float64, bool) { return s.xy / math.Sqrt(s.xx*s.yy), s.xx != 0 && s.yy != 0 },
	"regr_slope":     func(s regressionSums) (float64, bool) { return s.xy / s.xx, s.xx != 0 },
	"regr_intercept": func(s regressionSums) (float64, bool) { return (s.y - s.x*s.xy/s.xx) / s.count, s.xx != 0 },
	"regr_r2": func(s regressionSums) (float64, bool) {
		if s.yy == 0 {
			return 1, s.xx != 0
		}
		return s.xy * s.xy / (s.xx * s.yy), s.xx != 0
	},
}

func addRegressionAggregates(aggregates map[string][]Aggregate) map[string][]Aggregate {
	for name, finish := range regressionResults {
		result := value.Float8
		if finish == nil {
			result = value.Int8
		}
		newAccumulator := func() Accumulator { return &regressionAccumulator{finish: finish} }
		aggregates[name] = []Aggregate{{name, newTypes([]value.Kind{value.Float8, value.Float8}), value.NewType(result), newAccumulator}}
	}
	return aggregates
}

func (a *regressionAccumulator) Add(arguments []value.Value) error {
	if arguments[0].IsNull() || arguments[1].IsNull() {
		return nil
	}
	y, x := arguments[0].GetFloat(), arguments[1].GetFloat()
	hasFiniteX, hasFiniteY := isFinite(x) && isFinite(a.x), isFinite(y) && isFinite(a.y)
	if a.count, a.x, a.y = a.count+1, a.x+x, a.y+y; a.count > 1 {
		xDeviation, yDeviation, scale := float64(x*a.count)-a.x, float64(y*a.count)-a.y, 1/(a.count*(a.count-1))
		a.xx += float64(xDeviation * xDeviation * scale)
		a.yy += float64(yDeviation * yDeviation * scale)
		a.xy += float64(xDeviation * yDeviation * scale)
	}
	if !hasFiniteX {
		a.xx, a.xy = math.NaN(), math.NaN()
	}
	if !hasFiniteY {
		a.yy, a.xy = math.NaN(), math.NaN()
	}
	if a.finish != nil && (hasFiniteX && isInfinite(a.x) || hasFiniteY && isInfinite(a.y) || isInfinite(a.xx) || isInfinite(a.yy) || isInfinite(a.xy)) {
		return newFloatRangeError("overflow")
	}
	return nil
}

func isFinite(v float64) bool { return !isInfinite(v) && !math.IsNaN(v) }

func (a *regressionAccumulator) Finish() (value.Value, error) {
	if a.finish == nil {
		return value.NewInt(int64(a.count)), nil
	}
	result, isDefined := a.finish(a.regressionSums)
	if !isDefined || a.count == 0 {
		return value.Null, nil
	}
	return value.NewFloat(result), nil
}

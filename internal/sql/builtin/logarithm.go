package builtin

import (
	"math"

	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
	"github.com/domicile-db/domicile/internal/sql/value/floatmath"
)

func listLogarithms() []*Function {
	computeNumericLog := func(env *Environment, base, argument value.Value) (value.Value, error) {
		result, err := decimal.Log(base.GetNumeric(), argument.GetNumeric())
		env.addSteps(decimal.CountSeriesSteps(base.GetNumeric(), result) + decimal.CountSeriesSteps(argument.GetNumeric(), result))
		return wrapNumeric(result, err)
	}
	return []*Function{
		defineBinary("log", value.Numeric, value.Numeric, value.Numeric, computeNumericLog).withVariableCost(),
		defineUnary("log log10", value.Numeric, value.Numeric, func(env *Environment, a value.Value) (value.Value, error) {
			return computeNumericLog(env, value.NewNumeric(decimal.New(10, 0)), a)
		}).withVariableCost(),
		defineUnary("log log10", value.Float8, value.Float8, func(env *Environment, a value.Value) (value.Value, error) {
			x := a.GetFloat()
			if err := decimal.CheckLnArgument(getSign(x)); err != nil || math.IsNaN(x) || isInfinite(x) {
				return a, err
			}
			env.addSteps(1)
			return value.NewFloat(floatmath.Log10(x)), nil
		}).withVariableCost(),
	}
}

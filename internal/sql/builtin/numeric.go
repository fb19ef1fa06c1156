package builtin

import (
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
)

func wrapNumeric(d decimal.Decimal, err error) (value.Value, error) { return value.NewNumeric(d), err }

func defineNumericUnary(names string, apply func(decimal.Decimal) (decimal.Decimal, error)) *Function {
	return defineUnary(names, value.Numeric, value.Numeric, func(_ *Environment, a value.Value) (value.Value, error) {
		return wrapNumeric(apply(a.GetNumeric()))
	})
}

func defineNumericBinary(names string, apply func(a, b decimal.Decimal) (decimal.Decimal, error)) *Function {
	return defineBinary(names, value.Numeric, value.Numeric, value.Numeric, func(_ *Environment, a, b value.Value) (value.Value, error) {
		return wrapNumeric(apply(a.GetNumeric(), b.GetNumeric()))
	})
}

func defineNumericSeries(name string, apply func(decimal.Decimal) (decimal.Decimal, error)) *Function {
	return defineUnary(name, value.Numeric, value.Numeric, func(env *Environment, a value.Value) (value.Value, error) {
		result, err := apply(a.GetNumeric())
		env.addSteps(decimal.CountSeriesSteps(a.GetNumeric(), result))
		return wrapNumeric(result, err)
	}).withVariableCost()
}

func raiseNumeric(env *Environment, a, b value.Value) (value.Value, error) {
	base, exponent := a.GetNumeric(), b.GetNumeric()
	result, err := decimal.Power(base, exponent)
	env.addSteps(decimal.CountPowerSteps(base, exponent, result))
	return wrapNumeric(result, err)
}

func listNumericFunctions() []*Function {
	return []*Function{
		defineNumericBinary("+", decimal.Add),
		defineNumericBinary("-", decimal.Subtract),
		defineNumericBinary("*", decimal.Multiply),
		defineNumericBinary("/", decimal.Divide),
		defineNumericBinary("% mod", decimal.Modulo),
		defineBinary("^ power pow", value.Numeric, value.Numeric, value.Numeric, raiseNumeric).withVariableCost(),
		defineUnary("+", value.Numeric, value.Numeric, returnArgument),
		defineNumericUnary("ceil ceiling", decimal.Decimal.Ceil),
		defineNumericUnary("floor", decimal.Decimal.Floor),
		defineNumericUnary("sqrt", decimal.Decimal.Sqrt),
		defineNumericSeries("exp", decimal.Decimal.Exp),
		defineNumericSeries("ln", decimal.Decimal.Ln),
		defineNumericUnary("-", func(d decimal.Decimal) (decimal.Decimal, error) { return d.Negate(), nil }),
		defineNumericUnary("@ abs", func(d decimal.Decimal) (decimal.Decimal, error) { return d.Abs(), nil }),
		defineNumericUnary("round", func(d decimal.Decimal) (decimal.Decimal, error) { return d.Round(0) }),
		defineNumericUnary("trunc", func(d decimal.Decimal) (decimal.Decimal, error) { return d.Truncate(0), nil }),
		defineNumericUnary("sign", func(d decimal.Decimal) (decimal.Decimal, error) {
			if d.GetForm() == decimal.NaN {
				return d, nil
			}
			return decimal.New(int64(d.GetSign()), 0), nil
		}),
		defineBinary("round", value.Numeric, value.Int4, value.Numeric, func(env *Environment, a, b value.Value) (value.Value, error) {
			env.addSteps(decimal.CountRoundSteps(int32(b.GetInt())))
			return wrapNumeric(a.GetNumeric().Round(int32(b.GetInt())))
		}).withVariableCost(),
		defineBinary("trunc", value.Numeric, value.Int4, value.Numeric, func(env *Environment, a, b value.Value) (value.Value, error) {
			env.addSteps(decimal.CountRoundSteps(int32(b.GetInt())))
			return value.NewNumeric(a.GetNumeric().Truncate(int32(b.GetInt()))), nil
		}).withVariableCost(),
	}
}

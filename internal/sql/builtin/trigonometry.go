package builtin

import (
	"math"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/floatmath"
)

const radiansPerDegree float64 = math.Pi / 180

// The functions in degrees are scaled as PostgreSQL's are, which makes them exact at 30, 45 and 60 degrees.
var (
	sine30, versine60            = floatmath.Sin(convertToRadians(30)), 1 - floatmath.Cos(convertToRadians(60))
	arcsineHalf, arccosineHalf   = floatmath.Asin(0.5), floatmath.Acos(0.5)
	arctangentOne, unscaledTan45 = floatmath.Atan(1), computeSind(45) / computeCosd(45)
	unscaledCot45                = computeCosd(45) / computeSind(45)
)

func convertToRadians(degrees float64) float64 { return float64(degrees * radiansPerDegree) }

func listTrigonometricFunctions() []*Function {
	// define returns a function that fails for an argument whose magnitude exceeds limit.
	define := func(name string, limit float64, apply func(float64) float64) *Function {
		return defineUnary(name, value.Float8, value.Float8, func(env *Environment, a value.Value) (value.Value, error) {
			switch x := a.GetFloat(); {
			case math.IsNaN(x):
				return a, nil
			case math.Abs(x) > limit:
				return value.Null, sqlerr.New(sqlerr.NumericValueOutOfRange, "input is out of range")
			}
			env.addSteps(1)
			return value.NewFloat(apply(a.GetFloat())), nil
		}).withVariableCost()
	}
	defineAtan2 := func(name string, convert func(float64) float64) *Function {
		return defineBinary(name, value.Float8, value.Float8, value.Float8, func(env *Environment, y, x value.Value) (value.Value, error) {
			env.addSteps(1)
			return value.NewFloat(convert(floatmath.Atan2(y.GetFloat(), x.GetFloat()))), nil
		}).withVariableCost()
	}
	defineConversion := func(name string, convert func(float64) float64) *Function {
		return defineUnary(name, value.Float8, value.Float8, func(_ *Environment, a value.Value) (value.Value, error) {
			return newFloat(value.Float8, convert(a.GetFloat()), isInfinite(a.GetFloat()), a.GetFloat() == 0)
		})
	}
	const finite = math.MaxFloat64
	scaleArctangent := func(radians float64) float64 { return radians / arctangentOne * 45 }
	return []*Function{
		define("sin", finite, floatmath.Sin), define("cos", finite, floatmath.Cos), define("tan", finite, floatmath.Tan),
		define("cot", finite, func(x float64) float64 { return 1 / floatmath.Tan(x) }),
		define("asin", 1, floatmath.Asin), define("acos", 1, floatmath.Acos), define("atan", math.Inf(1), floatmath.Atan),
		define("sind", finite, computeSind), define("cosd", finite, computeCosd),
		define("tand", finite, func(x float64) float64 { return removeZeroSign(computeSind(x) / computeCosd(x) / unscaledTan45) }),
		define("cotd", finite, func(x float64) float64 { return removeZeroSign(computeCosd(x) / computeSind(x) / unscaledCot45) }),
		define("asind", 1, computeAsind), define("acosd", 1, computeAcosd),
		define("atand", math.Inf(1), func(x float64) float64 { return scaleArctangent(floatmath.Atan(x)) }),
		defineAtan2("atan2", func(radians float64) float64 { return radians }), defineAtan2("atan2d", scaleArctangent),
		defineConversion("radians", convertToRadians), defineConversion("degrees", func(x float64) float64 { return x / radiansPerDegree }),
	}
}

func removeZeroSign(x float64) float64 {
	if x == 0 {
		return 0
	}
	return x
}

func computeSind(degrees float64) float64 {
	switch degrees = math.Mod(degrees, 360); {
	case degrees < 0:
		return -computeSind(-degrees)
	case degrees > 180:
		return -computeSind(360 - degrees)
	case degrees > 90:
		return computeSind(180 - degrees)
	case degrees > 30:
		return computeCosd(90 - degrees)
	}
	return floatmath.Sin(convertToRadians(degrees)) / sine30 / 2
}

func computeCosd(degrees float64) float64 {
	switch degrees = math.Abs(math.Mod(degrees, 360)); {
	case degrees > 180:
		return computeCosd(360 - degrees)
	case degrees > 90:
		return -computeCosd(180 - degrees)
	case degrees > 60:
		return computeSind(90 - degrees)
	}
	return 1 - float64((1-floatmath.Cos(convertToRadians(degrees)))/versine60/2)
}

func computeAsind(x float64) float64 {
	switch {
	case x < 0:
		return -computeAsind(-x)
	case x > 0.5:
		return 90 - computeAcosd(x)
	}
	return float64(floatmath.Asin(x) / arcsineHalf * 30)
}

func computeAcosd(x float64) float64 {
	if x <= 0.5 {
		return 90 - computeAsind(x)
	}
	return float64(floatmath.Acos(x) / arccosineHalf * 60)
}

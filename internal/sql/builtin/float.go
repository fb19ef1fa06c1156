package builtin

import (
	"math"
	"math/big"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/bigmath"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
)

const (
	// workingPrecision is the number of bits from which exp, ln and power are rounded to a float64.
	workingPrecision = 128
	// maxFloatExpArgument is beyond the arguments whose exp a float64 can hold.
	maxFloatExpArgument = 800
	// maxRepeatedSquaringExponent bounds the integer exponents that need no logarithm.
	maxRepeatedSquaringExponent = 1 << 16
)

// newFloat rounds v to kind. It returns 22003 for an infinity or a zero that the operands do not
// justify. Rounding a float64 sum, product or quotient of float32 operands gives the float32 result.
func newFloat(kind value.Kind, v float64, mayBeInfinite, mayBeZero bool) (value.Value, error) {
	result := value.NewFloat(v)
	if kind == value.Float4 {
		result = value.NewFloat4(float32(v))
	}
	switch {
	case isInfinite(result.GetFloat()) && !mayBeInfinite:
		return value.Null, newFloatRangeError("overflow")
	case result.GetFloat() == 0 && !mayBeZero:
		return value.Null, newFloatRangeError("underflow")
	}
	return result, nil
}

func newFloatRangeError(condition string) error {
	return sqlerr.New(sqlerr.NumericValueOutOfRange, "value out of range: %s", condition)
}

func isInfinite(v float64) bool { return math.IsInf(v, 0) }

// getSign returns -1, 0 or 1. NaN is positive, as it is in comparisons.
func getSign(v float64) int { return value.Compare(value.NewFloat(v), value.NewFloat(0)) }

func listFloatFunctions() []*Function {
	defineExact := func(names string, kind value.Kind, apply func(float64) float64) *Function {
		return defineUnary(names, kind, kind, func(_ *Environment, a value.Value) (value.Value, error) {
			return newFloat(kind, apply(a.GetFloat()), true, true)
		})
	}
	functions := []*Function{
		defineExact("ceil ceiling", value.Float8, math.Ceil),
		defineExact("floor", value.Float8, math.Floor),
		defineExact("round", value.Float8, math.RoundToEven),
		defineExact("trunc", value.Float8, math.Trunc),
		declare("trunc", missingKind, missingKind),
		defineExact("sign", value.Float8, func(v float64) float64 {
			if math.IsNaN(v) {
				return 0
			}
			return float64(getSign(v))
		}),
		defineUnary("sqrt", value.Float8, value.Float8, func(_ *Environment, a value.Value) (value.Value, error) {
			return value.NewFloat(math.Sqrt(a.GetFloat())), decimal.CheckSqrtArgument(getSign(a.GetFloat()))
		}),
		defineUnary("exp", value.Float8, value.Float8, computeFloatExp),
		defineUnary("ln", value.Float8, value.Float8, computeFloatLn),
		defineBinary("^ power pow", value.Float8, value.Float8, value.Float8, computeFloatPower),
		defineConstant("pi", value.NewFloat(math.Pi)),
	}
	for _, kind := range floatKinds {
		functions = append(functions, defineUnary("+", kind, kind, returnArgument),
			defineExact("-", kind, func(v float64) float64 { return -v }), defineExact("@ abs", kind, math.Abs))
	}
	for left, right := range iteratePairs(floatKinds) {
		functions = append(functions, listFloatArithmetic(left, right)...)
	}
	return functions
}

func listFloatArithmetic(left, right value.Kind) []*Function {
	kind := max(left, right)
	return []*Function{
		defineBinary("+", left, right, kind, func(_ *Environment, a, b value.Value) (value.Value, error) {
			return addFloats(kind, a.GetFloat(), b.GetFloat())
		}),
		defineBinary("-", left, right, kind, func(_ *Environment, a, b value.Value) (value.Value, error) {
			return addFloats(kind, a.GetFloat(), -b.GetFloat())
		}),
		defineBinary("*", left, right, kind, func(_ *Environment, a, b value.Value) (value.Value, error) {
			x, y := a.GetFloat(), b.GetFloat()
			return newFloat(kind, x*y, isInfinite(x) || isInfinite(y), x == 0 || y == 0)
		}),
		defineBinary("/", left, right, kind, func(_ *Environment, a, b value.Value) (value.Value, error) {
			x, y := a.GetFloat(), b.GetFloat()
			if y == 0 && !math.IsNaN(x) {
				return value.Null, decimal.NewDivisionByZeroError()
			}
			return newFloat(kind, x/y, isInfinite(x), x == 0 || isInfinite(y))
		}),
	}
}

func addFloats(kind value.Kind, x, y float64) (value.Value, error) {
	return newFloat(kind, x+y, isInfinite(x) || isInfinite(y), true)
}

func newBigFloat(v float64) *big.Float { return new(big.Float).SetPrec(workingPrecision).SetFloat64(v) }

// computeBigExp returns an infinity or zero if the result is far outside the range of a float64.
func computeBigExp(x *big.Float) float64 {
	switch estimate, _ := x.Float64(); {
	case estimate > maxFloatExpArgument:
		return math.Inf(1)
	case estimate < -maxFloatExpArgument:
		return 0
	}
	result, _ := bigmath.Exp(x).Float64()
	return result
}

func computeFloatExp(_ *Environment, a value.Value) (value.Value, error) {
	x := a.GetFloat()
	if math.IsNaN(x) {
		return a, nil
	}
	return newFloat(value.Float8, computeBigExp(newBigFloat(x)), isInfinite(x), isInfinite(x))
}

func computeFloatLn(_ *Environment, a value.Value) (value.Value, error) {
	x := a.GetFloat()
	if err := decimal.CheckLnArgument(getSign(x)); err != nil || math.IsNaN(x) || isInfinite(x) {
		return a, err
	}
	logarithm, _ := bigmath.Ln(newBigFloat(x)).Float64()
	return value.NewFloat(logarithm), nil
}

func computeFloatPower(_ *Environment, a, b value.Value) (value.Value, error) {
	x, y := a.GetFloat(), b.GetFloat()
	isNaN, isInteger := math.IsNaN(x) || math.IsNaN(y), y == math.Floor(y)
	if err := decimal.CheckPowerArguments(getSign(x), getSign(y), !isInteger); err != nil && !isNaN {
		return value.Null, err
	}
	if isNaN || x == 0 || isInfinite(x) || isInfinite(y) {
		// These cases of math.Pow are exact.
		return value.NewFloat(math.Pow(x, y)), nil
	}
	var result float64
	if base := newBigFloat(math.Abs(x)); isInteger && math.Abs(y) <= maxRepeatedSquaringExponent {
		result, _ = bigmath.RaiseToInteger(base, int64(y)).Float64()
	} else {
		logarithm := bigmath.Ln(base)
		result = computeBigExp(logarithm.Mul(logarithm, newBigFloat(y)))
	}
	if x < 0 && math.Mod(y, 2) != 0 {
		result = -result
	}
	return newFloat(value.Float8, result, false, false)
}

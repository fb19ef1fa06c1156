package decimal

import (
	"math"
	"math/big"

	"github.com/cockroachdb/apd/v3"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value/bigmath"
)

const (
	// maxExpArgument is the magnitude from which PostgreSQL's exp overflows or returns zero.
	maxExpArgument = 6000
	// maxExactPowerBits bounds the size of an integer power that is computed without rounding.
	maxExactPowerBits = 1 << 19
	// estimatePrecision is the precision in bits of the estimates that select a result scale.
	estimatePrecision = 64
)

var one = New(1, 0)

// CheckSqrtArgument returns 2201F if the sign of the argument of a square root is negative.
func CheckSqrtArgument(sign int) error {
	if sign < 0 {
		return sqlerr.New(sqlerr.InvalidArgumentForPower, "cannot take square root of a negative number")
	}
	return nil
}

// CheckLnArgument returns 2201E unless the sign of the argument of a logarithm is positive.
func CheckLnArgument(sign int) error {
	switch {
	case sign == 0:
		return sqlerr.New(sqlerr.InvalidArgumentForLogarithm, "cannot take logarithm of zero")
	case sign < 0:
		return sqlerr.New(sqlerr.InvalidArgumentForLogarithm, "cannot take logarithm of a negative number")
	}
	return nil
}

// CheckPowerArguments returns 2201F if a power has no real result.
func CheckPowerArguments(baseSign, exponentSign int, isExponentFractional bool) error {
	switch {
	case baseSign == 0 && exponentSign < 0:
		return sqlerr.New(sqlerr.InvalidArgumentForPower, "zero raised to a negative power is undefined")
	case baseSign < 0 && isExponentFractional:
		return sqlerr.New(sqlerr.InvalidArgumentForPower,
			"a negative number raised to a non-integer power yields a complex result")
	}
	return nil
}

// Sqrt returns the square root of d.
func (d Decimal) Sqrt() (Decimal, error) {
	if err := CheckSqrtArgument(d.GetSign()); err != nil || d.form != Finite {
		return d, err
	}
	weight, _ := d.getLeadingGroup()
	return d.SqrtToScale(selectScale((weight+1)*groupDigits/2-1, d.scale))
}

// SqrtToScale returns the square root of d, which is finite and not negative, rounded to scale.
func (d Decimal) SqrtToScale(scale int32) (Decimal, error) {
	// A truncated root with one more digit rounds as the exact root does.
	square := d.Truncate(2 * (scale + 1))
	var root apd.BigInt
	return newFinite(root.Sqrt(&square.coefficient), scale+1).Round(scale)
}

// Exp returns e to the power d.
func (d Decimal) Exp() (Decimal, error) {
	switch d.form {
	case NegativeInfinity:
		return Decimal{}, nil
	case Infinity, NaN:
		return d, nil
	}
	return computeExp(d.convertToFloat, d.scale)
}

// Ln returns the natural logarithm of d.
func (d Decimal) Ln() (Decimal, error) {
	if err := CheckLnArgument(d.GetSign()); err != nil || d.form != Finite {
		return d, err
	}
	scale := selectScale(d.estimateLnExponent(), d.scale)
	return convertFromFloat(d.computeLn(countBits(scale)), scale)
}

// Log returns the logarithm of d to base.
func Log(base, d Decimal) (Decimal, error) {
	if base.form == NaN || d.form == NaN {
		return NewSpecial(NaN), nil
	}
	switch err := CheckLnArgument(min(base.GetSign(), d.GetSign())); {
	case err != nil || base.form == Infinity && d.form == Finite:
		return Decimal{}, err
	case base.form == Infinity:
		return NewSpecial(NaN), nil
	case d.form == Infinity:
		return d, nil
	case Compare(base, one) == 0:
		return Decimal{}, NewDivisionByZeroError()
	}
	digitCount := d.estimateLnExponent() - base.estimateLnExponent()
	scale := selectScale(digitCount, max(base.scale, d.scale))
	precision := countBits(scale + max(digitCount, 0))
	logarithm := d.computeLn(precision)
	return convertFromFloat(logarithm.Quo(logarithm, base.computeLn(precision)), scale)
}

// Power returns base to the power exponent.
func Power(base, exponent Decimal) (Decimal, error) {
	if base.form == NaN || exponent.form == NaN {
		if exponent.GetSign() == 0 || Compare(base, one) == 0 {
			return one, nil
		}
		return NewSpecial(NaN), nil
	}
	isInteger := exponent.IsInteger()
	if err := CheckPowerArguments(base.GetSign(), exponent.GetSign(), exponent.form == Finite && !isInteger); err != nil {
		return Decimal{}, err
	}
	var result Decimal
	var err error
	count, fits := exponent.Int64()
	switch {
	case base.form != Finite || exponent.form != Finite:
		result = raiseSpecial(base.Abs(), exponent)
	case isInteger && fits && count == int64(int32(count)):
		result, err = raiseToInteger(base.Abs(), count)
	case base.GetSign() == 0:
		result = New(0, minSignificantDigits)
	default:
		result, err = computeExp(func(precision uint) *big.Float {
			logarithm := base.Abs().computeLn(precision)
			return logarithm.Mul(logarithm, exponent.convertToFloat(precision))
		}, max(base.scale, exponent.scale))
	}
	if truncated := exponent.Truncate(0); base.GetSign() < 0 && isInteger && truncated.coefficient.Bit(0) == 1 {
		result = result.Negate()
	}
	return result, err
}

// raiseSpecial returns a power of a nonnegative base, where one of the operands is infinite.
func raiseSpecial(base, exponent Decimal) Decimal {
	switch Compare(base, one) * exponent.GetSign() {
	case 0:
		return one
	case 1:
		return NewSpecial(Infinity)
	}
	return Decimal{}
}

// raiseToInteger returns a power of a nonnegative base.
func raiseToInteger(base Decimal, count int64) (Decimal, error) {
	scale := selectScale(0, base.scale)
	magnitude := max(count, -count)
	if base.GetSign() == 0 && count != 0 {
		return New(0, scale), nil
	}
	if base.countPowerBits(count) <= maxExactPowerBits {
		var coefficient apd.BigInt
		coefficient.Exp(&base.coefficient, apd.NewBigInt(magnitude), nil)
		power := newFinite(&coefficient, base.scale*int32(magnitude))
		if count < 0 {
			power = divideToScale(one, power, scale)
		}
		return power.Round(scale)
	}
	logarithm, _ := base.computeLn(estimatePrecision).Float64()
	digitCount := float64(logarithm*float64(count)) * math.Log10E
	switch {
	case digitCount > maxIntegerDigits+1:
		return Decimal{}, newOverflowError()
	case digitCount < -maxInexactScale-2:
		return New(0, scale), nil
	}
	precision := countBits(scale + int32(max(digitCount, 0)))
	return convertFromFloat(bigmath.RaiseToInteger(base.convertToFloat(precision), count), scale)
}

// computeExp returns e to the power of the number that getArgument computes to any precision.
func computeExp(getArgument func(precision uint) *big.Float, operandScale int32) (Decimal, error) {
	estimate, _ := getArgument(estimatePrecision).Float64()
	switch {
	case estimate >= maxExpArgument:
		return Decimal{}, newOverflowError()
	case estimate <= -maxExpArgument:
		return New(0, maxInexactScale), nil
	}
	digitCount := int32(estimate * math.Log10E)
	scale := selectScale(digitCount, operandScale)
	return convertFromFloat(bigmath.Exp(getArgument(countBits(scale+max(digitCount, 0)))), scale)
}

// estimateLnExponent returns PostgreSQL's estimate of the decimal exponent of ln(d).
func (d Decimal) estimateLnExponent() int32 {
	if Compare(d, New(9, 1)) >= 0 && Compare(d, New(11, 1)) <= 0 {
		difference, _ := Subtract(d, one)
		if difference.GetSign() == 0 {
			return 0
		}
		return difference.countIntegerDigits() - 1
	}
	logarithm, _ := d.computeLn(estimatePrecision).Float64()
	if logarithm = math.Abs(logarithm); logarithm <= 0.1 {
		return -1
	}
	return New(max(int64(logarithm), 1), 0).countIntegerDigits() - 1
}

// computeLn returns ln(d) with the given relative precision.
func (d Decimal) computeLn(precision uint) *big.Float {
	// Near 1, the leading digits of the argument cancel.
	if difference, err := Subtract(d, one); err == nil && difference.GetSign() != 0 {
		precision += 4 * uint(max(-difference.countIntegerDigits(), 0))
	}
	return bigmath.Ln(d.convertToFloat(precision))
}

// countBits returns a binary precision that exceeds digitCount decimal digits by 128 guard bits.
func countBits(digitCount int32) uint { return uint(digitCount)*10/3 + 128 }

func (d Decimal) convertToFloat(precision uint) *big.Float {
	divisor := computePowerOfTen(d.scale)
	x := new(big.Float).SetPrec(precision).SetInt(d.coefficient.MathBigInt())
	return x.Quo(x, new(big.Float).SetInt(divisor.MathBigInt()))
}

// convertFromFloat rounds x to scale. It first rounds to 16 more digits, so that an exact tie rounds
// away from zero whatever the sign of the error in x.
func convertFromFloat(x *big.Float, scale int32) (Decimal, error) {
	const guardDigits = 16
	factor := computePowerOfTen(scale + guardDigits + 1)
	integer, _ := x.Mul(x, new(big.Float).SetInt(factor.MathBigInt())).Int(nil)
	scaled := newFinite(new(apd.BigInt).SetMathBigInt(integer), scale+guardDigits+1)
	return scaled.rescale(scale+guardDigits, true).Round(scale)
}

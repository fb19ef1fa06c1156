// Package decimal implements PostgreSQL's numeric: exact decimal arithmetic, with PostgreSQL 15's
// choice of result scale and its size limits.
package decimal

import (
	"cmp"
	"math"

	"github.com/cockroachdb/apd/v3"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

const (
	// MaxScale bounds the digits after the decimal point.
	MaxScale = 16383
	// maxIntegerDigits bounds the digits before the decimal point.
	maxIntegerDigits = 131072
	// minSignificantDigits and maxInexactScale bound the scale of an inexact result.
	minSignificantDigits = 16
	maxInexactScale      = 1000
	// groupDigits is the size of PostgreSQL's base-10000 digit, on which result scales depend.
	groupDigits = 4
)

// Form separates finite numbers from special values. Forms have the order of their values.
type Form int8

// Forms.
const (
	NegativeInfinity Form = iota - 1
	Finite
	Infinity
	NaN
)

// Decimal is the immutable number coefficient * 10^-scale, with 0 <= scale <= MaxScale. The scale is
// also the number of fractional digits displayed. The zero value is 0.
type Decimal struct {
	coefficient apd.BigInt
	scale       int32
	form        Form
}

// New returns coefficient * 10^-scale. scale is between 0 and MaxScale.
func New(coefficient int64, scale int32) Decimal {
	d := Decimal{scale: scale}
	d.coefficient.SetInt64(coefficient)
	return d
}

// NewSpecial returns NaN or an infinity.
func NewSpecial(form Form) Decimal { return Decimal{form: form} }

// NewFromMagnitude is the inverse of Magnitude, Sign and Scale.
func NewFromMagnitude(magnitude []byte, sign int, scale int32) Decimal {
	var coefficient apd.BigInt
	if coefficient.SetBytes(magnitude); sign < 0 {
		coefficient.Neg(&coefficient)
	}
	return newFinite(&coefficient, scale)
}

// newFinite takes ownership of coefficient. It removes the negative zero that apd.BigInt can hold.
func newFinite(coefficient *apd.BigInt, scale int32) Decimal {
	if coefficient.BitLen() == 0 {
		return Decimal{scale: max(scale, 0)}
	}
	if scale < 0 {
		return Decimal{coefficient: shiftLeft(coefficient, -scale)}
	}
	return Decimal{coefficient: *coefficient, scale: scale}
}

// GetForm returns the form of d.
func (d Decimal) GetForm() Form { return d.form }

// GetScale returns the number of fractional digits.
func (d Decimal) GetScale() int32 { return d.scale }

// GetCoefficient returns d * 10^Scale, and false if that does not fit.
func (d Decimal) GetCoefficient() (int64, bool) {
	return d.coefficient.Int64(), d.coefficient.IsInt64()
}

// GetMagnitude returns the absolute value of the coefficient as big-endian bytes.
func (d Decimal) GetMagnitude() []byte { return d.coefficient.Bytes() }

// GetSign returns -1, 0 or 1. NaN is positive.
func (d Decimal) GetSign() int {
	if d.form != Finite {
		return cmp.Compare(d.form, Finite)
	}
	return d.coefficient.Sign()
}

// Compare orders a and b. NaN equals NaN and is above all other values.
func Compare(a, b Decimal) int {
	if a.form != Finite || b.form != Finite {
		return cmp.Compare(a.form, b.form)
	}
	x, y, _ := alignScales(a, b)
	return x.Cmp(&y)
}

// Int64 rounds finite d half away from zero, and returns false if the result does not fit.
func (d Decimal) Int64() (int64, bool) { return d.rescale(0, true).GetCoefficient() }

// IsFinite reports whether d is neither NaN nor an infinity.
func (d Decimal) IsFinite() bool { return d.form == Finite }

// IsInteger reports whether d is finite and has no nonzero fractional digit.
func (d Decimal) IsInteger() bool { return d.form == Finite && Compare(d, d.rescale(0, false)) == 0 }

// Round rounds d half away from zero to scale fractional digits; scale may be negative.
func (d Decimal) Round(scale int32) (Decimal, error) { return checkRange(d.rescale(scale, true)) }

// Truncate is Round toward zero.
func (d Decimal) Truncate(scale int32) Decimal { return d.rescale(scale, false) }

// Floor returns the greatest integer that is not above d.
func (d Decimal) Floor() (Decimal, error) {
	truncated := d.Truncate(0)
	if Compare(truncated, d) > 0 {
		return Add(truncated, New(-1, 0))
	}
	return truncated, nil
}

// Ceil returns the least integer that is not below d.
func (d Decimal) Ceil() (Decimal, error) {
	floor, err := d.Negate().Floor()
	return floor.Negate(), err
}

// Fit coerces d to numeric(precision, scale).
func (d Decimal) Fit(precision, scale int32) (Decimal, error) {
	d = d.rescale(scale, true)
	if d.form == NaN || d.form == Finite && (d.GetSign() == 0 || d.countIntegerDigits() <= precision-scale) {
		return d, nil
	}
	return Decimal{}, sqlerr.New(sqlerr.NumericValueOutOfRange, "numeric field overflow").WithDetail(
		"A field with precision %d, scale %d must round to an absolute value less than 10^%d.",
		precision, scale, precision-scale)
}

func (d Decimal) rescale(scale int32, isRounded bool) Decimal {
	scale = min(max(scale, -maxIntegerDigits-1), MaxScale)
	if d.form != Finite || scale == d.scale {
		return d
	}
	if scale > d.scale {
		coefficient := shiftLeft(&d.coefficient, scale-d.scale)
		return newFinite(&coefficient, scale)
	}
	divisor := computePowerOfTen(d.scale - scale)
	quotient := divideIntegers(&d.coefficient, &divisor, isRounded)
	return newFinite(&quotient, scale)
}

// countIntegerDigits returns the n for which 10^(n-1) <= |d| < 10^n. d is finite and not zero.
func (d Decimal) countIntegerDigits() int32 {
	var magnitude apd.BigInt
	return int32(apd.NumDigits(magnitude.Abs(&d.coefficient))) - d.scale
}

// getLeadingGroup returns the exponent and the value of the first nonzero base-10000 digit of d.
func (d Decimal) getLeadingGroup() (weight int32, group int64) {
	if d.GetSign() == 0 {
		return 0, 0
	}
	weight = (d.countIntegerDigits() - 1) >> 2
	shifted := Decimal{coefficient: d.coefficient, scale: d.scale + weight*groupDigits}
	group, _ = shifted.Truncate(0).Abs().GetCoefficient()
	return weight, group
}

func checkRange(d Decimal) (Decimal, error) {
	// A digit takes more than three bits, which makes the exact count unnecessary for small numbers.
	if d.coefficient.BitLen() > 3*maxIntegerDigits && d.countIntegerDigits() > maxIntegerDigits {
		return Decimal{}, newOverflowError()
	}
	return d, nil
}

func newOverflowError() error {
	return sqlerr.New(sqlerr.NumericValueOutOfRange, "value overflows numeric format")
}

func alignScales(a, b Decimal) (x, y apd.BigInt, scale int32) {
	scale = max(a.scale, b.scale)
	return shiftLeft(&a.coefficient, scale-a.scale), shiftLeft(&b.coefficient, scale-b.scale), scale
}

func computePowerOfTen(exponent int32) (power apd.BigInt) {
	if exponent <= 18 {
		// Powers of ten up to 10^22 are exact in a float64.
		power.SetInt64(int64(math.Pow10(int(exponent))))
	} else {
		power.Exp(apd.NewBigInt(10), apd.NewBigInt(int64(exponent)), nil)
	}
	return power
}

// shiftLeft returns x * 10^digitCount. The result may share memory with x.
func shiftLeft(x *apd.BigInt, digitCount int32) (product apd.BigInt) {
	if digitCount == 0 {
		return *x
	}
	power := computePowerOfTen(digitCount)
	product.Mul(x, &power)
	return product
}

// divideIntegers returns x / y, rounded half away from zero or truncated.
func divideIntegers(x, y *apd.BigInt, isRounded bool) (quotient apd.BigInt) {
	var remainder, step apd.BigInt
	quotient.QuoRem(x, y, &remainder)
	if isRounded && remainder.Add(&remainder, &remainder).CmpAbs(y) >= 0 {
		quotient.Add(&quotient, step.SetInt64(int64(x.Sign()*y.Sign())))
	}
	return quotient
}

package decimal

import (
	"github.com/cockroachdb/apd/v3"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// Negate returns -d.
func (d Decimal) Negate() Decimal {
	switch d.form {
	case NaN:
		return d
	case Finite:
		var negated apd.BigInt
		return newFinite(negated.Neg(&d.coefficient), d.scale)
	}
	return NewSpecial(-d.form)
}

// Abs returns |d|.
func (d Decimal) Abs() Decimal {
	if d.GetSign() < 0 {
		return d.Negate()
	}
	return d
}

// Add returns a + b.
func Add(a, b Decimal) (Decimal, error) {
	switch {
	case a.form == Finite && b.form == Finite:
		x, y, scale := alignScales(a, b)
		var sum apd.BigInt
		return checkRange(newFinite(sum.Add(&x, &y), scale))
	case a.form == Finite:
		return b, nil
	case b.form == Finite || a.form == b.form:
		return a, nil
	}
	return NewSpecial(NaN), nil
}

// Subtract returns a - b.
func Subtract(a, b Decimal) (Decimal, error) { return Add(a, b.Negate()) }

// Multiply returns a * b.
func Multiply(a, b Decimal) (Decimal, error) {
	if a.form != Finite || b.form != Finite {
		sign := a.GetSign() * b.GetSign()
		if a.form == NaN || b.form == NaN || sign == 0 {
			return NewSpecial(NaN), nil
		}
		return NewSpecial(Form(sign)), nil
	}
	var product apd.BigInt
	scale := a.scale + b.scale
	return newFinite(product.Mul(&a.coefficient, &b.coefficient), scale).Round(scale)
}

// Divide returns a / b with at least 16 significant digits.
func Divide(a, b Decimal) (Decimal, error) {
	switch {
	case a.form == NaN || b.form == NaN || a.form != Finite && b.form != Finite:
		return NewSpecial(NaN), nil
	case b.GetSign() == 0:
		return Decimal{}, NewDivisionByZeroError()
	case a.form != Finite:
		return NewSpecial(Form(a.GetSign() * b.GetSign())), nil
	case b.form != Finite:
		return Decimal{}, nil
	}
	weightA, groupA := a.getLeadingGroup()
	weightB, groupB := b.getLeadingGroup()
	weight := weightA - weightB
	if groupA <= groupB {
		weight--
	}
	return checkRange(divideToScale(a, b, selectScale(weight*groupDigits, max(a.scale, b.scale))))
}

// Modulo returns the remainder of truncated division.
func Modulo(a, b Decimal) (Decimal, error) {
	switch {
	case a.form != NaN && b.GetSign() == 0:
		return Decimal{}, NewDivisionByZeroError()
	case a.form != Finite || b.form == NaN:
		return NewSpecial(NaN), nil
	case b.form != Finite:
		return a, nil
	}
	x, y, scale := alignScales(a, b)
	var remainder apd.BigInt
	return newFinite(remainder.Rem(&x, &y), scale), nil
}

// NewDivisionByZeroError returns 22012.
func NewDivisionByZeroError() error { return sqlerr.New(sqlerr.DivisionByZero, "division by zero") }

// selectScale returns the scale of an inexact result near 10^exponent.
func selectScale(exponent, operandScale int32) int32 {
	return min(max(minSignificantDigits-exponent, operandScale, 0), maxInexactScale)
}

func divideToScale(a, b Decimal, scale int32) Decimal {
	shift := scale + b.scale - a.scale
	x, y := shiftLeft(&a.coefficient, max(shift, 0)), shiftLeft(&b.coefficient, max(-shift, 0))
	quotient := divideIntegers(&x, &y, true)
	return newFinite(&quotient, scale)
}

package floatmath

import (
	"math"
	"math/big"
)

const (
	// Below negligibleArgument, sin, tan, asin and atan round to their argument.
	negligibleArgument = 0x1p-30
	// Below maxFastReduction, three float64 hold enough bits of pi.
	maxFastReduction = 0x1p20
	// reductionPrecision has enough bits of pi for the largest float64.
	reductionPrecision = 1280
	halfPiText         = "0x3.243f6a8885a308d313198a2e03707344a4093822299f31d0082efa98ec4e6c89452821e638d01377be5466cf34e90c6cc0ac29b7c97" +
		"c50dd3f84d5b5b54709179216d5d98979fb1bd1310ba698dfb5ac2ffd72dbd01adfb7b8e1afed6a267e96ba7c9045f12c7f9924a199" +
		"47b3916cf70801f2e2858efc16636920d871574e69a458fea3f4933d7e0d95748f728eb658718bcd5882154aee7b54a41dc25a59b5p-1"
)

var (
	halfPiParts = [...]float64{0x1.921fb54442d18p0, 0x1.1a62633145c07p-54, -0x1.f1976b7ed8fbcp-110}
	halfPi      = doubleDouble{halfPiParts[0], halfPiParts[1]}
	ln2, ln10   = doubleDouble{0x1.62e42fefa39efp-1, 0x1.abc9e3b39803fp-56}, doubleDouble{0x1.26bb1bbb55516p1, -0x1.f48ad494ea3e9p-53}

	// The Taylor series of sin(x)/x and cos(x) in -x*x, for |x| up to pi/4.
	sineSeries = buildPolynomial(13, func(previous doubleDouble, degree int) doubleDouble {
		return previous.divide(doubleDouble{high: float64(2 * degree * (2*degree + 1))})
	})
	cosineSeries = buildPolynomial(14, func(previous doubleDouble, degree int) doubleDouble {
		return previous.divide(doubleDouble{high: float64(2 * degree * (2*degree - 1))})
	})
	// arctangentSeries is that of atan(x)/x in -x*x, and of atanh(x)/x in x*x, for |x| up to 0.2.
	arctangentSeries = buildPolynomial(20, func(_ doubleDouble, degree int) doubleDouble {
		return one.divide(doubleDouble{high: float64(2*degree + 1)})
	})
)

// reduceAngle returns x, which is finite, as remainder plus a multiple of pi/2. quadrant is that multiple modulo 4.
func reduceAngle(x float64) (remainder doubleDouble, quadrant int) {
	if math.Abs(x) < maxFastReduction {
		multiple := math.RoundToEven(x / halfPi.high)
		remainder.high = x
		for _, part := range halfPiParts {
			remainder = remainder.add(multiplyExactly(-multiple, part))
		}
		return remainder, int(multiple) & 3
	}
	newFloat := func(v float64) *big.Float { return big.NewFloat(v).SetPrec(reductionPrecision) }
	divisor, _ := newFloat(0).SetString(halfPiText)
	exact := newFloat(x)
	multiple, _ := exact.Add(exact.Quo(exact, divisor), newFloat(math.Copysign(0.5, x))).Int(nil)
	remainder.high, _ = exact.Sub(newFloat(x), exact.Mul(exact.SetInt(multiple), divisor)).Float64()
	remainder.low, _ = exact.Sub(exact, newFloat(remainder.high)).Float64()
	return remainder, int(multiple.Mod(multiple, big.NewInt(4)).Int64())
}

// computeSine takes the results of reduceAngle.
func computeSine(remainder doubleDouble, quadrant int) (sine doubleDouble) {
	if square := remainder.multiply(remainder.negate()); quadrant&1 == 0 {
		sine = sineSeries.evaluate(square).multiply(remainder)
	} else {
		sine = cosineSeries.evaluate(square)
	}
	if quadrant&2 != 0 {
		return sine.negate()
	}
	return sine
}

// Sin requires a finite x.
func Sin(x float64) float64 {
	if math.Abs(x) < negligibleArgument {
		return x
	}
	return computeSine(reduceAngle(x)).high
}

// Cos requires a finite x.
func Cos(x float64) float64 {
	remainder, quadrant := reduceAngle(x)
	return computeSine(remainder, quadrant+1).high
}

// Tan requires a finite x.
func Tan(x float64) float64 {
	if math.Abs(x) < negligibleArgument {
		return x
	}
	remainder, quadrant := reduceAngle(x)
	return computeSine(remainder, quadrant).divide(computeSine(remainder, quadrant+1)).high
}

// computeAngle returns the angle of a finite point other than the origin, whose y is not negative.
func computeAngle(y, x doubleDouble) doubleDouble {
	switch {
	case x.high < 0:
		return halfPi.scale(1).add(computeAngle(y, x.negate()).negate())
	case y.high > x.high:
		return halfPi.add(computeAngle(x, y).negate())
	case y.high/x.high < negligibleArgument*negligibleArgument:
		return doubleDouble{high: y.high / x.high}
	}
	const halvingCount = 2
	_, exponent := math.Frexp(x.high)
	tangent := y.scale(-exponent).divide(x.scale(-exponent))
	for range halvingCount {
		tangent = tangent.divide(one.add(one.add(tangent.multiply(tangent)).computeSqrt()))
	}
	return arctangentSeries.evaluate(tangent.multiply(tangent.negate())).multiply(tangent).scale(halvingCount)
}

// Atan2 has the special cases of math.Atan2.
func Atan2(y, x float64) float64 {
	if x == 0 || y == 0 || math.IsNaN(x) || math.IsNaN(y) || math.IsInf(x, 0) || math.IsInf(y, 0) {
		return math.Atan2(y, x) // these results are constants
	}
	return math.Copysign(computeAngle(doubleDouble{high: math.Abs(y)}, doubleDouble{high: x}).high, y)
}

// Atan accepts an infinity.
func Atan(x float64) float64 { return Atan2(x, 1) }

// computeCofunction returns the cosine of the angle whose sine is x.
func computeCofunction(x float64) doubleDouble {
	return addExactly(1, -x).multiply(addExactly(1, x)).computeSqrt()
}

// Asin requires an x from -1 to 1.
func Asin(x float64) float64 {
	return math.Copysign(computeAngle(doubleDouble{high: math.Abs(x)}, computeCofunction(x)).high, x)
}

// Acos requires an x from -1 to 1.
func Acos(x float64) float64 { return computeAngle(computeCofunction(x), doubleDouble{high: x}).high }

// Log10 requires a positive, finite x.
func Log10(x float64) float64 {
	fraction, exponent := math.Frexp(x)
	if fraction < math.Sqrt2/2 {
		fraction, exponent = fraction+fraction, exponent-1
	}
	// ln(f) = 2 * atanh((f - 1) / (f + 1)).
	ratio := addExactly(fraction, -1).divide(addExactly(fraction, 1))
	logarithm := arctangentSeries.evaluate(ratio.multiply(ratio)).multiply(ratio).scale(1)
	return logarithm.add(ln2.multiply(doubleDouble{high: float64(exponent)})).divide(ln10).high
}

// Package floatmath computes trigonometric functions and logarithms with the same bits on every processor and in every release
// of Go, which package math does not. It uses only operations that IEEE 754 defines exactly, at about 100 bits, and rounds once.
//
// Each product that feeds a sum has an explicit conversion, which forbids the compiler to fuse the two.
package floatmath

import "math"

// doubleDouble is the number high + low, where high is its nearest float64.
type doubleDouble struct{ high, low float64 }

var one = doubleDouble{high: 1}

func addExactly(a, b float64) doubleDouble {
	sum := a + b
	roundedB := sum - a
	return doubleDouble{sum, (a - (sum - roundedB)) + (b - roundedB)}
}

func multiplyExactly(a, b float64) doubleDouble {
	product := float64(a * b)
	return doubleDouble{product, math.FMA(a, b, -product)}
}

func (a doubleDouble) negate() doubleDouble { return doubleDouble{-a.high, -a.low} }

func (a doubleDouble) add(b doubleDouble) doubleDouble {
	highs, lows := addExactly(a.high, b.high), addExactly(a.low, b.low)
	sum := addExactly(highs.high, highs.low+lows.high)
	return addExactly(sum.high, sum.low+lows.low)
}

func (a doubleDouble) multiply(b doubleDouble) doubleDouble {
	product := multiplyExactly(a.high, b.high)
	return addExactly(product.high, product.low+(float64(a.high*b.low)+float64(a.low*b.high)))
}

func (a doubleDouble) divide(b doubleDouble) doubleDouble {
	quotient := float64(a.high / b.high)
	return addExactly(quotient, float64(a.add(b.multiply(doubleDouble{high: -quotient})).high/b.high))
}

func (a doubleDouble) computeSqrt() doubleDouble {
	root := math.Sqrt(a.high)
	if root == 0 {
		return a
	}
	return addExactly(root, a.add(multiplyExactly(root, -root)).high/(root+root))
}

// scale returns a times 2 to the power exponent.
func (a doubleDouble) scale(exponent int) doubleDouble {
	return doubleDouble{math.Ldexp(a.high, exponent), math.Ldexp(a.low, exponent)}
}

// polynomial holds coefficients, from the constant one.
type polynomial []doubleDouble

// buildPolynomial returns termCount coefficients, of which the first is 1.
func buildPolynomial(termCount int, computeNext func(previous doubleDouble, degree int) doubleDouble) polynomial {
	p := polynomial{one}
	for degree := 1; degree < termCount; degree++ {
		p = append(p, computeNext(p[degree-1], degree))
	}
	return p
}

func (p polynomial) evaluate(x doubleDouble) (sum doubleDouble) {
	for degree := len(p) - 1; degree >= 0; degree-- {
		sum = sum.multiply(x).add(p[degree])
	}
	return sum
}

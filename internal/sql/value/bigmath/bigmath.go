// Package bigmath computes exponentials and logarithms with integer arithmetic only. The functions
// of package math give different last bits on different processors, which would make replicas
// diverge. Each result has the precision of its argument.
package bigmath

import (
	"math"
	"math/big"
)

const guardBits = 32

// Exp returns e to the power x. |x| must be below 2^20.
func Exp(x *big.Float) *big.Float {
	// The Taylor series converges quickly for x / 2^halvingCount, and squaring undoes the division.
	halvingCount := max(x.MantExp(nil)+selectReductionBits(x), 0)
	precision := x.Prec() + uint(halvingCount) + guardBits
	reduced := new(big.Float).SetMantExp(x, -halvingCount)
	sum, term := newFloat(1, precision), newFloat(1, precision)
	for index := int64(1); term.Sign() != 0 && term.MantExp(nil) > -int(precision); index++ {
		term.Quo(term.Mul(term, reduced), newFloat(index, 64))
		sum.Add(sum, term)
	}
	for range halvingCount {
		sum.Mul(sum, sum)
	}
	return sum.SetPrec(x.Prec())
}

// Ln returns the natural logarithm of x, which must be positive and finite.
func Ln(x *big.Float) *big.Float {
	reductionBits := selectReductionBits(x)
	precision := x.Prec() + uint(reductionBits) + guardBits
	one := newFloat(1, precision)
	reduced, ratio := newFloat(0, precision).Set(x), newFloat(0, precision)
	// Each square root halves the logarithm.
	rootCount := 0
	for ; ratio.Sub(reduced, one).Sign() != 0 && ratio.MantExp(nil) > -reductionBits; rootCount++ {
		reduced.Sqrt(reduced)
	}
	// ln(r) = 2 * atanh((r - 1) / (r + 1)).
	ratio.Quo(ratio, reduced.Add(reduced, one))
	sum, square, term := new(big.Float).Set(ratio), new(big.Float).Mul(ratio, ratio), newFloat(0, precision)
	for index := int64(3); ratio.Sign() != 0 && ratio.MantExp(nil) > sum.MantExp(nil)-int(precision); index += 2 {
		sum.Add(sum, term.Quo(ratio.Mul(ratio, square), newFloat(index, 64)))
	}
	return sum.SetMantExp(sum, rootCount+1).SetPrec(x.Prec())
}

// RaiseToInteger returns x to the power count. The relative error grows in proportion to |count|.
func RaiseToInteger(x *big.Float, count int64) *big.Float {
	result, square := newFloat(1, x.Prec()), new(big.Float).Set(x)
	for remaining := max(count, -count); remaining > 0; remaining >>= 1 {
		if remaining&1 == 1 {
			result.Mul(result, square)
		}
		square.Mul(square, square)
	}
	if count < 0 {
		result.Quo(newFloat(1, x.Prec()), result)
	}
	return result
}

// selectReductionBits balances the steps of argument reduction against the terms of a series.
func selectReductionBits(x *big.Float) int { return int(math.Sqrt(float64(x.Prec())))/2 + 1 }

func newFloat(v int64, precision uint) *big.Float {
	return new(big.Float).SetPrec(precision).SetInt64(v)
}

package decimal

import "math"

// The functions of this file estimate work in steps, the unit of a transaction's budget. Replicas must agree on them, so
// they are part of the program format. IEEE 754 defines math.Sqrt exactly.

// CountArithmeticSteps returns the work of multiplying, dividing or formatting a number of bitCount bits.
func CountArithmeticSteps(bitCount int) int {
	wordCount := bitCount / 64
	return wordCount * int(math.Sqrt(float64(wordCount))) / 16
}

// CountRoundSteps returns the work of Round or Truncate beyond that of reading the operand and the result.
func CountRoundSteps(scale int32) int {
	return CountArithmeticSteps(4 * int(min(max(-int64(scale), 0), maxIntegerDigits)))
}

// CountSeriesSteps returns the work of Exp or Ln for an operand and its result.
func CountSeriesSteps(operand, result Decimal) int {
	wordCount := (result.coefficient.BitLen()+4*int(max(operand.scale, result.scale)))/64 + 3
	return wordCount * (16 + wordCount/2)
}

// CountPowerSteps returns the work of Power.
func CountPowerSteps(base, exponent, result Decimal) int {
	count, fits := exponent.Int64()
	if exponent.IsInteger() && fits && count == int64(int32(count)) {
		if bitCount := base.countPowerBits(count); bitCount <= maxExactPowerBits {
			return 4 + CountArithmeticSteps(int(bitCount))/8
		}
		return 256 + 8*CountArithmeticSteps(result.coefficient.BitLen())
	}
	return 2 * CountSeriesSteps(base, result)
}

// countPowerBits bounds the size of the intermediate results of the exact power count of d.
func (d Decimal) countPowerBits(count int64) int64 {
	return max(count, -count) * (int64(d.coefficient.BitLen()) + 4*int64(d.scale))
}

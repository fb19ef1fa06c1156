package catalog

import (
	"math/big"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// The values of a sequence, counted from First, are cut into ranges of RangeLength. The regions own
// those in turn, so each draws unique values alone, and one region alone draws 1, 2, 3 and so on.

// maxRangeLength keeps the first values of every region exact in a float64.
const maxRangeLength = 1_000_000_000

// minRangeCount is the least number of ranges that each region has, and so bounds the share of the
// values that rounding gives to one region rather than another.
const minRangeCount = 4

// ChooseRangeLength returns the RangeLength of s in a cluster of regionCount regions: a power of ten.
func (s *Sequence) ChooseRangeLength(regionCount int) int64 {
	step := uint64(max(s.Increment, -s.Increment, 1))
	limit, length := uint64(s.Max-s.Min)/step/uint64(minRangeCount*max(regionCount, 1)), uint64(1)
	for length*10 <= min(limit, maxRangeLength) {
		length *= 10
	}
	return int64(length)
}

// FindValue returns the value at index among those that region owns from base on. The first
// skippedCount values from base belong to no region. It returns false past the sequence's bounds.
func (s *Sequence) FindValue(region txn.Home, regionCount int, base, skippedCount, index int64) (int64, bool) {
	number := big.NewInt
	rank := int64((int(region) - int(s.Home) + regionCount) % regionCount)
	length, cycleLength := s.RangeLength, s.RangeLength*int64(regionCount)
	// baseOffset is the number of increments from First to base, rounded down.
	baseOffset := new(big.Int).Sub(number(base), number(s.First))
	if s.Increment < 0 {
		baseOffset.Neg(baseOffset)
	}
	baseOffset.Div(baseOffset, new(big.Int).Abs(number(s.Increment)))
	startOffset := new(big.Int).Add(baseOffset, number(skippedCount))
	if s.HomeOwnsEarlierValues && startOffset.Sign() < 0 {
		if rank == 0 {
			offset := startOffset.Add(startOffset, number(index))
			if offset.Sign() < 0 {
				return s.addIncrements(base, offset.Sub(offset, baseOffset))
			}
			index = offset.Int64()
		}
		startOffset.SetInt64(0)
	}
	cycle, remainder := new(big.Int).DivMod(startOffset, number(cycleLength), new(big.Int))
	owned := min(max(remainder.Int64()-rank*length, 0), length) + index
	result := cycle.Add(cycle, number(owned/length))
	result.Mul(result, number(cycleLength)).Add(result, number(rank*length+owned%length)).Sub(result, baseOffset)
	return s.addIncrements(base, result)
}

// addIncrements returns the value count increments after base, or false past the sequence's bounds. It overwrites count.
func (s *Sequence) addIncrements(base int64, count *big.Int) (int64, bool) {
	result := count.Mul(count, big.NewInt(s.Increment)).Add(count, big.NewInt(base))
	return result.Int64(), result.IsInt64() && result.Int64() >= s.Min && result.Int64() <= s.Max
}

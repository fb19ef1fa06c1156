package catalog

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// The regions together must draw exactly the values that PostgreSQL would draw from base on.
func TestRegionsPartitionTheValuesOfASequence(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 600 {
		regionCount := 1 + random.IntN(6)
		s := &Sequence{Min: -random.Int64N(900), Max: 1 + random.Int64N(900), Increment: []int64{1, -1, 3, -7}[random.IntN(4)], Home: txn.Home(random.IntN(regionCount))}
		s.First, s.RangeLength = s.Min+random.Int64N(s.Max-s.Min), s.ChooseRangeLength(regionCount)
		s.HomeOwnsEarlierValues = random.IntN(2) == 0
		base, skippedCount := s.Min+random.Int64N(s.Max-s.Min), random.Int64N(2)
		expected, actual := map[int64]int{}, map[int64]int{}
		for v := base + skippedCount*s.Increment; v >= s.Min && v <= s.Max; v += s.Increment {
			expected[v]++
		}
		for region := range txn.Home(regionCount) {
			for index := int64(0); ; index++ {
				v, exists := s.FindValue(region, regionCount, base, skippedCount, index)
				if !exists {
					break
				}
				actual[v]++
			}
		}
		require.Equal(t, expected, actual, "%+v from %d in %d regions", s, base, regionCount)
		first, _ := s.FindValue(s.Home, regionCount, s.First, 0, 0)
		require.Equal(t, s.First, first)
	}
}

func TestSequenceEndsAtTheLimitOfBigint(t *testing.T) {
	s := &Sequence{Min: math.MinInt64, Max: math.MaxInt64, First: math.MinInt64, Increment: 1}
	s.RangeLength = s.ChooseRangeLength(1)
	last, exists := s.FindValue(0, 1, math.MaxInt64, 0, 0)
	require.True(t, exists && last == math.MaxInt64)
	_, exists = s.FindValue(0, 1, math.MaxInt64, 0, 1)
	require.False(t, exists)
}

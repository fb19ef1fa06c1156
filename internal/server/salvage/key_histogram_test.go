package salvage

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func TestKeyHistogramFindsTheFirstSufficientGap(t *testing.T) {
	const keepsCounter = 0
	integer, descending := catalog.Sequence{Increment: 1, Min: 1, Max: math.MaxInt32}, catalog.Sequence{Increment: -1, Min: math.MinInt64, Max: math.MaxInt64}
	for _, test := range []struct {
		sequence  catalog.Sequence
		lastValue int64
		keys      []int64
		expected  int64
	}{
		{integer, 1, []int64{1}, 1},
		{integer, 1, []int64{100, 1, 50}, 100},
		{integer, 1, []int64{math.MaxInt32}, keepsCounter},
		{integer, 1, []int64{1, 100, math.MaxInt32, math.MaxInt64, -5}, 100},
		{integer, 200, []int64{100, math.MaxInt64}, keepsCounter},
		{catalog.Sequence{Increment: 1, Min: 1, Max: 3}, 1, []int64{1, 2, 3}, 3},
		{descending, math.MaxInt64, []int64{math.MaxInt64 - 7, math.MinInt64}, math.MaxInt64 - 7},
		{integer, 1, []int64{1_000_000}, keepsCounter},
		{catalog.Sequence{Increment: 1, Min: 1, Max: math.MaxInt64}, 1, []int64{1, 60_000, 120_000, 1_000_000, 1 << 60}, 120_000},
		{catalog.Sequence{Increment: 2, Min: 1, Max: math.MaxInt64}, 1, []int64{2, 7, 10}, 7},
		{catalog.Sequence{Increment: 1, Min: 1, Max: math.MaxInt16}, 1, []int64{1, 100, 30_000}, 100},
		{catalog.Sequence{Increment: 1, Min: 1, Max: 5}, 9, []int64{10}, keepsCounter},
		{descending, -1, []int64{-100, 5}, -100},
	} {
		keys := newKeyHistogram(&test.sequence, test.lastValue, false)
		for _, key := range test.keys {
			keys.addKey(key)
		}
		key, exists := keys.findGap()
		if require.Equal(t, test.expected != keepsCounter, exists, test); exists {
			require.Equal(t, test.expected, key, test)
		}
	}
}

package smallmap

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMapMatchesBuiltInMap(t *testing.T) {
	for seed := range uint64(50) {
		var actual Map[int, int]
		random, expected := rand.New(rand.NewPCG(seed, 0)), map[int]int{}
		for step := range 60 {
			key := random.IntN(2 * maxListLength)
			expectedValue, isExpected := expected[key]
			value, isFound := actual.Get(key)
			require.Equal(t, isExpected, isFound)
			require.Equal(t, expectedValue, value)
			actual.Put(key, step)
			expected[key] = step
			require.Len(t, expected, actual.CountKeys())
			require.ElementsMatch(t, slices.Collect(maps.Keys(expected)), actual.AppendKeys(nil))
		}
	}
}

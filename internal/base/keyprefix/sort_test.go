package keyprefix_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/keyprefix"
)

func TestSortMatchesBytewiseOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		keys, sharedLength, alphabetSize := make([][]byte, random.IntN(1<<(seed%12))), random.IntN(20), 1<<random.IntN(9)
		var items []keyprefix.Item
		for index := range keys {
			keys[index] = bytes.Repeat([]byte{7}, sharedLength)
			for range random.IntN(12) {
				keys[index] = append(keys[index], byte(random.IntN(alphabetSize)))
			}
			items = append(items, keyprefix.Item{Prefix: keyprefix.New(keys[index]), Index: uint32(index)})
		}
		keyprefix.Sort(items, func(a, b keyprefix.Item) int { return bytes.Compare(keys[a.Index], keys[b.Index]) })
		sorted := make([][]byte, len(items))
		for index, item := range items {
			sorted[index] = keys[item.Index]
		}
		slices.SortFunc(keys, bytes.Compare)
		require.Equal(t, keys, sorted, "seed %d", seed)
	}
}

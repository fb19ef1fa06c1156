package workspace

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestKeyListMatchesMap(t *testing.T) {
	for sortedCount := range int64(3 * maxUnindexedKeyCount) {
		random := rand.New(rand.NewPCG(uint64(sortedCount), 0))
		var list keyList
		isPresent := map[int64]bool{}
		for step := range int64(200) {
			id := 2 * step
			if step >= sortedCount {
				id = random.Int64N(150)
			}
			key := txn.NewKey(0, 1).AppendInt(id)
			index := list.findKey(key)
			require.Equal(t, isPresent[id], index >= 0)
			if index < 0 {
				index, isPresent[id] = list.appendKey(key, txn.Read), true
			}
			require.Equal(t, key, list.accesses[index].Key)
		}
	}
}

package changefeed

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
)

// Each hundredth key had a row at the step, and all others were inserted later.
func TestReconstructionHoldsABoundedNumberOfKeys(t *testing.T) {
	const keyCount, maxHeldCount = 5000, 200
	var expected []changelog.Change
	buildKey := func(id int) txn.Key { return txn.NewKey(1, 100).AppendInt(int64(id)) }
	for id := 0; id < keyCount; id += 100 {
		expected = append(expected, changelog.Change{Key: buildKey(id), Row: row.Row{}.AppendInt(int64(id))})
	}
	order := rand.New(rand.NewPCG(1, 2)).Perm(keyCount)
	actual, err := collectRows(txn.NewPrefixSpan(txn.NewKey(1, 100)), maxHeldCount*windowEntryBytes, func(window *keyWindow) error {
		for _, id := range order {
			var earlier row.Row
			if id%100 == 0 {
				earlier = expected[id/100].Row
			}
			window.addRow(buildKey(id), earlier)
			window.addRow(buildKey(id), row.Row{}.AppendString("current"))
			require.LessOrEqual(t, len(window.rows), maxHeldCount)
		}
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

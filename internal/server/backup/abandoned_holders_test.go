package backup

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
)

func TestAbandonedChangesIncludeThoseOfALaterEraWithAnEarlierTime(t *testing.T) {
	chain, _ := createChain(t)
	for _, seal := range []txn.Seal{{Era: 1, Time: 10}, {Era: 2, Time: 20}, {Era: 2, Time: 40}} {
		appendIncrement(t, chain, seal, newChange(0, seal))
	}
	var times []txn.Time
	require.NoError(t, visitChangesAfter(t.Context(), chain, txn.Seal{Era: 1, Time: 30}, func(change archive.Row) error {
		times = append(times, change.Position.Time)
		return nil
	}))
	require.Equal(t, []txn.Time{40, 20}, times)
}

func TestEndingAChainDoesNotHideAMissingIncrement(t *testing.T) {
	chain, formatPath := createBusyChain(t, 3)
	require.NoError(t, os.Remove(formatPath(3)))
	require.NoError(t, endChain(chain, 3, "take-over"))
	end, err := readChainEnd(chain, 3)
	require.NoError(t, err)
	require.Equal(t, txn.Seal{Era: 1, Time: 20}, end.Seal)
	require.Contains(t, end.Damage, formatPath(3))
}

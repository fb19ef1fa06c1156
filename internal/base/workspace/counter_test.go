package workspace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

func recordWrites(t *testing.T, keys ...txn.Key) *workspace.Accesses {
	recorder := workspace.NewRecorder(mapSource{}, 0, txn.ID{})
	for _, key := range keys {
		require.NoError(t, recorder.Put(key, nil))
	}
	return recorder.GetAccesses()
}

func isCovered(accesses *workspace.Accesses, key txn.Key) bool {
	return newReplay(&txn.Record{Footprint: accesses.BuildFootprint()}, nil).Put(key, nil) == nil
}

func TestCounterCoversItsNextValuesInOtherTransactions(t *testing.T) {
	recordOrder := func(district, order int64) *workspace.Accesses {
		return recordWrites(t, txn.NewKey(0, 9).AppendInt(district), buildKey(district, order, 1), buildKey(district, order, 2))
	}
	counter := workspace.FindCounter(recordOrder(1, 254), recordOrder(1, 257))
	require.EqualValues(t, 3, counter.Step)

	declared := recordOrder(2, 40)
	declared.CoverCounter(recordOrder(2, 40), counter, 10)
	require.True(t, isCovered(declared, buildKey(2, 49, 7)))
	for _, key := range []txn.Key{buildKey(2, 39, 1), buildKey(2, 50, 1), buildKey(1, 41, 1), txn.NewKey(0, 9).AppendInt(3)} {
		require.False(t, isCovered(declared, key), key)
	}
}

func TestOtherMovesAreNoCounter(t *testing.T) {
	earlier := []txn.Key{buildKey(1, 5, 1), buildKey(2, 5, 1)}
	for name, latest := range map[string][]txn.Key{
		"no move":         earlier,
		"backwards":       {buildKey(1, 4, 1), buildKey(2, 4, 1)},
		"unequal steps":   {buildKey(1, 6, 1), buildKey(2, 7, 1)},
		"two elements":    {buildKey(1, 6, 2), buildKey(2, 6, 2)},
		"other elements":  {buildKey(1, 6, 1), buildKey(2, 5, 2)},
		"partition value": {buildKey(3, 5, 1), buildKey(4, 5, 1)},
		"dropped key":     {buildKey(1, 6, 1)},
	} {
		require.Nil(t, workspace.FindCounter(recordWrites(t, earlier...), recordWrites(t, latest...)), name)
	}
}

func TestTailWideningStaysNearEachMovedKey(t *testing.T) {
	declared, latest := recordWrites(t, buildKey(1, 1, 5), buildKey(1, 3, 5)), recordWrites(t, buildKey(1, 1, 6), buildKey(1, 3, 4))
	declared.Widen(latest, workspace.WidenTail, false)
	for key, expected := range map[[2]int64]bool{{1, 900}: true, {1, 4}: false, {2, 5}: false, {3, 0}: true, {3, 900}: true} {
		require.Equal(t, expected, isCovered(declared, buildKey(1, key[0], key[1])), key)
	}
}

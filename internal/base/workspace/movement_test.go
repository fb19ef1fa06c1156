package workspace_test

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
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

// recordAllocation takes the free unit with serial from an index by product, order and serial, and inserts an order that has its
// number as the partition value.
func recordAllocation(t *testing.T, product, serial, order, buyer int64) *workspace.Accesses {
	free := buildKey(product, 0, serial)
	recorder := workspace.NewRecorder(mapSource{string(free): row.Row{0}}, 0, txn.ID{})
	require.NoError(t, recorder.Scan(txn.NewPrefixSpan(buildKey(product, 0)), 0, func(txn.Key, row.Row) (bool, error) { return false, nil }))
	require.NoError(t, recorder.Put(free, nil))
	for _, key := range []txn.Key{buildKey(product, order, serial), txn.NewKey(0, 2).AppendInt(order)} {
		require.NoError(t, recorder.Put(key, row.Row{0}))
	}
	for _, key := range []txn.Key{txn.NewKey(0, 3).AppendInt(product).AppendInt(serial), txn.NewKey(0, 4).AppendInt(buyer)} {
		_, err := recorder.Get(key, kv.ForWrite)
		require.NoError(t, err)
	}
	return recorder.GetAccesses()
}

func TestMovementCoversTheNextValuesInOtherTransactions(t *testing.T) {
	movement, isExplained := workspace.Movement{}.Learn(recordAllocation(t, 1, 10, 254, 7), recordAllocation(t, 1, 10, 257, 7), mapSource{}.Scan)
	require.True(t, isExplained)
	movement, isExplained = movement.Learn(recordAllocation(t, 1, 10, 254, 7), recordAllocation(t, 1, 12, 255, 7), mapSource{}.Scan)
	require.True(t, isExplained && !movement.IsScattered)

	coversAllocation := func(product, serial, order, buyer int64) bool {
		declared := recordAllocation(t, 2, 500, 40, 9)
		declared.Cover(recordAllocation(t, 2, 500, 40, 9), movement)
		expected := declared.BuildFootprint()
		declared.Unite(recordAllocation(t, product, serial, order, buyer))
		return reflect.DeepEqual(expected, declared.BuildFootprint())
	}
	require.True(t, coversAllocation(2, 515, 49, 9))
	for _, other := range [][4]int64{{3, 500, 40, 9}, {2, 499, 40, 9}, {2, 600, 40, 9}, {2, 500, 39, 9}, {2, 500, 140, 9}, {2, 500, 40, 10}} {
		require.False(t, coversAllocation(other[0], other[1], other[2], other[3]), other)
	}

	// A unit was freed below the guess. The buyer moves by the step of the order, but is not the same counter.
	movement, isExplained = movement.Learn(recordAllocation(t, 1, 10, 254, 7), recordAllocation(t, 1, 8, 255, 8), mapSource{}.Scan)
	require.True(t, !isExplained && movement.IsScattered && movement.HasSufficed)
	require.True(t, coversAllocation(2, 490, 49, 9) && coversAllocation(2, 510, 49, 9))
	require.False(t, coversAllocation(2, 500, 40, 10))
}

func TestRandomKeysGetNoWindow(t *testing.T) {
	earlier := []txn.Key{buildKey(1, 5, 1), buildKey(2, 5, 1)}
	for name, latest := range map[string][]txn.Key{
		"no move":         earlier,
		"backwards":       {buildKey(1, 4, 1), buildKey(2, 4, 1)},
		"unequal steps":   {buildKey(1, 6, 1), buildKey(2, 7, 1)},
		"long step":       {buildKey(1, 5000, 1), buildKey(2, 5000, 1)},
		"overflow":        {buildKey(1, math.MinInt64, 1), buildKey(2, math.MinInt64, 1)},
		"partition value": {buildKey(3, 5, 1), buildKey(4, 5, 1)},
	} {
		movement, isExplained := workspace.Movement{}.Learn(recordWrites(t, earlier...), recordWrites(t, latest...), mapSource{}.Scan)
		var declared workspace.Accesses
		declared.Cover(recordWrites(t, latest...), movement)
		require.False(t, isExplained, name)
		require.Empty(t, declared.BuildFootprint().Spans, name)
	}
}

func TestInsertsAmongOtherRowsGetNoWindow(t *testing.T) {
	recordInsert := func(partition int64) *workspace.Accesses {
		recorder := workspace.NewRecorder(mapSource{}, 0, txn.ID{})
		require.NoError(t, recorder.Put(buildKey(partition, 1), row.Row{0}))
		return recorder.GetAccesses()
	}
	hasWindowAfter := func(rows mapSource, partitions ...int64) (isExplained bool) {
		var movement workspace.Movement
		for i, partition := range partitions[1:] {
			movement, isExplained = movement.Learn(recordInsert(partitions[i]), recordInsert(partition), rows.Scan)
		}
		return isExplained
	}
	dense := mapSource{}
	for id := range int64(20) {
		dense[string(buildKey(9, id))] = row.Row{0}
	}
	require.True(t, hasWindowAfter(nil, 5, 6))
	require.False(t, hasWindowAfter(dense, 5, 6))
	require.False(t, hasWindowAfter(nil, 8, 5, 6))
}

func TestKeepHomesDropsTheHomeOfAProbe(t *testing.T) {
	recorder := workspace.NewRecorder(mapSource{}, 0, txn.ID{})
	require.NoError(t, recorder.Probe(func() error { return recorder.Put(txn.NewKey(1, 1), nil) }))
	require.NoError(t, recorder.Put(buildKey(1), nil))
	accesses := recorder.GetAccesses()
	require.Equal(t, []txn.HomeSet{txn.NewHomeSet(0, 1), txn.NewHomeSet(0)}, []txn.HomeSet{accesses.CollectHomes(), accesses.CollectTakenHomes()})
	accesses.KeepHomes(txn.NewHomeSet(0))
	require.Equal(t, recordWrites(t, buildKey(1)).BuildFootprint(), accesses.BuildFootprint())
}

func TestTailWideningStaysNearEachMovedKey(t *testing.T) {
	declared, latest := recordWrites(t, buildKey(1, 1, 5), buildKey(1, 3, 5)), recordWrites(t, buildKey(1, 1, 6), buildKey(1, 3, 4))
	declared.Widen(latest, workspace.WidenTail, false)
	for key, expected := range map[[2]int64]bool{{1, 900}: true, {1, 4}: false, {2, 5}: false, {3, 0}: true, {3, 900}: true} {
		require.Equal(t, expected, isCovered(declared, buildKey(1, key[0], key[1])), key)
	}
}

func TestLearnScansTheRelationsInKeyOrder(t *testing.T) {
	var earlier, latest []txn.Key
	var expected, scanned []txn.RelationID
	for relation := txn.RelationID(1); relation <= 32; relation++ {
		prefix := txn.NewKey(0, relation).AppendInt(1)
		earlier, latest = append(earlier, slices.Clone(prefix).AppendInt(5)), append(latest, prefix.AppendInt(6))
		expected = append(expected, relation)
	}
	workspace.Movement{}.Learn(recordWrites(t, earlier...), recordWrites(t, latest...), func(span txn.Span, _ kv.Flags, _ workspace.Visitor) error {
		scanned = append(scanned, span.Start.GetRelation())
		return nil
	})
	require.Equal(t, expected, scanned)
}

// recordEntries inserts the entries with the given account and number, each after a scan for the previous number.
func recordEntries(t *testing.T, entries ...[2]int64) *workspace.Accesses {
	source := mapSource{}
	recorder := workspace.NewRecorder(source, 0, txn.ID{})
	for _, entry := range entries {
		account := txn.NewKey(0, 1).AppendInt(entry[0])
		source[string(slices.Clip(account).AppendInt(entry[1]-1))] = row.Row{0}
		require.NoError(t, recorder.Scan(txn.NewPrefixSpan(account), kv.Reverse, func(txn.Key, row.Row) (bool, error) { return false, nil }))
		require.NoError(t, recorder.Put(slices.Clip(account).AppendInt(entry[1]), row.Row{0}))
	}
	return recorder.GetAccesses()
}

// A declined payment guesses only the entry of account 9. Its retry also has that of account 3.
func TestAdditionalAccountOfARetryIsNoMoveOfThePartition(t *testing.T) {
	movement, _ := workspace.Movement{}.Learn(recordEntries(t, [2]int64{9, 20}), recordEntries(t, [2]int64{3, 5}, [2]int64{9, 22}), mapSource{}.Scan)
	require.False(t, movement.IsScattered)
	declared := recordEntries(t, [2]int64{4, 70})
	declared.Cover(recordEntries(t, [2]int64{4, 70}), movement)
	require.True(t, isCovered(declared, txn.NewKey(0, 1).AppendInt(4).AppendInt(75)))
}

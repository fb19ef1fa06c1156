package workspace_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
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

// recordAllocation moves the free unit with serial within an index by product, order and serial, and inserts an order that has its
// number as the partition value.
func recordAllocation(t *testing.T, product, serial, order int64) *workspace.Accesses {
	recorder := workspace.NewRecorder(mapSource{}, 0, txn.ID{})
	require.NoError(t, recorder.Put(buildKey(product, 0, serial), nil))
	for _, key := range []txn.Key{buildKey(product, order, serial), txn.NewKey(0, 2).AppendInt(order)} {
		require.NoError(t, recorder.Put(key, row.Row{0}))
	}
	return recorder.GetAccesses()
}

func buildWithTails(accesses *workspace.Accesses, movement workspace.Movement) *txn.Record {
	record := &txn.Record{Footprint: accesses.BuildFootprint()}
	movement.AddTails(&record.Footprint, accesses)
	return record
}

func TestTailsCoverAllLaterValuesInOtherTransactions(t *testing.T) {
	movement, isExplained := workspace.Movement{}.Learn(recordAllocation(t, 1, 10, 254), recordAllocation(t, 1, 10, 257), mapSource{}.Scan)
	require.True(t, isExplained && !movement.IsScattered())
	// The head of the queue of free units has moved too.
	movement, isExplained = movement.Learn(recordAllocation(t, 1, 10, 254), recordAllocation(t, 1, 12, 255), mapSource{}.Scan)
	require.True(t, isExplained && !movement.IsScattered())
	declared := recordAllocation(t, 2, 500, 40)
	movement.AddWindows(declared)
	for serial, expected := range map[int64]bool{499: false, 515: true, 600: false} {
		require.Equal(t, expected, isCovered(declared, buildKey(2, 0, serial)), serial)
	}
	// A unit was freed below the guess.
	movement, isExplained = movement.Learn(recordAllocation(t, 1, 10, 254), recordAllocation(t, 1, 8, 255), mapSource{}.Scan)
	require.True(t, !isExplained && movement.IsScattered() && movement.HasSufficed)

	replay := newReplay(buildWithTails(recordAllocation(t, 2, 500, 40), movement), nil)
	for _, key := range []txn.Key{buildKey(2, 40, 1), buildKey(2, math.MaxInt64, 500), txn.NewKey(0, 2).AppendInt(90_000)} {
		require.NoError(t, replay.Put(key, row.Row{0}))
	}
	for _, key := range []txn.Key{buildKey(2, 39, 500), buildKey(3, 40, 500), buildKey(2, 0, 501), txn.NewKey(0, 2).AppendInt(39)} {
		require.ErrorIs(t, replay.Put(key, row.Row{0}), kv.ErrStaleGuess)
	}
}

func TestOnlyKeysAtTheEndOfTheirPrefixGetTails(t *testing.T) {
	rows := mapSource{}
	for id := range int64(2000) {
		rows[string(buildKey(9, id))] = row.Row{0}
	}
	const insert, update = kv.ForWrite | kv.ExpectAbsent, kv.ForWrite
	for name, test := range map[string]struct {
		flags             kv.Flags
		earlier, latest   txn.Key
		deletes, expected bool
	}{
		"append":                    {flags: insert, earlier: buildKey(9, 1990), latest: buildKey(9, 1995), expected: true},
		"append of a partition":     {flags: insert, earlier: buildKey(9, 1), latest: buildKey(10, 1), expected: true},
		"update of the last row":    {flags: update, earlier: buildKey(9, 1990), latest: buildKey(9, 1999), expected: true},
		"head of a short queue":     {flags: update, earlier: buildKey(9, 1990), latest: buildKey(9, 1998)},
		"backwards":                 {flags: insert, earlier: buildKey(9, 3000), latest: buildKey(9, 2500)},
		"among other rows":          {flags: insert, earlier: buildKey(9, 5), latest: buildKey(9, 6)},
		"among other partitions":    {flags: insert, earlier: buildKey(5, 1), latest: buildKey(6, 1)},
		"move to another partition": {flags: insert, earlier: buildKey(9, 1), latest: buildKey(10, 1), deletes: true},
	} {
		recordAccess := func(key txn.Key) *workspace.Accesses {
			recorder := workspace.NewRecorder(mapSource{}, 0, txn.ID{})
			_, err := recorder.Get(key, test.flags)
			require.NoError(t, err)
			if test.deletes {
				require.NoError(t, recorder.Put(buildKey(1, 1), nil))
			}
			return recorder.GetAccesses()
		}
		movement, _ := workspace.Movement{}.Learn(recordAccess(test.earlier), recordAccess(test.latest), rows.Scan)
		require.Equal(t, test.expected, buildWithTails(recordAccess(test.latest), movement).Footprint.IsInTail(test.latest), name)
	}
}

// recordEarnings inserts the entry of a driver into an index by city and earnings. If isUpdate is set, it deletes the previous one.
func recordEarnings(t *testing.T, driver, earnings int64, isUpdate bool) *workspace.Accesses {
	recorder := workspace.NewRecorder(mapSource{}, 0, txn.ID{})
	if isUpdate {
		require.NoError(t, recorder.Put(buildKey(1, earnings-5, driver), nil))
	}
	require.NoError(t, recorder.Put(buildKey(1, earnings, driver), row.Row{0}))
	return recorder.GetAccesses()
}

func TestUpdatedIndexColumnGetsASpanOnlyAboveOtherRows(t *testing.T) {
	rows := mapSource{}
	for driver := range int64(1000) {
		rows[string(buildKey(1, driver, driver))] = row.Row{0}
	}
	movement, _ := workspace.Movement{}.Learn(recordEarnings(t, 7, 1000, true), recordEarnings(t, 7, 1020, true), rows.Scan)
	assert.True(t, movement.OmitOccupiedSpans(recordEarnings(t, 7, 1040, true), rows.Scan).HasCounters())
	assert.False(t, movement.OmitOccupiedSpans(recordEarnings(t, 1, 10, true), rows.Scan).HasCounters())
}

func TestSpanOfTheHighestEntryIsOmittedBelowOtherRows(t *testing.T) {
	rows := mapSource{}
	for driver := range int64(1000) {
		rows[string(buildKey(1, driver, driver))] = row.Row{0}
	}
	movement, _ := workspace.Movement{}.Learn(recordEarnings(t, 7, 1000, false), recordEarnings(t, 7, 1020, false), rows.Scan)
	assert.False(t, movement.OmitOccupiedSpans(recordEarnings(t, 1, 10, false), rows.Scan).HasCounters())
	assert.True(t, movement.OmitOccupiedSpans(recordEarnings(t, 7, 1040, false), rows.Scan).HasCounters())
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
	recordInserts := func(keys []txn.Key) *workspace.Accesses {
		recorder := workspace.NewRecorder(mapSource{}, 0, txn.ID{})
		for _, key := range keys {
			require.NoError(t, recorder.Put(key, row.Row{0}))
		}
		return recorder.GetAccesses()
	}
	workspace.Movement{}.Learn(recordInserts(earlier), recordInserts(latest), func(span txn.Span, _ kv.Flags, _ workspace.Visitor) error {
		scanned = append(scanned, span.Start.GetRelation())
		return nil
	})
	require.Equal(t, expected, scanned)
}

// appendEntries inserts a row numbered max() + 1 for each of accounts.
func appendEntries(store kv.Store, accounts ...int64) error {
	for _, account := range accounts {
		prefix, number := buildKey(account), int64(0)
		err := store.Scan(txn.NewPrefixSpan(prefix), kv.Reverse, func(key txn.Key, _ row.Row) (bool, error) {
			number, _ = txn.DecodeIntElement(key[len(prefix):])
			return false, nil
		})
		if err = errors.Join(err, store.Put(buildKey(account, number+1), row.Row{0})); err != nil {
			return err
		}
	}
	return nil
}

// buildEntries returns entryCount entries for each of the accounts 3 to 9.
func buildEntries(entryCount int64) mapSource {
	rows := mapSource{}
	for index := range 7 * entryCount {
		rows[string(buildKey(3+index%7, 1+index/7))] = row.Row{0}
	}
	return rows
}

func recordEntries(t *testing.T, entryCount int64, accounts ...int64) *workspace.Accesses {
	recorder := workspace.NewRecorder(buildEntries(entryCount), 0, txn.ID{})
	require.NoError(t, appendEntries(recorder, accounts...))
	return recorder.GetAccesses()
}

// A declined payment guesses only the entry of account 5. Its retry has further ones.
func TestAdditionalAccountOfARetryIsNoMoveOfThePartition(t *testing.T) {
	movement, _ := workspace.Movement{}.Learn(recordEntries(t, 20, 5), recordEntries(t, 22, 3, 5, 9), mapSource{}.Scan)
	require.False(t, movement.IsScattered())
	require.Equal(t, 1, movement.ShortGuessKeyCount)
	for _, guessedCount := range []int64{0, 7} {
		record := buildWithTails(recordEntries(t, guessedCount, 4, 4, 5), movement)
		require.True(t, len(record.Footprint.Spans) == 2 && record.Footprint.Spans[0].IsTail && record.Footprint.Spans[1].IsTail)
		require.NoError(t, appendEntries(newReplay(record, buildEntries(100)), 4, 4, 5))
		workspace.RemoveKeysInTails(&record.Footprint)
		require.Empty(t, record.Footprint.Keys)
		require.NoError(t, appendEntries(newReplay(record, buildEntries(guessedCount)), 4, 4, 5))
	}
}

// A limit on recent payments reads the entries before the next number.
func TestCountersCoverReadsOfRecentRows(t *testing.T) {
	scanRecentRows := func(store kv.Store, number int64) error {
		return store.Scan(txn.Span{Start: buildKey(4, number-3), End: buildKey(4, number)}, 0, func(txn.Key, row.Row) (bool, error) { return true, nil })
	}
	readAndAppend := func(distance int64) func(kv.Store, int64) error {
		return func(store kv.Store, number int64) error {
			_, err := store.Get(buildKey(4, number-distance), 0)
			return errors.Join(err, store.Put(buildKey(4, number), row.Row{0}))
		}
	}
	for name, run := range map[string]func(kv.Store, int64) error{
		"scan": scanRecentRows, "last row": readAndAppend(1), "earlier row": readAndAppend(2),
		"scan and append": func(store kv.Store, number int64) error {
			return errors.Join(scanRecentRows(store, number), store.Put(buildKey(4, number), row.Row{0}))
		},
	} {
		recordRun := func(entryCount int64) *workspace.Accesses {
			recorder := workspace.NewRecorder(buildEntries(entryCount), 0, txn.ID{})
			require.NoError(t, run(recorder, entryCount+1))
			return recorder.GetAccesses()
		}
		movement, _ := workspace.Movement{}.Learn(recordRun(10), recordRun(15), buildEntries(15).Scan)
		declared := recordRun(40)
		movement.AddWindows(declared)
		assert.NoError(t, run(newReplay(buildWithTails(declared, movement), buildEntries(60)), 61), name)
	}
}

func TestRetriesDoNotMultiplyWindows(t *testing.T) {
	recordScan := func(last int64) *workspace.Accesses {
		recorder := workspace.NewRecorder(mapSource{}, 0, txn.ID{})
		span := txn.Span{Start: buildKey(1, 0), End: buildKey(1, last)}
		require.NoError(t, recorder.Scan(span, 0, func(txn.Key, row.Row) (bool, error) { return true, nil }))
		return recorder.GetAccesses()
	}
	movement, _ := workspace.Movement{}.Learn(recordScan(10), recordScan(12), mapSource{}.Scan)
	require.True(t, movement.HasCounters())
	declared := recordScan(12)
	movement.AddWindows(declared)
	expected := declared.BuildFootprint()
	for range 12 {
		declared.Unite(recordScan(12))
		movement.AddWindows(declared)
	}
	require.Equal(t, expected, declared.BuildFootprint())
	// BuildFootprint merges equal spans, and Learn ignores accesses with very many.
	_, isExplained := movement.Learn(declared, recordScan(14), mapSource{}.Scan)
	require.True(t, isExplained)
}

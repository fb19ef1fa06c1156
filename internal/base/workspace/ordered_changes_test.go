package workspace_test

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

// buildOrderedKey returns a key in the bucket of buildKey(id).
func buildOrderedKey(id int64) txn.Key {
	return txn.NewKey(0, txn.OrderedChangeRelation).AppendInt(id).AppendInt(0)
}

func insertEvent(store kv.Store, id int64) error {
	return cmp.Or(store.Put(buildKey(id), row.Row{0}), store.Put(buildOrderedKey(id), row.Row{0}))
}

func TestOrderedChangesGetNoSpan(t *testing.T) {
	recordEvent := func(id int64) *workspace.Accesses {
		recorder := workspace.NewRecorder(mapSource{}, 0, txn.ID{})
		require.NoError(t, insertEvent(recorder, id))
		return recorder.GetAccesses()
	}
	movement, isExplained := workspace.Movement{}.Learn(recordEvent(10), recordEvent(12), mapSource{}.Scan)
	require.True(t, isExplained)
	widened := recordEvent(10)
	widened.Widen(recordEvent(12), workspace.WidenPrefix, true)
	for _, record := range []*txn.Record{buildWithTails(recordEvent(12), movement), {Footprint: widened.BuildFootprint()}} {
		require.Len(t, record.Footprint.Spans, 1)
		require.Equal(t, buildKey().GetRelation(), record.Footprint.Spans[0].Start.GetRelation())
		require.NoError(t, insertEvent(newReplay(record, nil), 15))
	}
}

func TestUndeclaredOrderedChangeNeedsAWriteInItsBucket(t *testing.T) {
	replay := newReplay(&txn.Record{Footprint: txn.Footprint{
		Keys:  []txn.KeyAccess{{Key: buildKey(1), Mode: txn.Write}, {Key: buildKey(2)}},
		Spans: []txn.SpanAccess{{Span: txn.NewPrefixSpan(buildKey(3)), Mode: txn.Write}, {Span: txn.NewPrefixSpan(buildKey(4))}, {Span: txn.NewPrefixSpan(txn.NewKey(1, 1)), Mode: txn.Write}},
	}}, nil)
	for id, expected := range map[int64]error{1: nil, 2: kv.ErrStaleGuess, 3: nil, 4: kv.ErrStaleGuess, 5: kv.ErrStaleGuess} {
		require.ErrorIs(t, replay.Put(buildOrderedKey(id), row.Row{0}), expected, id)
	}
}

func TestSpeculationNeverOmitsAnOrderedChange(t *testing.T) {
	footprint := txn.Footprint{Keys: []txn.KeyAccess{{Key: buildKey(1), Mode: txn.Write}}}
	run := func(store kv.Store) error { return insertEvent(store, 1) }
	require.Nil(t, speculateProgram(&workspace.Observations{}, footprint, run))
	footprint.Keys = append(footprint.Keys, txn.KeyAccess{Key: buildOrderedKey(1), Mode: txn.Write})
	require.Len(t, speculateProgram(&workspace.Observations{}, footprint, run).Writes.Keys, 2)
}

func TestDryRunRetainsNoLargeListOfOrderedChanges(t *testing.T) {
	const partCount, partBytes = 64, 1 << 20
	recorder := workspace.NewRecorder(mapSource{}, 0, txn.ID{})
	recorder.StartTrace()
	for id := range int64(partCount) {
		require.NoError(t, recorder.Put(buildOrderedKey(id), make(row.Row, partBytes)))
	}
	retainedBytes := 0
	recorder.VisitWrites(func(write workspace.Write) { retainedBytes += len(write.Row) })
	require.Less(t, retainedBytes, partCount*partBytes/2)
	require.Len(t, recorder.GetAccesses().BuildFootprint().Keys, partCount)
	require.Nil(t, recorder.GetTraceEvaluator([]byte{0}), "a write set must not have the emptied rows")
}

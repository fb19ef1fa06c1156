package workspace_test

import (
	"cmp"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

var accountKey, otherKey = txn.NewKey(0, 1).AppendInt(1), txn.NewKey(0, 2).AppendInt(1)

func buildBalance(balance int64) row.Row { return row.Row(nil).AppendInt(balance) }

func speculateProgram(o *workspace.Observations, footprint txn.Footprint, run func(kv.Store) error) *workspace.Speculation {
	return o.Speculate(&txn.Record{Footprint: footprint}, 0, nil, func(store kv.Store) ([]byte, bool, error) { return nil, true, run(store) })
}

func TestSlackKeepsTheDecisionOfAnAdd(t *testing.T) {
	const amount = 100
	footprint := txn.Footprint{Keys: []txn.KeyAccess{{Key: accountKey, Mode: txn.Add, Bounds: []txn.AddBound{{Min: -2 * amount}}}}}
	withdraw := func(store kv.Store) error {
		return store.Add(accountKey, []row.Delta{{Amount: -amount}}, func(low, high row.Row) (kv.Decision, error) {
			var lowest, highest row.Field
			low.DecodeNext(&lowest)
			high.DecodeNext(&highest)
			if highest.Int < amount {
				return kv.Skip, nil
			} else if lowest.Int < amount {
				return kv.Ambiguous, nil
			}
			return kv.Apply, nil
		})
	}
	const maxSlack = 1<<56 - 1
	for _, test := range []struct {
		low, high int64
		expected  *txn.AddBound
	}{
		{200, 200, &txn.AddBound{Max: maxSlack}},
		{1223, 5000, &txn.AddBound{Min: -1023, Max: maxSlack}},
		{1222, 5000, &txn.AddBound{Min: -511, Max: maxSlack}},
		{150, 150, &txn.AddBound{Min: -31, Max: 31}},
		{0, 96, &txn.AddBound{Min: -maxSlack, Max: 3}},
		{math.MaxInt64 - 7, math.MaxInt64 - 7, &txn.AddBound{Min: -maxSlack, Max: 7}},
		{199, 200, nil},
	} {
		var o workspace.Observations
		interval := workspace.KeyInput{Row: buildBalance(test.low), High: buildBalance(test.high)}
		o.AddPointRead(accountKey, interval.Row, &workspace.Provenance{HasPendingWrite: true, Interval: interval})
		speculation := speculateProgram(&o, footprint, func(store kv.Store) error { return cmp.Or(withdraw(store), withdraw(store)) })
		if test.expected == nil {
			require.Nil(t, speculation)
		} else {
			require.Equal(t, []txn.AddBound{*test.expected}, speculation.ReadSet.Reads.Keys[0].Bounds, test.low)
		}
	}
}

func TestSpeculationUsesOnlyExactObservedRows(t *testing.T) {
	footprint := txn.Footprint{Keys: []txn.KeyAccess{{Key: accountKey}, {Key: otherKey, Mode: txn.Write}}}
	copyRow := func(store kv.Store) error {
		value, err := store.Get(accountKey, 0)
		return cmp.Or(err, store.Put(otherKey, value))
	}
	plain := buildBalance(1)
	for name, observe := range map[string]func(*workspace.Observations){
		"assumed absence": func(*workspace.Observations) {},
		"pending assignment": func(o *workspace.Observations) {
			o.AddPointRead(accountKey, plain, &workspace.Provenance{HasPendingWrite: true})
		},
		"pending add": func(o *workspace.Observations) {
			o.AddPointRead(accountKey, plain, &workspace.Provenance{HasPendingWrite: true, Interval: workspace.KeyInput{Row: plain, High: buildBalance(2)}})
		},
		"copied reference": func(o *workspace.Observations) {
			o.AddPointRead(accountKey, row.Row(nil).AppendReference(txn.Reference{Owner: txn.ID{Origin: 1}}), &workspace.Provenance{})
		},
	} {
		var o workspace.Observations
		observe(&o)
		require.Nil(t, speculateProgram(&o, footprint, copyRow), name)
	}

	var o workspace.Observations
	for _, frontier := range []txn.Time{7, 5, 9} {
		o.AddPointRead(accountKey, plain, &workspace.Provenance{Frontier: txn.Seal{Time: frontier}})
	}
	speculation := speculateProgram(&o, footprint, copyRow)
	require.Equal(t, txn.ReadSet{UnreadGlobalBits: math.MaxUint64, Frontier: txn.Seal{Time: 5}, Reads: txn.Footprint{Keys: footprint.Keys[:1]}}, speculation.ReadSet)
	require.Equal(t, footprint.Keys[1:], speculation.Writes.Keys)
	assignments := codec.NewReader(speculation.Writes.Assignments)
	require.Equal(t, txn.Assignment{Row: plain}, txn.DecodeAssignment(&assignments), "a key that was not read is not known to be absent")

	require.Equal(t, []txn.Key{otherKey}, o.ListUnobservedKeys(&footprint))
	o.AddPointRead(otherKey, nil, &workspace.Provenance{})
	speculation = speculateProgram(&o, footprint, copyRow)
	assignments = codec.NewReader(speculation.Writes.Assignments)
	require.True(t, txn.DecodeAssignment(&assignments).WasAbsent)
	require.Len(t, speculation.ReadSet.Reads.Keys, 2)
}

func TestSpeculationRequiresEachSpanToBeScannedCompletely(t *testing.T) {
	span := txn.NewPrefixSpan(txn.NewKey(0, 1))
	for _, isComplete := range []bool{false, true} {
		var o workspace.Observations
		rows := workspace.SortedRows{{Key: accountKey, Row: buildBalance(1)}}
		require.NoError(t, o.ObserveScan(rows.Scan, span, 0, func(txn.Key, row.Row) (bool, error) { return isComplete, nil }))
		speculation := speculateProgram(&o, txn.Footprint{Spans: []txn.SpanAccess{{Span: span}}}, func(kv.Store) error { return nil })
		require.Equal(t, isComplete, speculation != nil)
	}
}

func TestTraceGivesTheSpeculationOfAReplay(t *testing.T) {
	copyRow := func(store kv.Store) error {
		value, err := store.Get(accountKey, 0)
		return cmp.Or(err, store.Put(otherKey, buildBalance(0)), store.Put(otherKey, value))
	}
	recordCopy := func() *workspace.Recorder {
		recorder := workspace.NewRecorder(mapSource{string(accountKey): buildBalance(1)}, 0, txn.ID{})
		recorder.StartTrace()
		require.NoError(t, copyRow(recorder))
		return recorder
	}
	for i, observed := range []row.Row{buildBalance(1), buildBalance(2), nil} {
		var o workspace.Observations
		o.AddPointRead(accountKey, observed, &workspace.Provenance{})
		recorder := recordCopy()
		record := txn.Record{Footprint: recorder.GetAccesses().BuildFootprint()}
		traced := o.Speculate(&record, 0, nil, recorder.GetTraceEvaluator([]byte{7}))
		if i > 0 {
			require.Nil(t, traced, "the dry run has read another row")
			continue
		}
		expected := speculateProgram(&o, record.Footprint, copyRow)
		expected.Results = []byte{7}
		require.Equal(t, expected, traced)
	}

	for name, run := range map[string]func(kv.Store) error{
		"probe": func(store kv.Store) error { return store.Probe(func() error { return nil }) },
		"add": func(store kv.Store) error {
			return store.Add(accountKey, nil, func(_, _ row.Row) (kv.Decision, error) { return kv.Skip, nil })
		},
		"unchecked second write": func(store kv.Store) error {
			_, err := store.Get(otherKey, kv.ForWrite|kv.DeclareOnly)
			return err
		},
	} {
		recorder := recordCopy()
		require.NoError(t, run(recorder))
		require.Nil(t, recorder.GetTraceEvaluator([]byte{7}), name)
	}
}

func TestSpeculationNotesItsGlobalReads(t *testing.T) {
	fareKey, citySpan := txn.NewKey(txn.Global, 1).AppendInt(1), txn.NewPrefixSpan(txn.NewKey(txn.Global, 2))
	run := func(store kv.Store) error {
		_, err := store.Get(fareKey, 0)
		return cmp.Or(err, store.Scan(citySpan, 0, func(txn.Key, row.Row) (bool, error) { return true, nil }))
	}
	recorder := workspace.NewRecorder(mapSource{}, 0, txn.ID{})
	recorder.StartTrace()
	require.NoError(t, run(recorder))
	replay := func(store kv.Store) ([]byte, bool, error) { return nil, true, run(store) }
	for _, evaluate := range []workspace.Evaluator{replay, recorder.GetTraceEvaluator([]byte{7})} {
		speculation := new(workspace.Observations).Speculate(&txn.Record{}, 0, mapSource{}, evaluate)
		require.Equal(t, fareKey.GetKeyBit()|citySpan.Start.GetRelationBit(), ^speculation.ReadSet.UnreadGlobalBits)
	}
}

func TestSpeculationCopiesAReferenceOnlyFromAWrittenRowOfItsBucket(t *testing.T) {
	holder := row.Row(nil).AppendReference(txn.Reference{Owner: txn.ID{Origin: 1}})
	isResolved := func(version clusterversion.Version, target txn.Key, isSourceWritten bool) bool {
		defer clusterversion.OverrideActive(version)()
		var o workspace.Observations
		o.AddPointRead(accountKey, holder, &workspace.Provenance{})
		footprint := txn.Footprint{Keys: []txn.KeyAccess{{Key: accountKey, Mode: txn.Write}, {Key: target, Mode: txn.Write}}}
		return speculateProgram(&o, footprint, func(store kv.Store) error {
			value, err := store.Get(accountKey, 0)
			if isSourceWritten {
				err = cmp.Or(err, store.Put(accountKey, nil))
			}
			return cmp.Or(err, store.Put(target, value))
		}) != nil
	}
	require.True(t, isResolved(6, otherKey, true))
	require.False(t, isResolved(5, otherKey, true))
	require.False(t, isResolved(6, otherKey, false))
	require.False(t, isResolved(6, txn.NewKey(0, 2).AppendInt(2), true))
}

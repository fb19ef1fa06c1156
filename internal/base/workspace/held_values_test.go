package workspace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

func TestReplayStoresOnlyMeasuredValuesInManyRows(t *testing.T) {
	const measuredRowCount = 10
	owner := txn.ID{Origin: 1, Serial: 1}
	own, stored, unmeasured := txn.Reference{Owner: owner, Slot: 1}, txn.Reference{Owner: txn.ID{Serial: 2}}, txn.Reference{Owner: txn.ID{Serial: 3}}
	// Each row is written twice, and counts once.
	writeRows := func(s kv.Store, reference txn.Reference, rowCount int) error {
		for i := range 2 * rowCount {
			if err := s.Put(buildKey(int64(i/2)), row.Row(nil).AppendReference(reference)); err != nil {
				return err
			}
		}
		return nil
	}
	for _, measured := range []txn.Reference{own, stored} {
		recorder := workspace.NewRecorder(mapSource{}, 0, owner)
		recorder.Define(own, []byte("value"))
		require.NoError(t, writeRows(recorder, measured, measuredRowCount))
		footprint := recorder.GetAccesses().BuildFootprint()
		footprint.Spans = []txn.SpanAccess{{Span: txn.Span{Start: buildKey(measuredRowCount), End: buildKey(1000)}, Mode: txn.Write}}
		replayRows := func(hasLimits bool, reference txn.Reference, rowCount int) error {
			record, err := txn.DecodeRecord((&txn.Record{
				Footprint: footprint, ReferenceOwner: owner, PersonalSlots: []uint32{own.Slot}, InputLimit: 30,
				HasHolderLimits: hasLimits, HolderLimits: recorder.ListHolderLimits(),
			}).Encode())
			require.NoError(t, err)
			require.EqualValues(t, 30, record.InputLimit)
			var replay workspace.Replay
			replay.Reset(&record, &workspace.Inputs{Keys: make([]workspace.KeyInput, len(footprint.Keys))}, nil)
			return writeRows(&replay, reference, rowCount)
		}
		require.NoError(t, replayRows(true, measured, 2*measuredRowCount))
		require.ErrorIs(t, replayRows(true, measured, 2*measuredRowCount+1), kv.ErrStaleGuess)
		require.NoError(t, replayRows(true, unmeasured, txn.DefaultHolderLimit))
		require.ErrorIs(t, replayRows(true, unmeasured, txn.DefaultHolderLimit+1), kv.ErrStaleGuess)
		require.NoError(t, replayRows(false, unmeasured, 100), "a record of cluster version 4 has no limits")
	}
}

func TestReplayLetsManyRowsKeepAnUnmeasuredValue(t *testing.T) {
	const rowCount = 2 * txn.DefaultHolderLimit
	held, other := row.Row(nil).AppendReference(txn.Reference{Owner: txn.ID{Serial: 2}}), row.Row(nil).AppendReference(txn.Reference{Owner: txn.ID{Serial: 3}})
	record, inputs := txn.Record{HasHolderLimits: true, ReferenceOwner: txn.ID{Serial: 1}}, workspace.Inputs{}
	for i := range int64(rowCount) {
		record.Footprint.Keys = append(record.Footprint.Keys, txn.KeyAccess{Key: buildKey(i), Mode: txn.Write})
		inputs.Keys = append(inputs.Keys, workspace.KeyInput{Row: held})
	}
	writeRows := func(written row.Row) (err error) {
		var replay workspace.Replay
		replay.Reset(&record, &inputs, nil)
		for i := int64(0); i < rowCount && err == nil; i++ {
			err = replay.Put(buildKey(i), written)
		}
		return err
	}
	require.NoError(t, writeRows(held))
	require.ErrorIs(t, writeRows(other), kv.ErrStaleGuess)
}

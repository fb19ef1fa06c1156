package workspace_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

const denseRowCount = 1 << 17

type sortedSource struct{ workspace.SortedRows }

func (s sortedSource) Get(txn.Key, kv.Flags) (row.Row, error) { panic("the program only scans") }

func (sortedSource) Resolve(txn.Reference) ([]byte, bool) { return nil, false }

// rewriteRows scans the relation of buildKey, and writes each of its rows but the one at skipped.
func rewriteRows(s store, flags kv.Flags, skipped txn.Key) error {
	var keys []txn.Key
	err := s.Scan(txn.NewPrefixSpan(buildKey()), flags, func(key txn.Key, _ row.Row) (bool, error) {
		keys = append(keys, key)
		return true, nil
	})
	for _, key := range keys {
		if err == nil && !slices.Equal(key, skipped) {
			err = s.Put(key, row.Row(nil).AppendInt(1))
		}
	}
	return err
}

func TestOnlyAWriteOfEveryScannedRowIsDeclaredAsASpan(t *testing.T) {
	var rows workspace.SortedRows
	for id := range int64(denseRowCount) {
		rows = append(rows, workspace.Write{Key: buildKey(2 * id), Row: row.Row(nil).AppendInt(0)})
	}
	declareFootprint := func(rows workspace.SortedRows, flags kv.Flags, skipped txn.Key) txn.Footprint {
		recorder := workspace.NewRecorder(sortedSource{rows}, 0, txn.ID{})
		require.NoError(t, rewriteRows(recorder, flags, skipped))
		footprint := recorder.GetAccesses().BuildFootprint()
		recorder.CoverDenseWrites(&footprint)
		return footprint
	}
	require.Len(t, declareFootprint(rows, 0, buildKey(10)).Keys, denseRowCount-1)
	require.Len(t, declareFootprint(rows[:100], 0, nil).Keys, 100)

	for _, flags := range []kv.Flags{0, kv.Reverse} {
		record := txn.Record{Footprint: declareFootprint(rows, flags, nil)}
		require.Empty(t, record.Footprint.Keys)
		decoded, err := txn.DecodeRecord(record.Encode())
		require.NoError(t, err)

		var replay workspace.Replay
		replay.Reset(&decoded, &workspace.Inputs{SpanRows: rows}, nil)
		require.NoError(t, rewriteRows(&replay, flags, nil))
		writeCount := 0
		replay.VisitWrites(func(workspace.Write) { writeCount++ })
		require.Equal(t, denseRowCount, writeCount)
		for _, outside := range []txn.Key{buildKey(-1), buildKey(2 * denseRowCount)} {
			require.ErrorIs(t, replay.Put(outside, nil), kv.ErrStaleGuess, "a key outside the rows must not be declared as written")
		}
	}
}

package workspace_test

import (
	"errors"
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

func TestUnscannedWritesAreDeclaredAsASpanUpToTheFirstUnwrittenRow(t *testing.T) {
	// Each row moves from an even key to the next odd one, like an index entry. Neighboring relations have a key each.
	const rowCount = denseRowCount + 10
	var rows workspace.SortedRows
	lowKey, highKey := txn.NewKey(0, 0), txn.NewKey(buildKey().GetHome(), buildKey().GetRelation()+1)
	keys := []txn.KeyAccess{{Key: lowKey, Mode: txn.Write}}
	for id := range int64(rowCount) {
		rows = append(rows, workspace.Write{Key: buildKey(2 * id), Row: row.Row(nil).AppendInt(0)})
		keys = append(keys, txn.KeyAccess{Key: buildKey(2 * id), Mode: txn.Write}, txn.KeyAccess{Key: buildKey(2*id + 1), Mode: txn.Write})
	}
	keys = append(keys, txn.KeyAccess{Key: highKey, Mode: txn.Write})
	for name, test := range map[string]struct {
		unwrittenKey, expectedEnd txn.Key
		spans                     []txn.SpanAccess
		otherRowCount             int
		scanError                 error
	}{
		"all rows":            {expectedEnd: buildKey(2*rowCount - 1).GetSuccessor(), spans: []txn.SpanAccess{{Span: txn.NewPrefixSpan(lowKey)}, {Span: txn.NewPrefixSpan(highKey)}}},
		"late unwritten row":  {unwrittenKey: rows[denseRowCount].Key, expectedEnd: rows[denseRowCount].Key},
		"early unwritten row": {unwrittenKey: rows[denseRowCount-1].Key},
		"row limit":           {otherRowCount: txn.MaxSpanRowCount - denseRowCount, expectedEnd: rows[denseRowCount].Key},
		"declared span":       {spans: []txn.SpanAccess{{Span: txn.NewPrefixSpan(buildKey(7))}}},
		"failed scan":         {scanError: kv.ErrStaleGuess},
	} {
		t.Run(name, func(t *testing.T) {
			written := slices.DeleteFunc(slices.Clone(keys), func(access txn.KeyAccess) bool { return slices.Equal(access.Key, test.unwrittenKey) })
			footprint := txn.Footprint{Keys: slices.Clone(written), Spans: slices.Clone(test.spans)}
			workspace.CoverUnscannedWrites(&footprint, func(span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
				return errors.Join(rows.Scan(span, flags, visit), test.scanError)
			}, txn.InputSize{SpanRowCount: test.otherRowCount}, txn.NoInputLimit)

			expectedSpans, covered := test.spans, txn.Span{Start: buildKey(0), End: test.expectedEnd}
			if test.expectedEnd != nil {
				expectedSpans = slices.Insert(expectedSpans, len(expectedSpans)/2, txn.SpanAccess{Span: covered, Mode: txn.Write})
			}
			require.Equal(t, expectedSpans, footprint.Spans)
			expectedKeys := slices.DeleteFunc(written, func(access txn.KeyAccess) bool { return covered.Contains(access.Key) })
			require.True(t, slices.EqualFunc(expectedKeys, footprint.Keys, func(a, b txn.KeyAccess) bool { return slices.Equal(a.Key, b.Key) }))
		})
	}
}

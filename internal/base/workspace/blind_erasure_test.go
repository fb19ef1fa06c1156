package workspace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

type rowlessSource struct{ SortedRows }

func (rowlessSource) Get(txn.Key, kv.Flags) (row.Row, error) { return nil, nil }
func (rowlessSource) Resolve(txn.Reference) ([]byte, bool)   { return nil, false }

func TestBlindSpanAdmitsNoOtherAccess(t *testing.T) {
	buildKey := func(id int64) txn.Key { return txn.NewKey(0, txn.FirstUserRelationID).AppendInt(id) }
	erased, wider := txn.NewPrefixSpan(buildKey(2)), txn.Span{Start: buildKey(1), End: buildKey(4)}
	visitAll := func(txn.Key, row.Row) (bool, error) { return true, nil }
	for name, access := range map[string]func(kv.Store) error{
		"get":            func(s kv.Store) error { _, err := s.Get(buildKey(2), 0); return err },
		"untracked get":  func(s kv.Store) error { _, err := s.Get(buildKey(2), kv.Untracked); return err },
		"put":            func(s kv.Store) error { return s.Put(buildKey(2).AppendInt(7), nil) },
		"erase":          func(s kv.Store) error { return s.Erase(erased) },
		"scan":           func(s kv.Store) error { return s.Scan(erased, 0, visitAll) },
		"wider scan":     func(s kv.Store) error { return s.Scan(wider, 0, visitAll) },
		"reverse scan":   func(s kv.Store) error { return s.Scan(wider, kv.Reverse, visitAll) },
		"untracked scan": func(s kv.Store) error { return s.Scan(wider, kv.Untracked, visitAll) },
	} {
		policy := &BlindPolicy{}
		for _, isFirstRun := range []bool{true, false} {
			recorder := NewRecorder(rowlessSource{}, 0, txn.ID{Origin: 1})
			recorder.AllowBlindErasures(policy)
			require.Equal(t, isFirstRun, recorder.TryEraseBlindly(erased), name)
			require.True(t, recorder.TryEraseBlindly(txn.NewPrefixSpan(buildKey(9))), name)
			require.NoError(t, access(recorder), name)
			footprint := recorder.GetAccesses().BuildFootprint()
			require.Equal(t, !isFirstRun, recorder.TryDeclareBlindSpans(&footprint), name)
			index, isDeclared := footprint.FindSpan(buildKey(9))
			require.Equal(t, !isFirstRun, isDeclared && footprint.Spans[index].IsBlind, name)
		}

		var replay Replay
		replay.Reset(&txn.Record{Footprint: txn.Footprint{Spans: []txn.SpanAccess{
			{Span: txn.Span{Start: wider.Start, End: erased.Start}},
			{Span: erased, Mode: txn.Write, IsBlind: true},
			{Span: txn.Span{Start: erased.End, End: wider.End}},
		}}}, &Inputs{}, nil)
		require.False(t, replay.TryEraseBlindly(txn.NewPrefixSpan(buildKey(1))))
		require.True(t, replay.TryEraseBlindly(erased))
		require.ErrorIs(t, access(&replay), kv.ErrStaleGuess, name)
	}
}

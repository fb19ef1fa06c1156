package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

func TestBlindAttemptOmitsTheSpansOfEarlierAttempts(t *testing.T) {
	s, erasure, state := newSession(&Gateway{}, &Settings{}), &transaction{}, &footprintState{staleCount: 1}
	span := txn.NewPrefixSpan(txn.NewKey(0, txn.FirstUserRelationID).AppendInt(1))
	first := guess{recorder: workspace.NewRecorder(nil, 0, txn.ID{}), rows: &guessedRows{}}
	require.NoError(t, first.recorder.Erase(span))
	require.Equal(t, []txn.SpanAccess{{Span: span, Mode: txn.Write}}, s.writer.declareFootprint(erasure, state, &first).Spans)

	erasure.blindPolicy = &workspace.BlindPolicy{}
	require.Nil(t, s.writer.startTrial(erasure))
	second := guess{recorder: workspace.NewRecorder(nil, 0, txn.ID{}), rows: &guessedRows{}}
	second.recorder.AllowBlindErasures(erasure.blindPolicy)
	require.True(t, second.recorder.TryEraseBlindly(span))
	require.NoError(t, second.recorder.Put(txn.NewKey(0, txn.FirstUserRelationID+1).AppendInt(1), nil))
	footprint := s.writer.declareFootprint(erasure, state, &second)
	require.True(t, second.recorder.TryDeclareBlindSpans(&footprint))
	require.Equal(t, []txn.SpanAccess{{Span: span, Mode: txn.Write, IsBlind: true}}, footprint.Spans)
}

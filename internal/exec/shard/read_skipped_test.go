package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func TestReadIgnoresOnlyTheSkippedWriters(t *testing.T) {
	h := newHarness(t)
	h.submitLocal(step{Key: account, Row: buildBalance(1)})
	keyWriter := h.submitCrossBorder(step{Key: account, Row: buildBalance(2)}).Position
	spanWriter := h.submitCrossBorder(step{Key: otherAccount, IsErase: true}).Position
	readRelation := func(skipped ...txn.Position) shard.ReadResult {
		frontier := h.engine.GetFrontier(eu)
		return h.sendReads(shard.ReadRequest{
			Span: txn.NewPrefixSpan(txn.NewKey(eu, 1)), Position: frontier.GetLastPosition(), Barrier: frontier,
			Mode: shard.ReadWithoutWaiting, Limit: 10, SkippedPositions: skipped,
		}).results[0]
	}
	for skipped, blocker := range map[txn.Position]txn.Position{keyWriter: spanWriter, spanWriter: keyWriter} {
		page := readRelation(skipped)
		require.Equal(t, shard.ReadBlocked, page.Status)
		require.Equal(t, blocker, page.Position)
	}
	page := readRelation(keyWriter, spanWriter)
	require.Len(t, page.Rows, 1)
	require.Equal(t, buildBalance(1), page.Rows[0].Row)
}

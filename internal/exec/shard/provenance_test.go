package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func TestGuessReturnsTheNewestPendingProgramsOnRequest(t *testing.T) {
	const writerCount, returnedCount = 40, 32
	h := newHarness(t)
	var programs [][]byte
	for i := range int64(writerCount) {
		programs = append(programs, h.submitCrossBorder(step{Key: account, Row: buildBalance(i)}).Program)
	}
	request := shard.ReadRequest{Span: txn.Span{Start: account}, Mode: shard.ReadGuessing, WithPendingPrograms: true}
	page, _ := h.engine.TryRead(&request)
	require.Equal(t, programs[writerCount-returnedCount:], page.Provenance.PendingPrograms)
	require.Empty(t, h.readProvenance(request.Span).PendingPrograms)
}

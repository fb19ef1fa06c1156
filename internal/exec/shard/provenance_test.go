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

func TestFrontierOfAGuessWithValuesPrecedesAPendingErasure(t *testing.T) {
	h := newHarness(t)
	h.submitCrossBorder(step{Key: account, Row: buildBalance(1)})
	precedingTime := h.now
	h.submitLocal(step{Key: account, Row: buildBalance(2), IsErase: true})
	erasedTime := h.now
	h.seal(eu, nil, nil)
	readFrontier := func(key txn.Key, withPersonal bool) txn.Time {
		page, _ := h.engine.TryRead(&shard.ReadRequest{Span: txn.Span{Start: key}, Mode: shard.ReadGuessing, WithPersonal: withPersonal})
		return page.Provenance.Frontier.Time
	}
	require.Less(t, readFrontier(account, true), erasedTime)
	require.GreaterOrEqual(t, readFrontier(account, true), precedingTime)
	require.Equal(t, h.now, readFrontier(account, false))
	require.Equal(t, h.now, readFrontier(otherAccount, true))
}

package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func TestManyParkedReadsAreExaminedOnlyPeriodically(t *testing.T) {
	const oldCount = 1000
	h, wokenCount := newHarness(t), 0
	payment := h.submitCrossBorder(step{Key: account, Row: buildBalance(1)})
	parkRead := func() {
		request := shard.ReadRequest{Span: txn.Span{Start: account}, Position: h.engine.GetFrontier(eu).GetLastPosition()}
		_, isFinal := h.engine.TryReadOrPark(&request, func() { wokenCount++ })
		require.False(t, isFinal)
	}
	runTurn := func(delay time.Duration) {
		h.now = h.now.Add(delay)
		h.seal(eu, nil, nil)
	}
	for range oldCount {
		parkRead()
	}
	runTurn(0)
	runTurn(50 * time.Millisecond)
	parkRead()
	h.seal(br, payment, nil)
	require.Equal(t, 1, wokenCount, "a recent read is woken at once")

	// This may reuse the transaction that the reads waited for.
	h.submitCrossBorder(step{Key: otherAccount, Row: buildBalance(1)})
	runTurn(20 * time.Millisecond)
	require.Equal(t, 1+oldCount, wokenCount)
}

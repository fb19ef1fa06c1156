package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// measurePeriodicWork returns the scanned transactions and the bytes of requests in 10 s, while backlogCount transactions await inputs.
func measurePeriodicWork(t *testing.T, backlogCount int) (scannedCount uint64, requestBytes int) {
	z := newZone(t, 2, shard.Limits{})
	engine := z.engines[0]
	engine.ReportWrites = func([]byte) {}
	z.isLost = func(m message.Message) bool {
		if m.Kind == message.InputsRequest {
			requestBytes += len(m.Public)
		}
		return true
	}
	z.submit(txn.NoInputLimit, slices.Repeat([]tally{z.buildRemoteScan(0)}, backlogCount)...)
	z.runTicks(20)
	requestBytes, scannedCount = 0, engine.GetStatistics().ScannedCount
	for range 100 {
		z.runTicks(1)
		engine.BuildQuarantine(useOverdueTime(z.now), nil)
		engine.ListBlockedTimes(time.Second)
		engine.CollectDigests()
		engine.ListAwaitedReaders()
		engine.IsAheadOfExecution(z.now, eu, 0, 0)
	}
	scannedCount, sentBytes := engine.GetStatistics().ScannedCount-scannedCount, requestBytes
	z.isLost = nil
	z.runTicks(backlogCount / 500)
	require.Len(t, z.outcomes, backlogCount)
	return scannedCount, sentBytes
}

func TestPeriodicWorkDoesNotGrowWithTheBacklog(t *testing.T) {
	smallScannedCount, smallRequestBytes := measurePeriodicWork(t, 5000)
	largeScannedCount, largeRequestBytes := measurePeriodicWork(t, 20_000)
	require.Less(t, largeScannedCount, smallScannedCount*5/4)
	require.Less(t, largeRequestBytes, smallRequestBytes*5/4)
}

// appendUntilAhead gives eu a batch with a cross-border transaction for each 100 µs, until IsAheadOfExecution at now. It returns their number.
func (h *harness) appendUntilAhead(now txn.Time) (count int) {
	for ; !h.engine.IsAheadOfExecution(now, eu, h.now, txn.NewHomeSet(br)); count++ {
		require.Less(h, count, 10_000)
		h.now = h.now.Add(80 * time.Microsecond)
		h.submitCrossBorder(step{Key: account, Delta: 1})
	}
	return count
}

func TestHomeWaitsForTheBacklogOfAHomeThatSharesItsTransactions(t *testing.T) {
	h := newHarness(t)
	h.seal(br, nil, nil)
	now := h.now.Add(time.Minute)
	require.InDelta(t, 2500, h.appendUntilAhead(now), 10)
	require.False(t, h.engine.IsAheadOfExecution(now, br, h.now, txn.NewHomeSet(eu, br)), "the lowest home never waits")
	require.False(t, h.engine.IsAheadOfExecution(now, eu, h.now, 0), "a home that is slow or cut off has no backlog here")
	require.False(t, h.engine.IsAheadOfExecution(h.now, eu, h.now, txn.NewHomeSet(br)), "clients wait for a current batch")

	require.Zero(t, h.appendUntilAhead(now))
	require.InDelta(t, 1500, h.appendUntilAhead(now.Add(time.Second)), 250, "a stalled home allows a bounded growth")
	h.seal(br, nil, nil)
	require.False(t, h.engine.IsAheadOfExecution(now.Add(time.Second), eu, h.now, txn.NewHomeSet(br)))
}

func TestHomeWaitsForAnotherNodeButNotForAQuarantine(t *testing.T) {
	z := newZone(t, 2, smallPendingLimits)
	engine := z.engines[0]
	z.isLost = func(m message.Message) bool { return m.To == 1 }
	z.submit(txn.NoInputLimit, slices.Repeat([]tally{z.buildRemoteScan(0)}, 8)...)
	first := txn.NewLocalPosition(z.lastSeal, txn.Stream{Home: eu}, 0)
	require.False(t, engine.IsAheadOfExecution(z.now, eu, z.now, 0))
	z.runTicks(10)
	z.submit(txn.NoInputLimit)
	require.True(t, engine.IsAheadOfExecution(z.now, eu, z.now, 0))
	engine.BuildQuarantine(useOverdueTime(0), []*shard.Quarantine{{Positions: []txn.Position{first}}})
	require.False(t, engine.IsAheadOfExecution(z.now, eu, z.now, 0))
}

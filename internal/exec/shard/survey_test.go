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
		engine.UpdateQuarantine(newQuarantineRequest(z.now, z.now))
		engine.ListBlockedTimes(time.Second)
		engine.CollectDigests()
		engine.ListAwaitedReaders()
		engine.IsPendingFull(z.now, txn.Stream{Home: eu}, 0)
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

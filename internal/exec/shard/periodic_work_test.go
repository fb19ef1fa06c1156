package shard_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// newStalledZone returns a zone in which backlogCount transactions await inputs.
func newStalledZone(t *testing.T, backlogCount int, observe func(message.Message)) *zone {
	z := newZone(t, 2, shard.Limits{})
	z.isLost = func(m message.Message) bool {
		observe(m)
		return m.Kind != message.CheckpointNotice
	}
	z.submit(txn.NoInputLimit, slices.Repeat([]tally{z.buildRemoteScan(0)}, backlogCount)...)
	z.runTicks(5)
	return z
}

func TestOldestErasNeedNoScan(t *testing.T) {
	engine := newStalledZone(t, 100, func(message.Message) {}).engines[0]
	scannedCount := engine.GetStatistics().ScannedCount
	engine.FindOldestEra()
	engine.ListOldestReadEras()
	require.Equal(t, scannedCount, engine.GetStatistics().ScannedCount)
}

func TestRepeatsOfANoticeDoNotGrowWithTheBacklog(t *testing.T) {
	defer clusterversion.OverrideActive(6)()
	measureRepeats := func(backlogCount int) (byteCount int) {
		z := newStalledZone(t, backlogCount, func(m message.Message) {
			if m.Kind == message.CheckpointNotice && m.From == 1 && m.To == 2 {
				byteCount += len(m.Public)
			}
		})
		z.writeCheckpoints()
		z.runTicks(6)
		byteCount = 0
		z.runTicks(400)
		// Node 2 has checkpointed its part of each transaction, and must still keep the inputs.
		require.Equal(t, backlogCount, z.engines[1].GetStatistics().OutboxCount)
		z.isLost = nil
		z.runTicks(20)
		z.writeCheckpoints()
		z.runTicks(6)
		require.Len(t, z.outcomes, backlogCount)
		return byteCount
	}
	require.Less(t, measureRepeats(2000), measureRepeats(500)*5/4)
}

func TestTakeSnapshotLeavesThePinnedKeysToTheHomes(t *testing.T) {
	const backlogCount = 1000
	engine := newStalledZone(t, backlogCount, func(message.Message) {}).engines[0]
	snapshot := engine.TakeSnapshot()
	scannedCount := engine.GetStatistics().ScannedCount
	buildCheckpoint(snapshot)
	require.GreaterOrEqual(t, engine.GetStatistics().ScannedCount, scannedCount+backlogCount)
}

func TestSnapshotHasThePinnedKeysOfItsOwnTime(t *testing.T) {
	encodeAfter := func(change func(*harness)) []byte {
		h := newHarness(t)
		h.submitLocal(step{Key: account, Row: buildBalance(100)})
		h.submitCrossBorder(step{Key: account, Delta: -1})
		h.submitLocal(step{Key: account, Delta: 5})
		snapshot := h.engine.TakeSnapshot()
		change(h)
		return buildCheckpoint(snapshot).State
	}
	expected := encodeAfter(func(*harness) {})
	require.Equal(t, expected, encodeAfter(func(h *harness) { h.submitLocal(step{Key: account, Delta: 7}) }), "a turn")
	require.Equal(t, expected, encodeAfter(func(h *harness) {
		h.engine.DiscardTransactions(eu, h.engine.GetFrontier(eu), func(*txn.Header) {})
	}), "a pause of the homes")
}

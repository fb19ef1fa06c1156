package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// buildResolvedBatch returns a batch of eu with the write sets of steps.
func (h *harness) buildResolvedBatch(steps ...step) *txn.Batch {
	h.now += 10
	batch := &txn.Batch{Seal: txn.Seal{Time: h.now}}
	for index, s := range steps {
		batch.Entries = append(batch.Entries, txn.Entry{Index: uint32(index), Record: h.buildResolved(s).Encode()})
	}
	return batch
}

func TestInstallingAWriteSetAllocatesNothing(t *testing.T) {
	const batchCount, recordCount, maxBatchAllocationCount = 20, 500, 10
	h := newHarness(t)
	h.submitLocal(step{Key: account, Row: buildBalance(0)})
	var steps []step
	for index := range int64(recordCount / 2) {
		steps = append(steps, step{Key: account, Delta: 1}, step{Key: txn.NewKey(eu, 2).AppendInt(index), Row: buildBalance(index)})
	}
	var batches []*txn.Batch
	for range batchCount {
		batches = append(batches, h.buildResolvedBatch(steps...))
	}
	allocationCount := testing.AllocsPerRun(batchCount-1, func() {
		require.NoError(t, h.engine.Append(txn.Stream{Home: eu}, batches[0], nil))
		require.NoError(t, h.engine.Run(h.now))
		batches = batches[1:]
	})
	require.LessOrEqual(t, allocationCount, float64(maxBatchAllocationCount))
	require.EqualValues(t, batchCount*recordCount, h.engine.GetStatistics().DirectInstallCount)
	h.requireBalance(batchCount * recordCount / 2)
}

// queueAdd leaves a resolved add to a balance of 100 in the queue, behind a Fetch that never finishes.
func (h *harness) queueAdd(delta int64) *txn.Header {
	h.submitLocal(step{Key: account, Row: buildBalance(100)})
	h.checkpoint()
	h.start()
	require.NoError(h, h.engine.Append(txn.Stream{Home: eu}, h.buildResolvedBatch(step{Key: account, Delta: delta}), nil))
	require.Equal(h, 1, h.startFetch().GetRowCount())
	return &txn.Header{ID: txn.ID{Origin: 1, Serial: h.serial}, Homes: txn.NewHomeSet(eu)}
}

func TestQueuedWriteSetIsPendingAndSurvivesARestart(t *testing.T) {
	h := newHarness(t)
	header := h.queueAdd(5)
	require.True(t, h.engine.IsPending(header))
	require.Equal(t, 1, h.engine.GetStatistics().PendingCount)
	h.checkpoint()
	h.start()
	h.seal(eu, nil, nil)
	require.False(t, h.engine.IsPending(header))
	h.requireBalance(105)
}

func TestCopyDiscardsAQueuedWriteSet(t *testing.T) {
	h := newHarness(t)
	header := h.queueAdd(5)
	var discarded []txn.ID
	h.engine.DiscardTransactions(eu, txn.Seal{Time: h.now}, func(visited *txn.Header) { discarded = append(discarded, visited.ID) })
	require.Equal(t, []txn.ID{header.ID}, discarded)
	require.False(t, h.engine.IsPending(header))
}

func TestResolvedAddPassesOnlyPendingAdds(t *testing.T) {
	h := newHarness(t)
	h.submitLocal(step{Key: account, Row: buildBalance(100)})
	payment := h.submitCrossBorder(step{Key: account, Delta: -60})
	h.submitResolved(step{Key: account, Delta: 1}, nil)
	require.EqualValues(t, 1, h.engine.GetStatistics().DirectInstallCount)
	h.seal(br, payment, nil)
	h.requireBalance(41)

	assignment := h.submitCrossBorder(step{Key: account, Row: buildBalance(7)})
	h.submitResolved(step{Key: account, Delta: 1}, nil)
	require.EqualValues(t, 1, h.engine.GetStatistics().DirectInstallCount)
	h.seal(br, assignment, nil)
	h.requireBalance(8)
}

func TestRunLeavesMostDistributedProgramsToJobs(t *testing.T) {
	const transactionCount = 100
	z := newZone(t, 2, shard.Limits{})
	writer, programs := z.engines[0], make([]tally, transactionCount)
	writer.InlineTurnKeyCount, writer.StartHome = 1<<20, func(txn.Home) { t.Error("every turn is short") }
	for index := range programs {
		programs[index] = z.buildRemoteScan(3)
		programs[index].Targets[0] = programs[index].Targets[0].AppendInt(int64(index))
	}
	z.submit(txn.NoInputLimit, programs...)
	for serial := range uint64(transactionCount) {
		z.requireRowCount(3, serial+1)
	}
	require.EqualValues(t, transactionCount-writer.InlineEvaluationCount, writer.GetStatistics().GroupedEvaluationCount)
}

func TestOffloadingLeavesAllProgramsToJobs(t *testing.T) {
	z := newZone(t, 2, shard.Limits{})
	writer := z.engines[0]
	writer.InlineTurnKeyCount, writer.StartHome = 1<<20, func(txn.Home) { t.Error("every turn is short") }
	writer.SetOffloadLevel(1)
	z.requireRowCount(3, z.submit(txn.NoInputLimit, z.buildRemoteScan(3)))
	require.EqualValues(t, 1, writer.GetStatistics().GroupedEvaluationCount)
}

func TestWriteSetInstallsNoKeyOfAnotherHome(t *testing.T) {
	h := newHarness(t)
	h.submitResolved(step{Key: txn.NewKey(br, 1).AppendInt(1), Row: buildBalance(1)}, nil)
	require.Empty(t, h.engine.TakeSnapshot().ListRows())
}

package repair_test

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/repair"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

const (
	hotKey = 0
	// A gateway reads rows that are up to maxStaleBatchCount batches old.
	maxStaleBatchCount = 8
)

// countingRepairer has a budget of repairCount repairs for each batch.
type countingRepairer struct {
	config                      repair.Config
	repairCount, remainingCount int
}

func (r *countingRepairer) ResetBudget()            { r.remainingCount = r.repairCount }
func (r *countingRepairer) IsBudgetExhausted() bool { return r.remainingCount == 0 }

func (r *countingRepairer) RunRepairs(requests []sequencer.RepairRequest) []*sequencer.Repair {
	repairs := make([]*sequencer.Repair, len(requests))
	for i := 0; i < len(requests) && r.remainingCount > 0; i++ {
		repairs[i] = r.config.RunRepair(&requests[i])
		r.remainingCount--
	}
	return repairs
}

// evaluateIncrement is evaluateProgram without maxCounterValue.
func evaluateIncrement(global *globallog.Snapshot, store kv.Store, program []byte, _ bool) ([]byte, bool, error) {
	results, _, err := evaluateProgram(global, store, program, true)
	return results, true, err
}

// hotRowLog is a leader whose records all read hotKey. It compares each logged write set with serial execution.
type hotRowLog struct {
	testLog
	t         *testing.T
	random    *rand.Rand
	sequencer *sequencer.Sequencer
	repairer  countingRepairer
	now       txn.Time
	// seals and hotRows have an element for each batch.
	seals   []txn.Seal
	hotRows []row.Row
	// waiting has the submitted records that are not logged, by serial.
	waiting                       map[uint64]waitingRecord
	submittedCount                uint64
	replayedCount, maxBatchesLate int
}

type waitingRecord struct {
	target     byte
	batchIndex int
}

func newHotRowLog(t *testing.T) *hotRowLog {
	topology := placement.NewUniformTopology([]string{"eu"}, 1, 1)
	l := &hotRowLog{t: t, random: rand.New(rand.NewPCG(1, 0)), now: 1_700_000_000_000_000, waiting: map[uint64]waitingRecord{}}
	l.repairer = countingRepairer{repairCount: 1000, config: repair.Config{
		GetGlobalSnapshot: globallog.NewHistory(topology).GetSnapshot, Evaluate: evaluateIncrement, EstimateStepCount: func([]byte) int { return 0 },
	}}
	l.sequencer = sequencer.New(sequencer.Config{Self: 1, Topology: topology, Repairer: &l.repairer})
	l.sequencer.StartLeading(l.now, l, batchlog.Tail{})
	for range maxStaleBatchCount {
		l.sealBatch()
	}
	return l
}

// submitIncrement submits a record that sets the key target to 1 plus hotKey.
func (l *hotRowLog) submitIncrement(target byte, hasWriteSet bool) {
	l.submittedCount++
	record := txn.Record{Program: []byte{hotKey, target}, Header: txn.Header{ID: txn.ID{Origin: 1, Serial: l.submittedCount}, Expiry: l.now.Add(3 * time.Second), Homes: txn.NewHomeSet(0)}}
	if target != hotKey {
		record.Footprint.Keys = []txn.KeyAccess{{Key: buildKey(hotKey)}}
	}
	record.Footprint.Keys = append(record.Footprint.Keys, txn.KeyAccess{Key: buildKey(target), Mode: txn.Write})
	var resolution txn.Resolution
	if hasWriteSet {
		var observations workspace.Observations
		index := len(l.seals) - maxStaleBatchCount + l.random.IntN(maxStaleBatchCount/2)
		observations.AddPointRead(buildKey(hotKey), l.hotRows[index], &workspace.Provenance{Frontier: l.seals[index]})
		speculation := observations.Speculate(&record, 0, nil, func(store kv.Store) ([]byte, bool, error) { return evaluateIncrement(nil, store, record.Program, true) })
		resolution = txn.Resolution{Record: record.BuildResolved(&speculation.Writes, 0).Encode(), ReadSet: speculation.ReadSet.Encode(), Inputs: speculation.Inputs}
	}
	l.waiting[l.submittedCount] = waitingRecord{target, len(l.seals)}
	require.NoError(l.t, l.sequencer.SubmitResolvable(1, record.Encode(), nil, resolution))
}

func (l *hotRowLog) sealBatch() {
	l.now = l.now.Add(txn.LoadedAppendInterval)
	require.NoError(l.t, cmp.Or(l.sequencer.Tick(l.now), l.sequencer.ObserveCommit(&l.last)))
	require.Equal(l.t, l.now, l.last.Seal.Time)
	var hotRow row.Row
	if len(l.hotRows) > 0 {
		hotRow = l.hotRows[len(l.hotRows)-1]
	}
	for _, entry := range l.last.Entries {
		record, err := txn.DecodeRecord(entry.Record)
		require.NoError(l.t, err)
		waiting, isWaiting := l.waiting[record.ID.Serial]
		require.True(l.t, isWaiting, "record %d is logged twice", record.ID.Serial)
		delete(l.waiting, record.ID.Serial)
		l.maxBatchesLate = max(l.maxBatchesLate, len(l.seals)-waiting.batchIndex)
		expected := row.Row(nil).AppendInt(decodeCounter(hotRow) + 1)
		if assignments := codec.NewReader(record.Program); record.IsResolved {
			require.Equal(l.t, expected, row.Row(txn.DecodeAssignment(&assignments).Row), "record %d", record.ID.Serial)
		} else {
			l.replayedCount++
		}
		if waiting.target == hotKey {
			hotRow = expected
		}
	}
	l.seals, l.hotRows = append(l.seals, l.last.Seal), append(l.hotRows, hotRow)
}

// runBatches gives each batch up to two writers and readerCount readers, in random order. It returns the number of replayed records.
func (l *hotRowLog) runBatches(batchCount, readerCount int) int {
	l.replayedCount = 0
	for range batchCount {
		for _, index := range l.random.Perm(readerCount + l.random.IntN(3)) {
			l.submitIncrement(byte(max(readerCount-index, hotKey)), true)
		}
		l.sealBatch()
	}
	return l.replayedCount
}

func (l *hotRowLog) requireAllLogged() {
	for range 2 * maxStaleBatchCount {
		l.sealBatch()
	}
	require.Empty(l.t, l.waiting)
}

func TestReadersOfAHotRowAreRepairedAgainAfterAReplayedWriter(t *testing.T) {
	const readerCount = 20
	l := newHotRowLog(t)
	require.Zero(t, l.runBatches(50, readerCount))
	require.Zero(t, l.maxBatchesLate)
	for range 20 {
		l.submitIncrement(hotKey, false)
		require.LessOrEqual(t, l.runBatches(2*maxStaleBatchCount, readerCount), maxStaleBatchCount*readerCount)
		require.Zero(t, l.runBatches(30, readerCount))
	}
	require.LessOrEqual(t, l.maxBatchesLate, maxStaleBatchCount)
	l.requireAllLogged()
}

func TestWritersOfAHotRowWaitForRepairBudget(t *testing.T) {
	const readerCount = 20
	l := newHotRowLog(t)
	require.Zero(t, l.runBatches(50, readerCount))
	l.repairer.repairCount = 0
	require.Equal(t, 3*readerCount, l.runBatches(3, readerCount))
	l.repairer.repairCount = 1000
	require.Zero(t, l.runBatches(30, readerCount))
	l.requireAllLogged()
}

func TestWritersOfARowThatStaysUnknownAreDeferredOnlyBriefly(t *testing.T) {
	l := newHotRowLog(t)
	for range 100 {
		l.submitIncrement(hotKey, false)
		l.runBatches(1, 20)
	}
	l.requireAllLogged()
	require.Positive(t, l.maxBatchesLate)
	require.LessOrEqual(t, l.maxBatchesLate, 2*maxStaleBatchCount)
}

func TestWritersOfARowWithFewReadersAreNotDeferred(t *testing.T) {
	l := newHotRowLog(t)
	l.submitIncrement(hotKey, false)
	require.Positive(t, l.runBatches(50, 3))
	require.Zero(t, l.maxBatchesLate)
}

package sequencer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestSealAfterALargeBatchIsNotEarly(t *testing.T) {
	for recordCount, expectedBatchCount := range map[uint64]int{loadedRecordCount - 1: 20, loadedRecordCount: 10} {
		l := newTestLog(t, 0, 1)
		var serial uint64
		runIntervals := func(intervalCount int) (batchCount int) {
			before := len(l.committed)
			for range intervalCount {
				for range recordCount {
					serial++
					require.NoError(t, l.Submit(localNode, l.newRecord(serial).Encode(), nil))
				}
				l.advance(txn.BusyAppendInterval)
			}
			return len(l.committed) - before
		}
		runIntervals(4)
		require.Equal(t, expectedBatchCount, runIntervals(20), "%d records in each interval", recordCount)
	}
}

func TestSealAfterAFullBatchIsEarly(t *testing.T) {
	const batchCount, recordsPerBatch = 10, 2 * loadedRecordCount
	l, section := newTestLog(t, 0, 1), make([]byte, maxBatchBytes/recordsPerBatch-1000)
	for serial := range uint64(batchCount * recordsPerBatch) {
		require.NoError(t, l.Submit(localNode, l.newRecord(serial).Encode(), section))
	}
	l.advance((batchCount + 1) * txn.BusyAppendInterval)
	require.Zero(t, l.leader.queueBytes)
}

func TestRandomArrivalsAboveTheThresholdCauseFewEarlySeals(t *testing.T) {
	const recordsPerSecond, secondCount = 1100, 5
	l, random := newTestLog(t, 0, 1), rand.New(rand.NewPCG(1, 2))
	for serial := range uint64(secondCount * 10_000) {
		if random.IntN(10_000) < recordsPerSecond {
			l.submit(l.newRecord(serial))
		}
		l.advance(100 * time.Microsecond)
	}
	require.Less(t, len(l.committed)/secondCount, 105)
}

func TestLogWithAHighRateSealsInEveryInterval(t *testing.T) {
	const intervalCount, recordsPerInterval = 20, 30
	l := newTestLog(t, 0, 1)
	l.committed = nil
	for serial := range uint64(intervalCount * recordsPerInterval) {
		if l.submit(l.newRecord(serial)); (serial+1)%recordsPerInterval == 0 {
			l.advance(txn.BusyAppendInterval)
			require.True(t, l.IsSealScheduled())
		}
	}
	require.Len(t, l.committed, intervalCount)
}

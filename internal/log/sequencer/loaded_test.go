package sequencer

import (
	"testing"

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

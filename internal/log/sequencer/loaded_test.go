package sequencer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/cadence"
	"github.com/domicile-db/domicile/internal/base/placement"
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

func TestSealsFollowTheHeadroomAndTheSizeOfTheZone(t *testing.T) {
	for _, c := range []struct {
		utilization                  float64
		zoneSize, expectedBatchCount int
	}{{0, 1, 80}, {0, 5, 80}, {0, 10, 40}, {0, 55, 20}, {0.35, 1, 40}, {0.55, 1, 20}, {1, 1, 10}} {
		l := newTestLogAt(t, c.utilization)
		l.config.Topology = placement.NewUniformTopology([]string{"eu", "us", "br"}, 1, c.zoneSize)
		for serial := range uint64(2000) {
			if serial == 1000 {
				l.committed = nil
			}
			l.now += 100
			l.submit(l.newRecord(serial))
			l.advance(0)
		}
		require.InDelta(t, c.expectedBatchCount, len(l.committed), 0, "%+v", c)
	}
}

func TestRecordIsSealedOnArrivalWithHeadroom(t *testing.T) {
	l := newTestLogAt(t, 0)
	l.advance(1300 * time.Microsecond)
	l.submit(l.newRecord(1))
	l.advance(0)
	require.False(t, l.IsSealScheduled())
	l.submit(l.newRecord(2))
	require.True(t, l.IsSealScheduled())
	l.advance(3 * time.Millisecond)
	require.Equal(t, []int{0, 1300, 2500}, l.listSealOffsets())
}

// newTestLogAt returns a home log on a node that has long had utilization.
func newTestLogAt(t *testing.T, utilization float64) *testLog {
	l := newTestLog(t, 0, 1)
	l.config.Cadence = &cadence.Controller{}
	for range 4 {
		l.config.Cadence.Observe(utilization)
	}
	return l
}

package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/txn"
)

// A paused subscriber acknowledges nothing, so what it receives is what can wait in its queue.
func TestBacklogOfAnotherHomeHasASmallWindow(t *testing.T) {
	const batchBytes, batchCount = 8 << 10, 2000
	measureQueue := func(self txn.NodeID) int {
		n := newTestNetwork(t, self, true)
		for range batchCount {
			n.appendBatch(batchBytes, 0)
		}
		n.subscriber.Tick(n.now)
		n.subscriber.SetPaused(n.now, true)
		n.advance(100 * time.Millisecond)
		queuedBytes := len(n.delivered) * batchBytes

		n.subscriber.SetPaused(n.now, false)
		n.advance(time.Second)
		require.Len(t, n.delivered, batchCount)
		return queuedBytes
	}
	require.Greater(t, measureQueue(1), windowBytes/2)
	require.Less(t, measureQueue(7), 2*backlogWindowBytes)
}

func TestMirrorCatchesUpAtABoundedMultipleOfTheLogsRate(t *testing.T) {
	const batchCount = 20 * int(time.Second/txn.BusyAppendInterval)
	measureFirstSecond := func(batchBytes int) int {
		n := newTestNetwork(t, 7, false)
		for range batchCount {
			n.appendBatch(batchBytes, 0)
		}
		n.advance(time.Second)
		count := len(n.delivered)
		n.advance(20 * time.Second / catchUpSpeedup)
		require.Len(t, n.delivered, batchCount)
		return count
	}
	const expected = catchUpSpeedup * float64(time.Second/txn.BusyAppendInterval)
	require.InEpsilon(t, expected, measureFirstSecond(2<<10), 0.2)
	require.Greater(t, float64(measureFirstSecond(1)), 2*expected, "a log with few records")
}

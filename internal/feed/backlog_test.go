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

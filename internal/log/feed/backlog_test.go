package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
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

func TestMirrorCatchesUpAsFastAsItsRegionAllows(t *testing.T) {
	const batchesPerSecond = int(time.Second / txn.BusyAppendInterval)
	var isBusy bool
	startBacklog := func(batchBytes int, duration time.Duration) *testNetwork {
		n := newTestNetwork(t, 7, false)
		n.subscriber.config.IsBusy = func() bool { return isBusy }
		for range duration / txn.BusyAppendInterval {
			n.appendBatch(batchBytes, 0)
		}
		return n
	}
	measureSpeedup := func(n *testNetwork) float64 {
		count := len(n.delivered)
		n.advance(time.Second)
		return float64(len(n.delivered)-count) / float64(batchesPerSecond)
	}

	n := startBacklog(2<<10, 4*time.Minute)
	require.Less(t, measureSpeedup(n), 2*minCatchUpSpeedup, "the first second")
	n.advance(3 * time.Second)
	require.InEpsilon(t, maxCatchUpSpeedup, measureSpeedup(n), 0.1, "an idle region")
	isBusy = true
	n.advance(1500 * time.Millisecond)
	require.InEpsilon(t, minCatchUpSpeedup, measureSpeedup(n), 0.1, "a busy region")
	isBusy = false
	n.advance(10 * time.Second)
	require.Len(t, n.delivered, len(n.batches))

	isBusy = true
	require.InEpsilon(t, minCatchUpSpeedup, measureSpeedup(startBacklog(catchUpReadBytes, 6*time.Second)), 0.1, "one batch in a message")
	require.Greater(t, measureSpeedup(startBacklog(1, 20*time.Second)), 10.0, "a log with few records")
}

func TestOnlyAMajorityOfLaggingExecutorsSlowsTheMirror(t *testing.T) {
	const batchCount = 2 * 1024
	for _, c := range []struct {
		executorCount, laggingCount int
		expected                    bool
	}{{1, 1, false}, {2, 1, false}, {2, 2, true}, {4, 2, false}, {4, 3, true}} {
		n := newTestNetwork(t, 7, true)
		for range batchCount {
			n.appendBatch(1, 0)
		}
		publisher := n.sources[1].publisher
		for i := range c.executorCount {
			request := Request{IsSliced: true, subscriber: txn.NodeID(i + 1), session: 1, nextSequence: batchCount}
			if i < c.laggingCount {
				request.nextSequence = 1
			}
			publisher.Receive(n.now, request)
		}
		require.Equal(t, c.expected, publisher.HasLaggingMajority(), "%+v", c)
		publisher.Receive(n.now, Request{IsSliced: true, subscriber: 1, session: 2, nextSequence: batchCount})
		require.False(t, publisher.HasLaggingMajority(), "one executor has caught up in %+v", c)
	}
}

// These are a node's slices of a log with 120,000 records a second, in a zone of four loaded nodes.
func TestExecutorCatchesUpWithALogOfLargeBatches(t *testing.T) {
	const batchBytes, oneWayDelayMS, minSpeedup = 60 << 10, 8, 3
	const batchesPerSecond = int(time.Second / txn.BusyAppendInterval)
	n := newTestNetwork(t, 7, true)
	n.delayLine = make([][]message.Message, oneWayDelayMS)
	for range 8 * batchesPerSecond {
		n.appendBatch(batchBytes, 0)
	}
	n.advance(time.Second)
	require.Greater(t, len(n.delivered), minSpeedup*batchesPerSecond)
}

// fastSource is a log that seals a batch in every fastInterval.
type fastSource struct{ *testSource }

const fastInterval = 625 * time.Microsecond

func (fastSource) FindSealTime(sequence uint64) txn.Time {
	return txn.Time(0).Add(time.Duration(sequence) * fastInterval)
}

func TestPaceOfABusyMirrorFollowsTheSealTimes(t *testing.T) {
	const batchesPerSecond = int(time.Second / fastInterval)
	n := newTestNetwork(t, 7, false)
	n.sources[1].publisher.source = fastSource{n.sources[1]}
	n.subscriber.config.IsBusy = func() bool { return true }
	for range 10 * batchesPerSecond {
		n.appendBatch(2<<10, 0)
	}
	n.advance(time.Second)
	require.InEpsilon(t, minCatchUpSpeedup, float64(len(n.delivered))/float64(batchesPerSecond), 0.1)
}

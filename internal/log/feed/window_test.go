package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// The round trip is longer than searchDelay and wholeTimeout.
func TestMirrorOfABusyLogCatchesUpOverASlowLink(t *testing.T) {
	const batchBytes, backlogCount = 300 << 10, 30
	for delay, batchCount := range map[time.Duration]int{240 * time.Millisecond: 300, 400 * time.Millisecond: 800} {
		n := newTestNetwork(t, 7, false)
		n.delayLine = make([][]message.Message, delay/time.Millisecond)
		for i := range batchCount {
			if n.appendBatch(batchBytes, 0); i >= backlogCount {
				n.advance(txn.LoadedAppendInterval)
			}
		}
		require.InDelta(t, batchCount-int(delay/txn.LoadedAppendInterval), len(n.delivered), 2, "a delay of %v", delay)
	}
}

// The new leader answers the subscription 100 ms later than the old source would.
func TestMirrorMovesToTheNewLeaderWithoutAPause(t *testing.T) {
	const delay = 150 * time.Millisecond
	n := newTestNetwork(t, 7, false)
	n.delayLine = make([][]message.Message, delay/time.Millisecond)
	intervalsSinceMove := 0
	for i := range 300 {
		if n.subscriber.source == 5 {
			intervalsSinceMove++
			n.sources[5].isDown = intervalsSinceMove < 25
		}
		n.appendBatch(0, 0)
		if n.advance(txn.LoadedAppendInterval); i < 100 {
			continue
		}
		for _, source := range n.sources {
			source.leader = 5
		}
		require.InDelta(t, len(n.batches)-int(delay/txn.LoadedAppendInterval), len(n.delivered), 1)
	}
	require.EqualValues(t, 5, n.lastSender)
	require.Empty(t, n.sources[1].publisher.subscriptions)
}

// The rates are those of India's log at 40,000, 120,000 and 400,000 transactions a second in six regions.
func TestMirrorKeepsUpWhenItsLinkBecomesSlower(t *testing.T) {
	const initialDelay, interval = 150 * time.Millisecond, txn.LoadedAppendInterval
	for _, addedDelay := range []time.Duration{400 * time.Millisecond, 800 * time.Millisecond} {
		for _, batchBytes := range []int{32 << 10, 96 << 10, 320 << 10} {
			n := newTestNetwork(t, 7, false)
			n.delayLine = make([][]message.Message, initialDelay/time.Millisecond)
			maxLagCount := 0
			for i := range int(9 * time.Second / interval) {
				if i == int(2*time.Second/interval) {
					n.delayLine = append(n.delayLine, make([][]message.Message, addedDelay/time.Millisecond)...)
				}
				n.appendBatch(batchBytes, 0)
				n.advance(interval)
				maxLagCount = max(maxLagCount, len(n.batches)-len(n.delivered))
			}
			require.Less(t, time.Duration(maxLagCount)*interval, initialDelay+addedDelay+250*time.Millisecond, "batches of %d bytes", batchBytes)
		}
	}
}

package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// simulateLink sends for 4 s whenever the window allows. It returns the rate of the last second, and the highest cost in flight.
func simulateLink(roundTrip time.Duration, linkBytesPerSecond int) (bytesPerSecond, maxInFlightCost int) {
	const messageBytes, start = 1 << 20, txn.Time(1e15)
	var w sendWindow
	var acknowledgementTimes []txn.Time
	var linkIdleAt txn.Time
	acknowledgedCount := 0
	for now := start; now < start.Add(4*time.Second); now = now.Add(time.Millisecond) {
		for acknowledgedCount < len(acknowledgementTimes) && acknowledgementTimes[acknowledgedCount] <= now {
			acknowledgedCount++
			if w.acknowledgeMessages(now, uint64(acknowledgedCount+1), true); now >= start.Add(3*time.Second) {
				bytesPerSecond += messageBytes
			}
		}
		for w.measureInFlightCost() < w.computeMirrorLimit() {
			linkIdleAt = max(linkIdleAt, now).Add(messageBytes * time.Second / time.Duration(linkBytesPerSecond))
			acknowledgementTimes = append(acknowledgementTimes, linkIdleAt.Add(roundTrip))
			w.addMessage(now, uint64(len(acknowledgementTimes)), messageBytes)
		}
		maxInFlightCost = max(maxInFlightCost, w.measureInFlightCost())
	}
	return bytesPerSecond, maxInFlightCost
}

func TestMirrorWindowFollowsTheBandwidthDelayProduct(t *testing.T) {
	const roundTrip = 250 * time.Millisecond
	for _, c := range []struct{ linkRate, expectedRate, expectedWindow int }{
		{8 << 20, 8 << 20, windowBytes},
		{80 << 20, 80 << 20, 40 << 20},
		{1000 << 20, 4 * maxWindowBytes, maxWindowBytes},
	} {
		rate, window := simulateLink(roundTrip, c.linkRate)
		require.InEpsilon(t, c.expectedRate, rate, 0.05, "%d bytes a second", c.linkRate)
		require.InEpsilon(t, c.expectedWindow, window, 0.1, "%d bytes a second", c.linkRate)
		require.LessOrEqual(t, window, maxWindowBytes)
	}
}

// Until its window has grown, a mirror receives one burst in each round trip, which is longer than searchDelay and wholeTimeout.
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

package executor

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const fastRoundTrip, slowRoundTrip = 100 * time.Millisecond, 1900 * time.Millisecond

// estimateDelay returns the estimate of region us, which consists of nodes 4 to 6, after each of leaders has led its log in turn.
func estimateDelay(t *testing.T, slowNodes []txn.NodeID, leaders ...txn.NodeID) *delayEstimate {
	const us = txn.Home(1)
	var probed []txn.NodeID
	x, err := New(testStartTime, newTestConfig(func(m message.Message) { probed = append(probed, m.To) }))
	require.NoError(t, err)
	estimate, now := x.delays.getDelay(us), testStartTime
	estimate.addSample(delaySample{arrival: fastRoundTrip / 2, roundTrip: fastRoundTrip})
	// replies is keyed by the time of arrival.
	replies := map[txn.Time][]message.Message{}
	for _, leader := range leaders {
		x.followers.byHome[us][0].leader = leader
		for range 2 * delaySampleCount {
			probed, now = nil, now.Add(clockProbeInterval)
			x.delays.probeClocks(now)
			for _, node := range probed {
				roundTrip := fastRoundTrip
				if slices.Contains(slowNodes, node) {
					roundTrip = slowRoundTrip
				}
				var reply codec.Writer
				reply.PutInt(int64(now))
				reply.PutInt(int64(now.Add(roundTrip / 2)))
				replies[now.Add(roundTrip)] = append(replies[now.Add(roundTrip)], message.Message{From: node, Public: reply})
			}
			for _, reply := range slices.Backward(replies[now.Add(fastRoundTrip)]) {
				require.NoError(t, x.delays.receiveClockReply(now.Add(fastRoundTrip), reply))
			}
		}
	}
	return estimate
}

func TestRoundTripToARegionIgnoresItsSlowLeader(t *testing.T) {
	for expected, slowNodes := range map[time.Duration][]txn.NodeID{fastRoundTrip: {4}, slowRoundTrip: {4, 5, 6}} {
		estimate := estimateDelay(t, slowNodes, 4)
		require.Equal(t, expected, estimate.roundTrip)
		require.Equal(t, slowRoundTrip/2, estimate.arrival, "a position must allow for the way to the leader")
	}
}

func TestArrivalIgnoresASlowNodeThatHasHandedOver(t *testing.T) {
	for _, successor := range []txn.NodeID{5, 6} {
		require.Equal(t, fastRoundTrip/2, estimateDelay(t, []txn.NodeID{4}, 4, successor).arrival, "successor %d", successor)
	}
}

func TestArrivalInHomeWorldAllowsForItsLeadersClock(t *testing.T) {
	const us, homeLeader, worldLeader = txn.Home(1), txn.NodeID(4), txn.NodeID(5)
	clockOffsets := map[txn.NodeID]time.Duration{worldLeader: 20 * time.Millisecond}
	var probed []txn.NodeID
	x, err := New(testStartTime, newTestConfig(func(m message.Message) { probed = append(probed, m.To) }))
	require.NoError(t, err)
	world, now := x.config.Topology.GetWorld(), testStartTime
	x.followers.byHome[us][0].leader = homeLeader
	for _, leader := range []txn.NodeID{worldLeader, homeLeader} {
		x.followers.byHome[world][0].leader = leader
		for range delaySampleCount {
			probed, now = nil, now.Add(clockProbeInterval)
			x.delays.probeClocks(now)
			for _, node := range probed {
				var reply codec.Writer
				reply.PutInt(int64(now))
				reply.PutInt(int64(now.Add(fastRoundTrip/2 + clockOffsets[node])))
				require.NoError(t, x.delays.receiveClockReply(now.Add(fastRoundTrip), message.Message{From: node, Public: reply}))
			}
		}
		require.Equal(t, fastRoundTrip/2+clockOffsets[leader], x.delays.summarizeDelay(world).arrival, "leader %d", leader)
	}
}

// The upper quartile alone makes 15% of these records late.
func TestArrivalAllowsForJitter(t *testing.T) {
	const meanJitter, recordCount = 10 * time.Millisecond, 10_000
	random, lateCount := rand.New(rand.NewPCG(1, 0)), 0
	drawDelay := func() time.Duration { return fastRoundTrip/2 + time.Duration(random.ExpFloat64()*float64(meanJitter)) }
	var estimate delayEstimate
	for range recordCount {
		arrival := drawDelay()
		estimate.addSample(delaySample{arrival: arrival, roundTrip: arrival + drawDelay()})
		if drawDelay() > estimate.arrival+positionMargin {
			lateCount++
		}
	}
	require.Less(t, lateCount, recordCount*8/100)
}

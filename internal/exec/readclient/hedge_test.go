package readclient

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/cadence"
	"github.com/domicile-db/domicile/internal/base/latency"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// The client of a testRegion is node 1. The replicas of testOwner are nodes 4 and 6.
const testOwner txn.NodeID = 2

// testRegion answers the reads of a client after getLatency, in steps of one millisecond.
type testRegion struct {
	*Client
	time       txn.Time
	getLatency func(node txn.NodeID) time.Duration
	// statuses holds the answers other than shard.ReadServed.
	statuses map[txn.NodeID]shard.ReadStatus
	replies  map[txn.Time][]func()
	sent     []message.Message
}

func newTestRegion(getLatency func(node txn.NodeID) time.Duration) *testRegion {
	r := &testRegion{time: 1e9, getLatency: getLatency, replies: map[txn.Time][]func(){}}
	r.Client = New(1, placement.NewUniformTopology([]string{"eu", "us"}, 1, 2), r.scheduleReplies, rand.New(rand.NewPCG(1, 2)))
	return r
}

func (r *testRegion) scheduleReplies(m message.Message) {
	r.sent = append(r.sent, m)
	status, isListed := r.statuses[m.To]
	if !isListed {
		status = shard.ReadServed
	}
	arrival := r.time.Add(r.getLatency(m.To))
	for id, read := range r.reads {
		if &read.batch.public[0] == &m.Public[0] {
			r.replies[arrival] = append(r.replies[arrival], func() { r.completeReadLocked(id, m.To, shard.ReadResult{Status: status}) })
		}
	}
}

// runReads reads from testOwner every interval for duration, and returns the sorted latencies.
func (r *testRegion) runReads(t *testing.T, interval, duration time.Duration) (latencies []time.Duration) {
	request := shard.ReadRequest{Span: txn.Span{Start: txn.NewKey(0, 1)}, Position: txn.Position{Time: 7}, Barrier: txn.Seal{Time: 9}, WithPersonal: true}
	for elapsed, startedCount := time.Duration(0), 0; elapsed < duration || len(latencies) < startedCount; elapsed += time.Millisecond {
		r.time = r.time.Add(time.Millisecond)
		r.mutex.Lock()
		r.now = r.time
		for _, reply := range r.replies[r.time] {
			reply()
		}
		r.checkDeadlinesLocked(r.time)
		if r.unlockAndSend(); r.time.Sub(0)%TickInterval == 0 {
			r.Tick(r.time)
		}
		if startedAt := r.time; elapsed < duration && elapsed%interval == 0 {
			startedCount++
			r.QueueRead(r.time, testOwner, &request, func(result shard.ReadResult) {
				require.Equal(t, shard.ReadServed, result.Status)
				latencies = append(latencies, r.time.Sub(startedAt))
			})
			r.Flush()
		}
		require.LessOrEqual(t, len(latencies), startedCount)
	}
	slices.Sort(latencies)
	return latencies
}

func getHealthyLatency(txn.NodeID) time.Duration { return time.Millisecond }

// delayOwner delays one in period of the messages to testOwner, by too little to make it an outlier.
func (r *testRegion) delayOwner(period int) {
	count := 0
	r.getLatency = func(node txn.NodeID) time.Duration {
		if node == testOwner {
			if count++; count%period == 0 {
				return 9 * time.Millisecond
			}
		}
		return time.Millisecond
	}
}

func TestEquallyFastReplicasGetNoHedgeAndHaveNoOutlier(t *testing.T) {
	r := newTestRegion(getHealthyLatency)
	r.runReads(t, time.Millisecond, time.Second)
	require.Len(t, r.sent, 1000)

	r.getLatency = func(txn.NodeID) time.Duration { return 100 * time.Millisecond }
	r.runReads(t, time.Millisecond, time.Second)
	hedgeCount := r.GetHedgeCount()
	r.runReads(t, time.Millisecond, time.Second)
	require.Equal(t, hedgeCount, r.GetHedgeCount())
	require.Empty(t, r.ListOutliers())
}

func TestProbesOfEquallyBusyReplicasBackOff(t *testing.T) {
	const duration = 10 * time.Second
	r := newTestRegion(func(txn.NodeID) time.Duration { return 30 * time.Millisecond })
	r.runReads(t, time.Millisecond, time.Second)
	initialCount := r.GetProbeCount()
	r.runReads(t, time.Millisecond, duration)
	require.InDelta(t, int(placement.ZonesPerRegion*duration/(probeInterval<<maxBackoffExponent)), r.GetProbeCount()-initialCount, placement.ZonesPerRegion)
}

func TestHedgeRepeatsTheRequestInTheRegionUnlessOverloaded(t *testing.T) {
	r := newTestRegion(nil)
	r.delayOwner(100)
	require.Equal(t, minHedgeDelay+time.Millisecond, slices.Max(r.runReads(t, TickInterval, 10*time.Second)))
	require.EqualValues(t, 10, r.GetHedgeCount())
	for i, m := range r.sent {
		if m.To != testOwner {
			require.Contains(t, r.topology.ListBucketReplicas(testOwner), m.To)
			require.Equal(t, r.sent[i-1].Public, m.Public)
		}
	}
	r.SetOverloaded(true)
	r.runReads(t, TickInterval, 10*time.Second)
	require.EqualValues(t, 10, r.GetHedgeCount())
}

func TestHedgesStayWithinTheirBudget(t *testing.T) {
	r := newTestRegion(nil)
	r.delayOwner(25)
	readCount := len(r.runReads(t, TickInterval, time.Minute))
	require.InDelta(t, readCount/batchesPerHedge, r.GetHedgeCount(), 1)
}

func TestErrorOfAHedgeDoesNotEndItsRead(t *testing.T) {
	for _, status := range []shard.ReadStatus{shard.ReadFailed, shard.ReadTooOld} {
		r := newTestRegion(nil)
		r.delayOwner(100)
		r.statuses = map[txn.NodeID]shard.ReadStatus{4: status, 6: status}
		r.runReads(t, TickInterval, 2*time.Second)
		require.Positive(t, r.GetHedgeCount())
	}
}

func TestThrottledOwnerIsAvoidedUntilItRecovers(t *testing.T) {
	r := newTestRegion(nil)
	r.getLatency = func(node txn.NodeID) time.Duration {
		if node == testOwner {
			return max(80*time.Millisecond-r.time.Sub(0)%(100*time.Millisecond), time.Millisecond)
		}
		return map[txn.NodeID]time.Duration{4: 2 * time.Millisecond, 6: time.Millisecond}[node]
	}
	require.Less(t, slices.Max(r.runReads(t, time.Millisecond, time.Second)), 30*time.Millisecond)
	require.Equal(t, time.Millisecond, slices.Max(r.runReads(t, time.Millisecond, 2*maxSlowDuration)), "expected the faster replica")
	require.Equal(t, []txn.NodeID{testOwner}, r.ListOutliers())

	r.getLatency = getHealthyLatency
	r.runReads(t, TickInterval, maxSlowDuration+time.Second)
	r.sent = nil
	r.runReads(t, TickInterval, time.Second)
	require.False(t, slices.ContainsFunc(r.sent, func(m message.Message) bool { return m.To != testOwner }))
}

func TestRoundsBypassASlowDelegate(t *testing.T) {
	var kinds []message.Kind
	client := New(1, placement.NewUniformTopology([]string{"eu"}, 1, maxGroupSize), func(m message.Message) { kinds = append(kinds, m.Kind) }, rand.New(rand.NewPCG(1, 2)))
	now := txn.Time(1e9)
	client.RequestIndex(now, txn.NewHomeSet(0), func(ReadIndex) {})
	for range 3 {
		require.NotContains(t, kinds, message.ReadIndexRequest)
		now = now.Add(TickInterval)
		client.Tick(now)
		for id, read := range client.reads {
			if read.node != client.delegation.node {
				client.completeReadLocked(id, read.node, shard.ReadResult{Status: shard.ReadServed})
			}
		}
	}
	require.Contains(t, kinds, message.ReadIndexRequest)
}

func TestOverloadOfAllReplicasDivertsFewReadsAndHidesNoLaterFailure(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	r := newTestRegion(func(txn.NodeID) time.Duration { return time.Duration(2+random.ExpFloat64()*30) * time.Millisecond })
	r.runReads(t, time.Millisecond, time.Second)
	divertedCount, hedgeCount := 0, r.GetHedgeCount()
	const sampleCount = 100
	for range sampleCount {
		r.runReads(t, 2*time.Millisecond, 200*time.Millisecond)
		divertedCount += len(r.ListOutliers())
	}
	require.LessOrEqual(t, divertedCount, sampleCount/10)
	require.Less(t, r.GetHedgeCount()-hedgeCount, r.GetSentBatchCount()/100)

	r.getLatency = getHealthyLatency
	r.runReads(t, time.Millisecond, 2*time.Second)
	r.getLatency = func(node txn.NodeID) time.Duration {
		return map[bool]time.Duration{true: time.Hour, false: time.Millisecond}[node == testOwner]
	}
	require.Less(t, slices.Max(r.runReads(t, time.Millisecond, time.Second)), 30*time.Millisecond)
}

func TestRoundsAskTwoFollowersOnlyWhileTheLeaderIsSilent(t *testing.T) {
	const leader = 3
	for _, test := range []struct {
		outlier  txn.NodeID
		silence  time.Duration
		expected []txn.NodeID
	}{{leader, new(cadence.Controller).GetIntervals().IndexRound, []txn.NodeID{1, leader}}, {1, new(cadence.Controller).GetIntervals().IndexRound, []txn.NodeID{leader, 5}}, {leader, latency.OutlierMargin, []txn.NodeID{1, leader, 5}}} {
		r := newTestRegion(getHealthyLatency)
		r.rounds[ownHomeRounds].streams[0].selectPartner(0, 0, leader)
		r.peers[leader].set.outlier = r.peers[test.outlier]
		r.RequestIndex(r.time, txn.NewHomeSet(0), func(ReadIndex) {})
		r.sent = nil
		r.RequestIndex(r.time.Add(test.silence), txn.NewHomeSet(0), func(ReadIndex) {})
		var asked []txn.NodeID
		for _, m := range r.sent {
			asked = append(asked, m.To)
		}
		require.Equal(t, test.expected, asked)
	}
}

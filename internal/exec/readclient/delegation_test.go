package readclient

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestDelegatesAskTheLogsAndHaveBoundedGroups(t *testing.T) {
	for nodeCount := 1; nodeCount <= 60; nodeCount++ {
		topology, memberCounts := placement.NewUniformTopology([]string{"eu"}, 1, nodeCount), map[txn.NodeID]int{}
		zone := topology.ListZoneNodes(0, 1)
		for _, node := range zone {
			if delegate := selectDelegate(topology, node); delegate != 0 {
				memberCounts[delegate]++
				require.Contains(t, zone, delegate)
				require.Zero(t, selectDelegate(topology, delegate))
				require.Less(t, memberCounts[delegate], maxGroupSize)
			}
		}
		require.Equal(t, nodeCount > maxDirectNodeCount, len(memberCounts) > 0)
	}
}

// runDelegatedReads lets the 8 gateways of a zone request indexes, with replicas that answer with the time
// of the request's arrival. It returns the number of requests that reached a replica.
func runDelegatedReads(t *testing.T, isDelegateDown bool) (replicaRequestCount int) {
	const nodeCount, stepCount, microsecondsPerStep, maxDelayStepCount = 8, 40_000, 20, 25
	topology, random := placement.NewUniformTopology([]string{"eu", "us"}, 1, nodeCount), rand.New(rand.NewPCG(1, 2))
	step, arrivals := 1, map[int][]message.Message{}
	send := func(m message.Message) {
		arrival := step + 1 + random.IntN(maxDelayStepCount)
		arrivals[arrival] = append(arrivals[arrival], m)
	}
	clients := map[txn.NodeID]*Client{}
	for _, node := range topology.ListZoneNodes(0, 0) {
		clients[node] = New(node, topology, func(m message.Message) { m.From = node; send(m) }, random)
	}
	pendingCount := 0
	for ; step < stepCount || pendingCount > 0; step++ {
		require.Less(t, step, 2*stepCount, "%d requests have no answer", pendingCount)
		now := txn.Time(step * microsecondsPerStep)
		for node := txn.NodeID(1); node <= nodeCount && step%500 == 0; node++ {
			clients[node].Tick(now)
		}
		if home := txn.Home(random.IntN(20) / 19); step < stepCount && step%4 == 0 {
			pendingCount++
			clients[txn.NodeID(1+random.IntN(nodeCount-1))].RequestIndex(now, txn.NewHomeSet(0, home), func(index ReadIndex) {
				pendingCount--
				require.NotNil(t, index)
				require.GreaterOrEqual(t, index[home].Time, now)
			})
		}
		for _, m := range arrivals[step] {
			switch {
			case m.Kind == message.ReadIndexRequest:
				replicaRequestCount++
				reply := answerRequest(topology, m, txn.Seal{Time: now})
				reply.To = m.From
				send(reply)
			case m.Kind == message.ReadRequest:
				require.True(t, isDelegateDown, "a healthy zone was probed")
			case !isDelegateDown || m.To != nodeCount:
				require.NoError(t, clients[m.To].Step(now, m))
			}
		}
	}
	return replicaRequestCount
}

func TestDelegatedIndexIsFreshAndSurvivesItsDelegate(t *testing.T) {
	require.Less(t, 2*runDelegatedReads(t, false), runDelegatedReads(t, true))
}

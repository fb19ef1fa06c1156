package readclient

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func TestQueuedReadsShareAMessageAndFailOverTogether(t *testing.T) {
	const readCount = 10
	topology := placement.NewUniformTopology([]string{"eu"}, 1, 3)
	owners := topology.ListZoneNodes(0, 0)[1:]
	var destinations []txn.NodeID
	client := New(1, topology, func(m message.Message) { destinations = append(destinations, m.To) }, rand.New(rand.NewPCG(1, 2)))
	request, failedCount := shard.ReadRequest{Span: txn.Span{Start: txn.NewKey(0, 1)}}, 0
	countFailure := func(result shard.ReadResult) {
		require.Equal(t, shard.ReadFailed, result.Status)
		failedCount++
	}
	for i := range readCount {
		require.Equal(t, i == 0, client.QueueRead(1, owners[i%2], &request, countFailure))
	}
	require.Empty(t, destinations)
	client.Flush()
	require.Equal(t, owners, destinations)

	now := txn.Time(1).Add(readTimeout)
	client.Tick(now)
	require.Equal(t, readCount, failedCount)
	require.True(t, client.QueueRead(now, owners[0], &request, countFailure))
	client.Flush()
	require.Equal(t, topology.ListBucketReplicas(owners[0])[:1], destinations[len(owners):])
}

func TestEarlyStatementsShareTheWritesOfTheirRound(t *testing.T) {
	topology := placement.NewUniformTopology([]string{"eu"}, 1, 3)
	var queued []message.Message
	var flushes [][]message.Message
	client := New(3, topology, func(m message.Message) { queued = append(queued, m) }, rand.New(rand.NewPCG(1, 2)))
	client.FlushMessages = func() { flushes, queued = append(flushes, queued), nil }
	queueStatement := func(owner txn.NodeID, isEarly bool) {
		require.True(t, client.QueueStatement(1, owner, &StatementRequest{Snapshot: Snapshot{IsLowerBound: isEarly}}, func(StatementResult) {}))
		client.RequestIndex(1, txn.NewHomeSet(0), func(ReadIndex) {})
		client.Flush()
	}
	listDestinations := func() (destinations [][]txn.NodeID) {
		for i, messages := range flushes {
			destinations = append(destinations, nil)
			for _, m := range messages {
				destinations[i] = append(destinations[i], m.To)
			}
		}
		return destinations
	}

	// Nodes 1 and 4 hold the log. The later early statements wait for the second round, and the other one does not.
	for range 3 {
		queueStatement(1, true)
	}
	queueStatement(2, false)
	require.Equal(t, [][]txn.NodeID{{4}, {1, 1}, {2}}, listDestinations())

	requests := []message.Message{flushes[0][0], flushes[1][0]}
	flushes = nil
	for _, request := range requests {
		require.NoError(t, client.Step(1, answerRequest(topology, request, txn.Seal{})))
	}
	require.Equal(t, [][]txn.NodeID{{1, 4, 1}}, listDestinations())
}

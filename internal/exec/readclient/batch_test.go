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

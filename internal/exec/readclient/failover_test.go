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

func TestLaggingOwnerIsAvoidedUntilItServesAProbe(t *testing.T) {
	const owner = txn.NodeID(2)
	topology := placement.NewUniformTopology([]string{"eu"}, 1, 2)
	client := New(1, topology, func(message.Message) {}, rand.New(rand.NewPCG(1, 2)))
	client.ReportLag(owner, &shard.ReadRequest{Span: txn.Span{Start: txn.NewKey(0, 1)}, Barrier: txn.Seal{Time: 5}})
	now := txn.Time(1)
	answerProbe := func(status shard.ReadStatus) {
		now = now.Add(probeInterval)
		client.Tick(now)
		client.completeReadLocked(client.lastReadID, owner, shard.ReadResult{Status: status})
	}
	answerProbe(shard.ReadBehind)
	require.Equal(t, topology.ListBucketReplicas(owner)[0], client.selectReplicaLocked(owner))
	answerProbe(shard.ReadServed)
	require.Equal(t, owner, client.selectReplicaLocked(owner))
}

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
)

func TestWriteReadsItsRowsInOneRequestWhileItsEraIsConfirmed(t *testing.T) {
	s, err := newSimulation(Options{Seed: 1, RegionCount: 1, NodesPerZone: 2, PartitionCount: 1, HasDefaultLimits: true})
	require.NoError(t, err)
	defer s.stopSessions()
	r, client := &ledgerRun{simulation: s, t: t}, s.nodes[1]
	s.network.heal()
	s.startAllNodes()
	r.runUntil(r.isRecovered)
	r.executeRequest(0, sqlRequest{calls: r.buildCalls(schema), createsSchema: true})
	r.awaitExecution()
	r.executeRequest(0, sqlRequest{calls: r.buildCalls("INSERT INTO accounts SELECT 100, NULL, 'eu', id FROM generate_series(0, 19) id")})
	r.awaitExecution()
	var remoteIDs []int64
	for id := range int64(20) {
		if s.topology.GetBucketOwner(client.id, txn.NewKey(0, accounts).AppendInt(id).GetBucket()) != client.id {
			remoteIDs = append(remoteIDs, id)
		}
	}

	sentCounts, dropsReadIndexes := map[message.Kind]int{}, true
	s.network.blocksLoopback = true
	s.network.isBlocked = func(m message.Message) bool {
		if m.From == client.id {
			sentCounts[m.Kind]++
		}
		return dropsReadIndexes && m.Kind == message.ReadIndexReply
	}
	calls := r.buildCalls("SELECT transfer('eu', $1, 'eu', $2, 5)", remoteIDs[0], remoteIDs[1])
	transfer := &sqlTransaction{sqlRequest: sqlRequest{calls: calls, mode: gateway.ReadFresh, timeout: statementTimeout}}
	client.startSQLTransaction(transfer)
	s.runFor(50 * time.Millisecond)
	require.Equal(t, 1, sentCounts[message.ReadRequest], "the dry run does not wait for the read index")
	require.Zero(t, sentCounts[message.Submit], "the submission waits for the read index")

	dropsReadIndexes = false
	r.runUntil(func() bool { return transfer.isFinished })
	require.NoError(t, transfer.err)
	require.Equal(t, 1, sentCounts[message.ReadRequest])
	require.Equal(t, 1, sentCounts[message.Submit])
}

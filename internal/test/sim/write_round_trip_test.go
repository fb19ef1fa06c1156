package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
)

// startShardedRegion returns a healthy region with 20 accounts, and a node that runs no replica of its home's log.
func startShardedRegion(t *testing.T) (*ledgerRun, *node) {
	s, err := newSimulation(Options{Seed: 1, RegionCount: 1, NodesPerZone: 2, PartitionCount: 1, HasDefaultLimits: true})
	require.NoError(t, err)
	t.Cleanup(s.stopSessions)
	r := &ledgerRun{simulation: s, t: t}
	s.network.heal()
	s.startAllNodes()
	r.runUntil(r.isRecovered)
	r.executeRequest(0, sqlRequest{calls: r.buildCalls(schema), createsSchema: true})
	r.awaitExecution()
	r.executeRequest(0, sqlRequest{calls: r.buildCalls("INSERT INTO accounts SELECT 100, NULL, 'eu', id FROM generate_series(0, 19) id")})
	r.awaitExecution()
	return r, s.nodes[1]
}

// listRemoteAccounts returns the IDs of the accounts of startShardedRegion that client does not store.
func (r *ledgerRun) listRemoteAccounts(client *node) (ids []int64) {
	for id := range int64(20) {
		if client.executor.GetBucketMaps().GetZoneMap(client.id, 0).GetOwner(txn.NewKey(0, accounts).AppendInt(id).GetBucket()) != client.id {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestWriteReadsItsRowsInOneRequestWhileItsEraIsConfirmed(t *testing.T) {
	s, client := startShardedRegion(t)
	remoteIDs := s.listRemoteAccounts(client)

	sentCounts, dropsReadIndexes := map[message.Kind]int{}, true
	var readZones []int
	// The overdue read index causes probes, which are read requests too.
	earlierProbeCount := client.reads.GetProbeCount()
	countRowRequests := func() int {
		return sentCounts[message.ReadRequest] - int(client.reads.GetProbeCount()-earlierProbeCount)
	}
	s.network.blocksLoopback = true
	s.network.isBlocked = func(m message.Message) bool {
		if m.From == client.id {
			if sentCounts[m.Kind]++; m.Kind == message.ReadRequest {
				readZones = append(readZones, s.topology.GetLocation(m.To).Zone)
			}
		}
		return dropsReadIndexes && m.Kind == message.ReadIndexReply
	}
	calls := s.buildCalls("SELECT transfer('eu', $1, 'eu', $2, 5)", remoteIDs[0], remoteIDs[1])
	transfer := &sqlTransaction{sqlRequest: sqlRequest{calls: calls, mode: gateway.ReadFresh, timeout: statementTimeout}}
	client.startSQLTransaction(transfer)
	s.runFor(50 * time.Millisecond)
	require.Equal(t, 2, countRowRequests(), "neither the dry run nor the confirmation of its rows waits for the read index")
	ownZone := s.topology.GetLocation(client.id).Zone
	require.Equal(t, ownZone, readZones[0])
	require.NotEqual(t, ownZone, readZones[1])
	require.Zero(t, sentCounts[message.Submit], "the submission waits for the read index")

	dropsReadIndexes = false
	s.runUntil(func() bool { return transfer.isFinished })
	require.NoError(t, transfer.err)
	require.Equal(t, 2, countRowRequests())
	require.Equal(t, 1, sentCounts[message.Submit])
}

func TestWriteOfALaggingGatewayIsNotSubmittedInItsProvisionalEra(t *testing.T) {
	s, client := startShardedRegion(t)
	submissionCount, isLagging := 0, true
	s.network.blocksLoopback = true
	s.network.isBlocked = func(m message.Message) bool {
		if m.From == client.id && m.Kind == message.Submit {
			submissionCount++
		}
		return isLagging && m.To == client.id && m.Kind == message.SliceBatches
	}
	s.executeRequest(0, sqlRequest{calls: s.buildCalls("CREATE OR REPLACE FUNCTION get_fee() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN 2; END $$")})
	transfer := &sqlTransaction{sqlRequest: sqlRequest{calls: s.buildCalls("SELECT transfer('eu', 1, 'eu', 2, 5)"), mode: gateway.ReadFresh, timeout: statementTimeout}}
	client.startSQLTransaction(transfer)
	s.runFor(50 * time.Millisecond)
	require.Zero(t, submissionCount)

	isLagging = false
	s.runUntil(func() bool { return transfer.isFinished })
	require.NoError(t, transfer.err)
	require.Equal(t, "7", transfer.responses[0].fields[1])
	require.Equal(t, 1, submissionCount)
}

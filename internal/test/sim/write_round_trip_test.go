package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
)

// startHealthyRegion returns a region without tables.
func startHealthyRegion(t testing.TB, options Options) *ledgerRun {
	options.Seed, options.RegionCount, options.PartitionCount, options.HasDefaultLimits = 1, 1, 1, true
	s, err := newSimulation(options)
	require.NoError(t, err)
	t.Cleanup(s.stopSessions)
	r := &ledgerRun{simulation: s, t: t}
	s.network.heal()
	s.startAllNodes()
	r.runUntil(r.isRecovered)
	return r
}

// startShardedRegion returns a healthy region with 20 accounts, and a node that runs no replica of its home's log.
func startShardedRegion(t *testing.T) (*ledgerRun, *node) {
	return startRegionWithAccounts(t, Options{NodesPerZone: 2})
}

func startRegionWithAccounts(t *testing.T, options Options) (*ledgerRun, *node) {
	r := startHealthyRegion(t, options)
	r.executeRequest(0, sqlRequest{calls: r.buildCalls(schema), createsSchema: true})
	r.awaitExecution()
	r.executeRequest(0, sqlRequest{calls: r.buildCalls("INSERT INTO accounts SELECT 100, NULL, 'eu', id FROM generate_series(0, 19) id")})
	r.awaitExecution()
	return r, r.nodes[1]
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

// startTransfer calls the routine transfer at client.
func (r *ledgerRun) startTransfer(client *node, sourceID, targetID int64) *sqlTransaction {
	calls := r.buildCalls("SELECT transfer('eu', $1, 'eu', $2, 5)", sourceID, targetID)
	transfer := &sqlTransaction{sqlRequest: sqlRequest{calls: calls, mode: gateway.ReadFresh, timeout: statementTimeout}}
	client.startSQLTransaction(transfer)
	return transfer
}

func TestLocalWriteSendsOneRowRequestAndItsRecord(t *testing.T) {
	s, client := startShardedRegion(t)
	remoteIDs, sentCounts := s.listRemoteAccounts(client), map[message.Kind]int{}
	s.network.blocksLoopback = true
	s.network.isBlocked = func(m message.Message) bool {
		if m.From == client.id {
			sentCounts[m.Kind]++
		}
		return m.Kind == message.ReadIndexReply
	}
	transfer := s.startTransfer(client, remoteIDs[0], remoteIDs[1])
	s.runUntil(func() bool { return transfer.isFinished })
	require.NoError(t, transfer.err)
	require.Zero(t, sentCounts[message.ReadIndexRequest])
	require.Equal(t, 1, sentCounts[message.ReadRequest])
	require.Equal(t, 1, sentCounts[message.UnconfirmedSubmit])
}

func TestLeaderDropsTheRecordOfAGatewayWithAnOutdatedSchema(t *testing.T) {
	for _, expectedKind := range []message.Kind{message.UnconfirmedSubmit, message.ProvisionalSubmit} {
		s, client := startShardedRegion(t)
		var outdatedHeader []byte
		var transfer *sqlTransaction
		remoteIDs, isLagging, hasLoggedOutdatedRecord := s.listRemoteAccounts(client), true, false
		s.network.blocksLoopback = true
		s.network.isBlocked = func(m message.Message) bool {
			if m.Kind == expectedKind && m.From == client.id && outdatedHeader == nil {
				const idBytes = 10
				outdatedHeader = transfer.records[0].Encode()[:idBytes]
				require.True(t, bytes.Contains(m.Public, outdatedHeader))
			} else if m.Kind == message.Raft && outdatedHeader != nil {
				hasLoggedOutdatedRecord = hasLoggedOutdatedRecord || bytes.Contains(m.Public, outdatedHeader)
			}
			return isLagging && m.To == client.id && m.Kind == message.SliceBatches
		}
		s.executeRequest(0, sqlRequest{calls: s.buildCalls("CREATE OR REPLACE FUNCTION get_fee() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN 2; END $$")})
		if expectedKind == message.ProvisionalSubmit {
			// A record that has read a row of a later era has no write set, and so passes no gate.
			s.executeRequest(0, sqlRequest{calls: s.buildCalls("UPDATE accounts SET balance = 50 WHERE home = 'eu' AND id = $1", remoteIDs[0]), createsSchema: true})
		}
		transfer = s.startTransfer(client, remoteIDs[0], remoteIDs[1])
		s.runFor(50 * time.Millisecond)
		require.NotNil(t, outdatedHeader, expectedKind)

		isLagging = false
		s.runFor(time.Second)
		require.False(t, hasLoggedOutdatedRecord, expectedKind)
		require.True(t, transfer.isFinished, "the gateway must retry before the record expires")
		require.NoError(t, transfer.err)
		require.Equal(t, "7", transfer.responses[0].fields[1])
	}
}

func TestWriteSetOfALaggingGatewayIsLoggedUnlessARowIsOfALaterEra(t *testing.T) {
	for _, isRowOfLaterEra := range []bool{false, true} {
		s, client := startShardedRegion(t)
		for _, text := range []string{"CREATE TABLE global.notes (id bigint PRIMARY KEY, amount bigint)", "INSERT INTO global.notes VALUES (1, 0)"} {
			s.executeRequest(0, sqlRequest{calls: s.buildCalls(text), createsSchema: true})
			s.awaitExecution()
		}
		remoteIDs, isLagging := s.listRemoteAccounts(client), true
		s.network.blocksLoopback = true
		s.network.isBlocked = func(m message.Message) bool { return isLagging && m.To == client.id && m.Kind == message.SliceBatches }
		s.executeRequest(0, sqlRequest{calls: s.buildCalls("UPDATE global.notes SET amount = 1"), createsSchema: true})
		if isRowOfLaterEra {
			s.executeRequest(0, sqlRequest{calls: s.buildCalls("UPDATE accounts SET balance = 50 WHERE home = 'eu' AND id = $1", remoteIDs[0]), createsSchema: true})
		}
		s.runFor(20 * time.Millisecond)
		transfer := s.startTransfer(client, remoteIDs[0], remoteIDs[1])
		s.runFor(20 * time.Millisecond)
		isLagging = false
		s.runUntil(func() bool { return transfer.isFinished })
		require.NoError(t, transfer.err)
		require.Equal(t, !isRowOfLaterEra, client.host.gateway.CommitCounts.Resolved.Load() == 1)
		for _, n := range s.nodes {
			require.Zero(t, n.host.gateway.Reads.GetMismatchCount())
		}
	}
}

// The active cluster version is that of the process, so this test is not parallel.
func TestLaggingGatewayAwaitsItsReadIndexAtClusterVersion5(t *testing.T) {
	t.Cleanup(clusterversion.OverrideActive(5))
	s, client := startShardedRegion(t)
	var submittedKinds []message.Kind
	isLagging := true
	s.network.blocksLoopback = true
	s.network.isBlocked = func(m message.Message) bool {
		if m.From == client.id && (m.Kind.IsSubmit() || m.Kind == message.UnconfirmedSubmit) {
			submittedKinds = append(submittedKinds, m.Kind)
		}
		return isLagging && m.To == client.id && m.Kind == message.SliceBatches
	}
	s.executeRequest(0, sqlRequest{calls: s.buildCalls("CREATE OR REPLACE FUNCTION get_fee() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN 2; END $$")})
	transfer := s.startTransfer(client, 1, 2)
	s.runFor(50 * time.Millisecond)
	require.Empty(t, submittedKinds)

	isLagging = false
	s.runUntil(func() bool { return transfer.isFinished })
	require.NoError(t, transfer.err)
	require.Equal(t, "7", transfer.responses[0].fields[1])
	require.Equal(t, []message.Kind{message.Submit}, submittedKinds)
}

func TestPreparedPipelineNeedsNoReadIndex(t *testing.T) {
	s, client := startShardedRegion(t)
	requestCount := 0
	s.network.blocksLoopback = true
	s.network.isBlocked = func(m message.Message) bool {
		if m.From == client.id && m.Kind == message.ReadIndexRequest {
			requestCount++
		}
		return false
	}
	countIndexRequests := func(text string) int {
		for range 2 { // the first run prepares the statements
			requestCount = 0
			write := &sqlTransaction{sqlRequest: sqlRequest{calls: s.buildCalls(text), mode: gateway.ReadFresh, timeout: statementTimeout}}
			client.startSQLTransaction(write)
			s.runUntil(func() bool { return write.isFinished })
			require.NoError(t, write.err)
		}
		return requestCount
	}
	const update = "UPDATE accounts SET balance = 7 WHERE home = 'eu' AND id = 1"
	require.Zero(t, countIndexRequests("SELECT balance FROM accounts WHERE home = 'eu' AND id = 2;"+update))
	require.Positive(t, countIndexRequests("SELECT pg_sleep(0);"+update))
}

func TestBusyGatewayUsesTheGateOfAnotherNodeWhileThatAnswers(t *testing.T) {
	s, client := startRegionWithAccounts(t, Options{NodesPerZone: 3, RelayRate: 1, HasUniformDelays: true})
	var gateNode, silentNode txn.NodeID
	s.network.isBlocked = func(m message.Message) bool {
		if m.Kind == message.UnconfirmedSubmit && m.From == client.id {
			gateNode = m.To
		}
		return m.To == silentNode || m.From == silentNode
	}
	runTransfers := func() (maxLatency time.Duration) {
		for id := range int64(10) {
			transfer := s.startTransfer(client, id, id+10)
			s.runUntil(func() bool { return transfer.isFinished })
			require.NoError(t, transfer.err)
			maxLatency = max(maxLatency, transfer.finishedAt.Sub(transfer.startedAt))
			s.runFor(20 * time.Millisecond)
		}
		return maxLatency
	}
	runTransfers()
	leader, _ := client.host.gateway.Executor.GetHomeLeader()
	require.NotEqual(t, leader, gateNode)
	require.EqualValues(t, 10, client.host.gateway.CommitCounts.Resolved.Load())

	silentNode = gateNode
	require.Less(t, runTransfers(), 200*time.Millisecond, "no write waits for the periodic resend")
	require.NotContains(t, []txn.NodeID{leader, silentNode}, gateNode)
	require.EqualValues(t, 20, client.host.gateway.CommitCounts.Resolved.Load())
}

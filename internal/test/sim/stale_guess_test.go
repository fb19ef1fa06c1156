package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
)

// requireCommit runs the simulation until the statement text has committed through n.
func requireCommit(t *testing.T, n *node, text string, arguments ...any) *sqlTransaction {
	t.Helper()
	s := n.simulation
	transaction := &sqlTransaction{sqlRequest: sqlRequest{calls: s.buildCalls(text, arguments...), mode: gateway.ReadStale, timeout: statementTimeout}}
	n.startSQLTransaction(transaction)
	require.NotNil(t, transaction.node)
	for deadline := s.now.Add(2 * statementTimeout); !transaction.isFinished; {
		s.runFor(10 * time.Millisecond)
		require.NoError(t, s.failure)
		require.Less(t, s.now, deadline)
	}
	require.NoError(t, transaction.err, "after %d attempts", len(transaction.records))
	return transaction
}

// In mode stale, each transaction gets a new session, whose token the stalled owner has reached.
func TestRetryAfterStaleGuessAvoidsStalledOwner(t *testing.T) {
	t.Parallel()
	const rowCount = int64(16)
	for name, home := range map[string]txn.Home{"own home": 0, "foreign home": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := newSimulation(Options{
				Seed: 1, RegionCount: 2, NodesPerZone: 2, PartitionCount: 1, Scenario: StalledDisks, UnsavedBytes: 16 << 10, PendingBytes: 1 << 10,
			})
			require.NoError(t, err)
			defer s.stopSessions()
			s.startAllNodes()
			s.schedule(0, s.createSchema)
			s.runFor(5 * time.Second)
			zone := s.topology.ListZoneNodes(0, 2)
			writer, neighbor, stalled := s.nodes[0], s.nodes[zone[0]-1], s.nodes[zone[1]-1]
			for id := range rowCount {
				requireCommit(t, writer, `INSERT INTO jobs VALUES ($1, $2, 0, 0)`, home, id)
			}

			stalled.isDiskStalled = true
			for range 24 {
				requireCommit(t, writer, `INSERT INTO jobs SELECT $1, $2::bigint + i, i, 0 FROM generate_series(1, 100) i`, home, int64(s.now))
				s.runFor(200 * time.Millisecond)
			}
			update := requireCommit(t, writer, `UPDATE jobs SET priority = priority + 1000 WHERE home = $1 AND id < $2`, home, rowCount)
			s.runFor(time.Second)
			require.False(t, stalled.executor.GetFrontier(home).Covers(update.endToken), "the stalled node has not paused its log")

			attemptCount := 0
			for id := range rowCount {
				attemptCount += len(requireCommit(t, neighbor, `UPDATE jobs SET priority = priority + 1 WHERE home = $1 AND id = $2`, home, id).records)
			}
			require.Greater(t, attemptCount, int(rowCount), "no guess was stale")
			require.LessOrEqual(t, attemptCount, 2*int(rowCount), "retries repeated a stale guess")
		})
	}
}

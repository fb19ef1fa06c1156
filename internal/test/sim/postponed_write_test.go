package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
)

const initialJobCount = int64(64)

// startSimulationWithJobs returns a cluster without load, whose home 0 has initialJobCount rows in table jobs.
func startSimulationWithJobs(t *testing.T, options Options) *simulation {
	options.Seed, options.RegionCount, options.NodesPerZone, options.PartitionCount, options.Scenario = 1, 2, 2, 1, StalledDisks
	s, err := newSimulation(options)
	require.NoError(t, err)
	t.Cleanup(s.stopSessions)
	s.startAllNodes()
	s.schedule(0, s.createSchema)
	s.runFor(5 * time.Second)
	requireCommit(t, s.nodes[0], `INSERT INTO jobs SELECT $1, i, 0, 0 FROM generate_series(1, $2::bigint) i`, txn.Home(0), initialJobCount)
	s.runFor(3 * time.Second)
	return s
}

func TestReadsAvoidAnOwnerThatPostponesWrites(t *testing.T) {
	t.Parallel()
	const home = txn.Home(0)
	for name, checkNeighbor := range map[string]func(*testing.T, *node){
		"snapshot": func(t *testing.T, n *node) {
			s := n.simulation
			for id := range initialJobCount {
				calls := s.buildCalls(`SELECT priority FROM jobs WHERE home = $1 AND id = $2`, home, id)
				read := &sqlTransaction{sqlRequest: sqlRequest{calls: calls, mode: gateway.ReadFresh, timeout: statementTimeout}}
				for n.startSQLTransaction(read); !read.isFinished; s.runFor(10 * time.Millisecond) {
					require.NoError(t, s.failure)
				}
				require.NoError(t, read.err)
			}
		},
		"guess": func(t *testing.T, n *node) {
			for id := range int64(16) {
				requireCommit(t, n, `UPDATE jobs SET priority = priority + 1 WHERE home = $1 AND id = $2`, home, id)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSimulationWithJobs(t, Options{UnsavedBytes: 16 << 10})
			zone := s.topology.ListZoneNodes(home, 2)
			neighbor, stalled := s.nodes[zone[0]-1], s.nodes[zone[1]-1]
			stalled.isDiskStalled = true
			var update *sqlTransaction
			for range 12 {
				update = requireCommit(t, s.nodes[0], `UPDATE jobs SET priority = priority + 1000 WHERE home = $1`, home)
				s.runFor(200 * time.Millisecond)
			}
			require.True(t, stalled.executor.GetFrontier(home).Covers(update.endToken), "the stalled node has paused its log")
			require.Positive(t, stalled.executor.GetStatistics().PendingCount)
			checkNeighbor(t, neighbor)
		})
	}
}

func TestRestartedNodeIsNotReadyWhileItLacksInputs(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ blocksReplicas bool }{"alone": {false}, "like its ready replicas": {true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSimulationWithJobs(t, Options{})
			restarted := s.nodes[s.topology.ListZoneNodes(0, 2)[1]-1]
			s.network.isBlocked = func(m message.Message) bool {
				isAffected := m.To == restarted.id || test.blocksReplicas && s.topology.GetLocation(m.To).Index == 1
				return isAffected && (m.Kind == message.Inputs || m.Kind == message.InputsOffer)
			}
			s.restartNodes([]txn.NodeID{restarted.id}, 3*time.Second)
			// The log of world gives no verdicts, so this is replayed.
			requireCommit(t, s.nodes[0], `UPDATE jobs SET priority = priority + 1 WHERE home IN ($1, $2)`, txn.Home(0), s.topology.GetWorld())
			s.runFor(10 * time.Second)
			require.Positive(t, restarted.executor.GetStatistics().PendingCount)
			require.Equal(t, test.blocksReplicas, restarted.host.gateway.CheckCaughtUp() == nil)
			s.network.isBlocked = nil
			s.runFor(2 * time.Second)
			require.NoError(t, restarted.host.gateway.CheckCaughtUp())
			require.NoError(t, s.failure)
		})
	}
}

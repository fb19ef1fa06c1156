package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
)

var paceSeed = flag.Uint64("pace-seed", 1, "the seed of TestNoMachineSetsThePace")

const (
	paceAccountCount = 60
	// One request in paceWriteDivisor is a write.
	paceRequestsPerSecond, paceWriteDivisor = 750, 3
	paceHealthyDuration, paceSettlingTime   = 2 * time.Second, 5 * time.Second
	paceFaultDuration                       = paceSettlingTime + 2*time.Second
)

// paceRun drives reads and transfers open-loop through the gateways of one region of nine nodes, except that of impaired.
type paceRun struct {
	ledgerRun
	impaired      *node
	faultAt       txn.Time
	reads, writes []*sqlTransaction
}

func runWithImpairedNode(t *testing.T, selectNode func(*simulation) *node, impairNode func(*node), faultDuration time.Duration) *paceRun {
	s, err := newSimulation(Options{Seed: *paceSeed, RegionCount: 1, NodesPerZone: 3, PartitionCount: 1, HasDefaultLimits: true, HasUniformDelays: true})
	require.NoError(t, err)
	defer s.stopSessions()
	r := &paceRun{ledgerRun: ledgerRun{simulation: s, t: t}}
	s.network.heal()
	s.startAllNodes()
	s.followHomeLogs()
	r.createAccounts()
	// The requests have their own random stream, so that a change of the server does not change them.
	random := rand.New(rand.NewPCG(*paceSeed, 1))
	faultDelay := paceHealthyDuration + time.Duration(random.Int64N(int64(throttlePeriod)))
	r.impaired, r.faultAt = selectNode(s), s.now.Add(faultDelay)
	for delay := time.Duration(0); delay < faultDelay+faultDuration; delay += time.Duration(random.ExpFloat64() * float64(time.Second) / paceRequestsPerSecond) {
		s.schedule(delay, func() { r.startRequest(random) })
	}
	s.schedule(faultDelay, func() { impairNode(r.impaired) })
	s.runFor(faultDelay + faultDuration + time.Second)
	for _, transaction := range slices.Concat(r.reads, r.writes) {
		require.True(t, transaction.isFinished)
		require.NoError(t, transaction.err)
	}
	r.impaired.machineFault = noMachineFault
	s.startAllNodes()
	r.awaitExecution()
	require.NoError(t, s.checkHistory())
	return r
}

func (r *paceRun) createAccounts() {
	r.runUntil(r.isRecovered)
	r.executeRequest(0, sqlRequest{calls: r.buildCalls(schema), createsSchema: true})
	r.runUntil(func() bool {
		return !slices.ContainsFunc(r.hosts, func(h *gatewayHost) bool { return !h.checkSchema() })
	})
	for id := range int64(paceAccountCount) {
		r.executeRequest(0, sqlRequest{calls: r.buildCalls(`INSERT INTO accounts VALUES (1000000, NULL, $1, $2)`, txn.Home(0), id)})
	}
}

func (r *paceRun) startRequest(random *rand.Rand) {
	gateways := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n == r.impaired })
	transaction := &sqlTransaction{sqlRequest: sqlRequest{mode: gateway.ReadFresh, timeout: statementTimeout}}
	if home, id := txn.Home(0), random.Int64N(paceAccountCount); random.IntN(paceWriteDivisor) == 0 {
		transaction.calls = r.buildCalls(`SELECT transfer($1, $2, $1, $3, 1)`, home, id, random.Int64N(paceAccountCount))
		r.writes = append(r.writes, transaction)
	} else {
		transaction.calls, r.reads = r.buildCalls(accountQuery, home, id), append(r.reads, transaction)
	}
	gateways[random.IntN(len(gateways))].startSQLTransaction(transaction)
}

// computeP99 covers the transactions that started from start until end after the fault.
func (r *paceRun) computeP99(transactions []*sqlTransaction, start, end time.Duration) time.Duration {
	var latencies []time.Duration
	for _, transaction := range transactions {
		if offset := transaction.startedAt.Sub(r.faultAt); start <= offset && offset < end {
			latencies = append(latencies, transaction.finishedAt.Sub(transaction.startedAt))
		}
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// stopWithUncommittedBatch returns a fault that calls stop once every replica of the home log has an uncommitted batch.
func stopWithUncommittedBatch(stop func(*node)) (impairNode func(*node)) {
	return func(n *node) {
		s, replicaCount := n.simulation, 0
		for _, id := range s.topology.ListSequencers(txn.Stream{}) {
			if replica := s.nodes[id-1].logs.GetStatus().Replicas[0]; replica.LastIndex > replica.CommitIndex {
				replicaCount++
			}
		}
		if replicaCount == len(s.topology.ListSequencers(txn.Stream{})) {
			stop(n)
		} else {
			s.schedule(100*time.Microsecond, func() { impairNode(n) })
		}
	}
}

func TestNoMachineSetsThePace(t *testing.T) {
	t.Parallel()
	const outageDuration = 2 * time.Second
	for role, selectNode := range map[string]func(*simulation) *node{
		"leader": func(s *simulation) *node { return s.findLeader(txn.Stream{}) },
		"follower": func(s *simulation) *node {
			return s.nodes[s.topology.ListBucketReplicas(s.findLeader(txn.Stream{}).id)[0]-1]
		},
		"other": func(s *simulation) *node { return s.nodes[len(s.nodes)-1] },
	} {
		for name, fault := range map[string]machineFault{"throttled": throttledProcess, "slow disk": slowDisk, "lossy": lossyLinks} {
			t.Run(fmt.Sprint(role, ",", name), func(t *testing.T) {
				t.Parallel()
				r := runWithImpairedNode(t, selectNode, func(n *node) { n.startMachineFault(fault) }, paceFaultDuration)
				for class, transactions := range map[string][]*sqlTransaction{"read": r.reads, "write": r.writes} {
					healthy, settled := r.computeP99(transactions, -paceHealthyDuration, -throttlePeriod), r.computeP99(transactions, paceSettlingTime, paceFaultDuration)
					t.Logf("%s p99: %v healthy, %v with the fault", class, healthy, settled)
					assert.LessOrEqual(t, settled, 2*healthy, class)
				}
			})
		}
		for name, stop := range map[string]func(*node){"killed": (*node).crash, "paused": func(n *node) { n.pausedUntil = n.simulation.now.Add(outageDuration) }} {
			t.Run(fmt.Sprint(role, ",", name), func(t *testing.T) {
				t.Parallel()
				r := runWithImpairedNode(t, selectNode, stopWithUncommittedBatch(stop), outageDuration)
				for start := time.Duration(0); start < outageDuration; start += time.Second {
					readP99, writeP99 := r.computeP99(r.reads, start, start+time.Second), r.computeP99(r.writes, start, start+time.Second)
					t.Logf("p99 from %v: read %v, write %v", start, readP99, writeP99)
					assert.Less(t, readP99, 50*time.Millisecond)
					assert.Less(t, writeP99, 500*time.Millisecond)
				}
			})
		}
	}
}

// The leader repeatedly gets no acknowledgement, so only its followers commit, while it still answers read index requests.
func TestFreshReadsSeeWhatOnlyTheFollowersHaveCommitted(t *testing.T) {
	t.Parallel()
	replyCount := 0
	runWithImpairedNode(t, func(s *simulation) *node { return s.findLeader(txn.Stream{}) }, func(leader *node) {
		s := leader.simulation
		s.network.isBlocked = func(m message.Message) bool {
			if m.Kind == message.CommitReply {
				replyCount++
			}
			return m.Kind == message.Raft && m.To == leader.id && s.now.Sub(0)%(200*time.Millisecond) < 100*time.Millisecond
		}
	}, 4*time.Second)
	require.Greater(t, replyCount, 10)
}

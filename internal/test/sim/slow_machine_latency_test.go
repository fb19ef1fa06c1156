package sim

import (
	"cmp"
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
	// Each home has paceAccountCount accounts for local requests, and paceCrossBorderAccountCount after them.
	paceAccountCount, paceCrossBorderAccountCount = 60, 1000
	// paceWideAreaDelay is short, so that a stall of 80 ms would double a cross-border commit.
	paceWideAreaDelay = 15 * time.Millisecond
	// One request in paceWriteDivisor is a local write. With two regions, one in paceCrossBorderDivisor of the rest crosses the border.
	paceCrossBorderDivisor                  = 4
	paceRequestsPerSecond, paceWriteDivisor = 750, 3
	paceHealthyDuration, paceSettlingTime   = 2 * time.Second, 5 * time.Second
	paceFaultDuration                       = paceSettlingTime + 2*time.Second
)

// paceLayout is the cluster of a paceRun.
type paceLayout struct {
	regionCount, nodesPerZone int
	// gatewayCount, unless 0, limits the clients to that many nodes, which are in the zone of the impaired one.
	gatewayCount int
}

var nineNodes = paceLayout{regionCount: 1, nodesPerZone: 3}

// paceRun drives reads and transfers open-loop through the gateways of the first region, except that of impaired.
type paceRun struct {
	ledgerRun
	paceLayout
	impaired                   *node
	faultAt                    txn.Time
	reads, writes, crossBorder []*sqlTransaction
}

func runWithImpairedNode(t *testing.T, layout paceLayout, selectNode func(*simulation) *node, impairNode func(*node), faultDuration time.Duration) *paceRun {
	s, err := newSimulation(Options{Seed: *paceSeed, RegionCount: layout.regionCount, NodesPerZone: layout.nodesPerZone, PartitionCount: 1, HasDefaultLimits: true, HasUniformDelays: true})
	require.NoError(t, err)
	defer s.stopSessions()
	r := &paceRun{ledgerRun: ledgerRun{simulation: s, t: t}, paceLayout: layout}
	s.network.heal()
	s.startAllNodes()
	if s.network.wideAreaDelay = paceWideAreaDelay; layout.regionCount == 1 {
		s.followHomeLogs()
	}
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
	for _, transaction := range slices.Concat(r.reads, r.writes, r.crossBorder) {
		require.NotNil(t, transaction.node, "the gateway had no idle session")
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
	r.executeRequest(0, sqlRequest{calls: r.buildSchemaCalls(schema), createsSchema: true})
	r.runUntil(func() bool {
		return !slices.ContainsFunc(r.hosts, func(h *gatewayHost) bool { return !h.checkSchema() })
	})
	for home := range r.topology.GetRegions().All() {
		const insert = `INSERT INTO accounts SELECT 1000000, NULL, $1, id FROM generate_series(0, $2::bigint) id`
		r.executeRequest(home, sqlRequest{calls: r.buildCalls(insert, home, int64(paceAccountCount+paceCrossBorderAccountCount))})
	}
	r.awaitExecution()
}

func (r *paceRun) startRequest(random *rand.Rand) {
	gateways := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool {
		return n == r.impaired || n.region != 0 || r.gatewayCount > 0 && r.topology.GetLocation(n.id).Zone != r.topology.GetLocation(r.impaired.id).Zone
	})
	gateways = gateways[:cmp.Or(r.gatewayCount, len(gateways))]
	transaction := &sqlTransaction{sqlRequest: sqlRequest{mode: gateway.ReadFresh, timeout: statementTimeout}}
	if home, id := txn.Home(0), random.Int64N(paceAccountCount); random.IntN(paceWriteDivisor) == 0 {
		transaction.calls = r.buildCalls(`SELECT transfer($1, $2, $1, $3, 1)`, home, id, random.Int64N(paceAccountCount))
		r.writes = append(r.writes, transaction)
	} else if r.regionCount > 1 && random.IntN(paceCrossBorderDivisor) == 0 {
		source, target := paceAccountCount+random.Int64N(paceCrossBorderAccountCount), paceAccountCount+random.Int64N(paceCrossBorderAccountCount)
		transaction.calls = r.buildCalls(`SELECT transfer($1, $2, $3, $4, 1)`, home, source, home+1, target)
		r.crossBorder = append(r.crossBorder, transaction)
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

// checkSlowMachines requires that no way of slowing the selected node doubles a p99 of the other gateways.
func checkSlowMachines(t *testing.T, layout paceLayout, selectNode func(*simulation) *node) {
	t.Parallel()
	for name, fault := range map[string]machineFault{"throttled": throttledProcess, "slow disk": slowDisk, "lossy": lossyLinks} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := runWithImpairedNode(t, layout, selectNode, func(n *node) { n.startMachineFault(fault) }, paceFaultDuration)
			for class, transactions := range map[string][]*sqlTransaction{"read": r.reads, "write": r.writes, "cross-border": r.crossBorder} {
				if len(transactions) == 0 {
					continue
				}
				healthy, settled := r.computeP99(transactions, -paceHealthyDuration, -throttlePeriod), r.computeP99(transactions, paceSettlingTime, paceFaultDuration)
				t.Logf("%s p99: %v healthy, %v with the fault", class, healthy, settled)
				assert.LessOrEqual(t, settled, 2*healthy, class)
			}
		})
	}
}

func TestNoMachineSetsThePaceOfOtherLayouts(t *testing.T) {
	t.Parallel()
	selectNode := func(id txn.NodeID) func(*simulation) *node { return func(s *simulation) *node { return s.nodes[id-1] } }
	t.Run("leader of two regions", func(t *testing.T) { checkSlowMachines(t, paceLayout{regionCount: 2, nodesPerZone: 3}, selectNode(1)) })
	t.Run("mirror leader", func(t *testing.T) { checkSlowMachines(t, paceLayout{regionCount: 2, nodesPerZone: 2}, selectNode(2)) })
	t.Run("mirror leader abroad", func(t *testing.T) { checkSlowMachines(t, paceLayout{regionCount: 2, nodesPerZone: 2}, selectNode(10)) })
	t.Run("delegate", func(t *testing.T) { checkSlowMachines(t, paceLayout{regionCount: 1, nodesPerZone: 7}, selectNode(7)) })
	t.Run("peer without clients", func(t *testing.T) {
		checkSlowMachines(t, paceLayout{regionCount: 1, nodesPerZone: 4, gatewayCount: 2}, selectNode(3))
	})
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
		t.Run(role, func(t *testing.T) { checkSlowMachines(t, nineNodes, selectNode) })
		for name, stop := range map[string]func(*node){"killed": (*node).crash, "paused": func(n *node) { n.pausedUntil = n.simulation.now.Add(outageDuration) }} {
			t.Run(fmt.Sprint(role, ",", name), func(t *testing.T) {
				t.Parallel()
				r := runWithImpairedNode(t, nineNodes, selectNode, stopWithUncommittedBatch(stop), outageDuration)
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
	runWithImpairedNode(t, nineNodes, func(s *simulation) *node { return s.findLeader(txn.Stream{}) }, func(leader *node) {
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

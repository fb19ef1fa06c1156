package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

const (
	// The scenario SlowRegion measures for healthyDuration, and then for slowDuration with the fault and for
	// healedDuration after it.
	healthyDuration, slowDuration, healedDuration = 5 * time.Second, 12 * time.Second, 3 * time.Second
	maxRealRoundTrip                              = 300 * time.Millisecond
	globalWriteInterval                           = time.Second
	latencyProbeInterval                          = 20 * time.Millisecond
)

// LatencySample is one transaction of the scenario SlowRegion that does not involve the slow region.
type LatencySample struct {
	// StartedAt is relative to the start of the fault.
	StartedAt time.Duration
	// Latency includes the retries.
	Latency      time.Duration
	Region, Home txn.Home
	LateCount    int
}

// getWideAreaDelay returns the one-way delay between two different regions.
func (w *network) getWideAreaDelay(source, destination txn.Home) time.Duration {
	s := w.simulation
	if s.options.Scenario != SlowRegion {
		return w.wideAreaDelay
	}
	roundTrip, err := devcluster.RTTZalenta.GetRoundTrip(s.topology.GetHomeName(source), s.topology.GetHomeName(destination))
	if s.check(err); w.slowRegions.Contains(source) || w.slowRegions.Contains(destination) {
		roundTrip += s.options.AddedRoundTrip
	}
	return roundTrip / 2
}

// injectSlowRegion adds Options.AddedRoundTrip at once to the links of one region, and measures the writes
// of the others. These conflict with nothing, so any wait is the system's own.
func (s *simulation) injectSlowRegion() {
	if !s.isRecovered() {
		s.scheduleUnlessDraining(cutCheckInterval, s.injectSlowRegion)
		return
	}
	if s.options.SlowsAllRegions {
		s.injectSlowElection()
		return
	}
	leaderRegion := s.findLeader(txn.GlobalStream).region
	slow := (leaderRegion + s.options.SlowRegionOffset) % txn.Home(s.options.RegionCount)
	others, delay := s.topology.GetRegions().Without(slow), healthyDuration+s.drawDuration(time.Second)
	faultAt := s.now.Add(delay)
	s.scheduleUnlessDraining(delay, func() { s.network.slowRegions = txn.NewHomeSet(slow) })
	s.scheduleUnlessDraining(delay+slowDuration, func() { s.network.slowRegions = 0 })
	if s.options.PausesSlowRegion {
		s.scheduleUnlessDraining(delay, func() { s.pauseRegion(slow) })
	}
	if s.options.RegionClockError != 0 {
		s.scheduleUnlessDraining(delay, func() { s.injectRegionClockFault(slow) })
	}
	if s.options.HasLateEra {
		s.scheduleUnlessDraining(delay, func() { s.startGlobalWrite(s.findLeader(txn.GlobalStream), nil) })
	}
	for offset := time.Duration(0); offset < delay+slowDuration+healedDuration; offset += latencyProbeInterval {
		s.scheduleUnlessDraining(offset, func() { s.startLatencyProbe(faultAt, s.pickRegion(others), s.pickRegion(others)) })
		if offset%globalWriteInterval == 0 {
			s.scheduleUnlessDraining(offset, func() { s.startGlobalWrite(s.pickNode(), nil) })
		}
	}
}

// injectSlowElection requires the cross-region logs to elect leaders over slow links, and gateways to use those.
func (s *simulation) injectSlowElection() {
	const restartDelay, electionTimeout, stableDuration = 5 * time.Second, 15 * time.Second, 4 * time.Second
	world := txn.Stream{Home: s.topology.GetWorld()}
	// A lost batch would add a slow round trip to the lag.
	s.network.slowRegions, s.network.disorderRate = s.topology.GetRegions(), 0
	var lastGlobalSequence uint64
	s.schedule(restartDelay, func() {
		newest, _ := s.findNewestBatch(txn.GlobalStream)
		lastGlobalSequence = newest.LastSequence
		s.restartNodes([]txn.NodeID{s.findLeader(txn.GlobalStream).id, s.findLeader(world).id}, electionTimeout+stableDuration)
	})
	for offset := time.Duration(0); offset < stableDuration; offset += time.Second {
		s.schedule(restartDelay+electionTimeout+offset, func() {
			if newest, _ := s.findNewestBatch(txn.GlobalStream); newest.LastSequence <= lastGlobalSequence {
				s.check(fmt.Errorf("the global log has had no leader for %v", electionTimeout))
			}
			s.checkWorldCurrent()
		})
	}
	s.schedule(restartDelay+electionTimeout+stableDuration, func() { s.network.slowRegions = 0 })
}

func (s *simulation) checkWorldCurrent() {
	for _, n := range s.nodes {
		if world := s.topology.GetWorld(); n.executor != nil && !n.host.gateway.IsHomeCurrent(world) {
			s.check(fmt.Errorf("node %d refuses home world: %+v", n.id, n.executor.GetHomeHealth(n.readClock(s.now), world)))
		}
	}
}

// pauseRegion pauses the nodes of region for most of slowDuration. Their connections buffer the first messages and then
// time out, so the first replies after the pause are all old.
func (s *simulation) pauseRegion(region txn.Home) {
	const bufferedDuration, reconnectDelay = 4 * time.Second, 2 * time.Second
	for _, id := range s.topology.ListRegionNodes(region) {
		s.nodes[id-1].pauseProcess(slowDuration - reconnectDelay)
	}
	s.scheduleUnlessDraining(bufferedDuration, func() {
		s.network.isBlocked = func(m message.Message) bool {
			return s.nodes[m.To-1].region == region && s.nodes[m.From-1].region != region
		}
	})
	s.scheduleUnlessDraining(slowDuration, func() { s.network.isBlocked = nil })
}

// startGlobalWrite submits a write to a global table through n. onCommit may be nil.
func (s *simulation) startGlobalWrite(n *node, onCommit func()) {
	write := operation{Kind: writeValue, Key: txn.NewKey(txn.Global, rates).AppendInt(0), Amount: s.random.Int64N(30)}
	s.submit(&clientTransaction{node: n, program: program{Operations: []operation{write}}, onCommit: onCommit})
}

// startLatencyProbe writes new rows of region and of home through a node of region.
func (s *simulation) startLatencyProbe(faultAt txn.Time, region, home txn.Home) {
	nodes, startedAt, index := s.topology.ListRegionNodes(region), s.now, len(s.summary.Latencies)
	t := &clientTransaction{node: s.nodes[nodes[s.random.IntN(len(nodes))]-1]}
	for _, home := range slices.Compact([]txn.Home{region, home}) {
		t.program.Operations = append(t.program.Operations, operation{Kind: writeValue, Key: txn.NewKey(home, accounts).AppendInt(int64(accountCount + index))})
	}
	// A transaction that never commits keeps this latency.
	s.summary.Latencies = append(s.summary.Latencies, LatencySample{StartedAt: startedAt.Sub(faultAt), Latency: time.Hour, Region: region, Home: home})
	t.onCommit = func() {
		s.summary.Latencies[index].Latency, s.summary.Latencies[index].LateCount = s.now.Sub(startedAt), t.lateCount
	}
	s.submit(t)
}

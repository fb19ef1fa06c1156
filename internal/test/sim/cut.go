package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/feed"
)

// Scenario selects the faults of a run.
type Scenario uint8

// The scenarios. Those with cuts need three regions or more.
const (
	// MixedFaults is short, overlapping crashes and cuts of nodes, zones and regions.
	MixedFaults Scenario = iota
	// RegionCuts cuts off one region at a time, for long enough to fence it.
	RegionCuts
	// LinkCuts cuts the link between one pair of regions at a time.
	LinkCuts
	// LongCut cuts off or stops one region, or cuts all, once and for half a minute. Two regions are enough.
	LongCut
	// FullDisks fails the log writes of a node, a zone or a region at a time.
	FullDisks
	// QuorumLosses crashes two zones around the leader of home world.
	QuorumLosses
	// SlowLeaders delays the links of one log's leader at a time.
	SlowLeaders
	// Moves replaces one node at a time by an empty incarnation, while the old one keeps running.
	Moves
	// SlowRegion delays all links of one region, under a load of its own on the round trips of real regions.
	SlowRegion
	// SlowGlobalLeaders delays the links of the global log's leader while its region's removal is proposed.
	SlowGlobalLeaders
	// StalledMirror takes the quorum from one region's mirror of one log, once and for half a minute. It needs three regions.
	StalledMirror
	// ZoneLosses crashes one zone of every region in even seeds, and one region plus one zone in odd ones.
	ZoneLosses
	// LaggingNodes keeps a few nodes behind their logs at a time, under three times the SQL load.
	LaggingNodes
	// RestartedCut cuts off one region until the logs on both sides have gaps, and restarts it just before the heal. Nodes pause throughout.
	RestartedCut
	// UnreportedMirror loses the progress reports of one region's mirrors, and then cuts that region off for half a minute.
	UnreportedMirror
	// RecoveredThirdRegion is StalledMirror with a third region that is also behind the home, until just before it commits with it.
	RecoveredThirdRegion
	// PartialCuts cuts the leader of a mirror from one zone abroad or from all, or the leader of a home from one node of its region.
	PartialCuts
	// StalledDisks stalls the disk of one log's leader at a time.
	StalledDisks
	// CutUnderGlobalWrites cuts off one region for half a minute, and opens eras continually while the regions copy rows.
	CutUnderGlobalWrites
	// SlowMachines gives one node at a time a throttled process, a slow disk or lossy links.
	SlowMachines
	// Backlog cuts off one region once, and then stalls its replay.
	Backlog
)

const (
	// settleTimeout is how long a transaction may stay in doubt on the majority side of one cut.
	settleTimeout     = 5 * time.Second
	regionCutDuration = 7 * time.Second
	linkCutDuration   = 6 * time.Second
	commitWindow      = 2 * time.Second
	inFlightCount     = 30
	probeCount        = 10
	cutCheckInterval  = 100 * time.Millisecond
)

// cutLinks drops the messages from the regions in sources to those in destinations, and if isTwoWay is
// set, those in the other direction too. It replaces the previous cut.
func (s *simulation) cutLinks(sources, destinations txn.HomeSet, isTwoWay bool) {
	s.network.isBlocked = func(m message.Message) bool {
		from, to := s.topology.GetLocation(m.From).Region, s.topology.GetLocation(m.To).Region
		return sources.Contains(from) && destinations.Contains(to) || isTwoWay && sources.Contains(to) && destinations.Contains(from)
	}
}

func (s *simulation) cutRegion(region txn.Home) {
	s.cutLinks(txn.NewHomeSet(region), s.topology.GetRegions().Without(region), true)
}

func (s *simulation) pickRegion(regions txn.HomeSet) txn.Home {
	return slices.Collect(regions.All())[s.random.IntN(regions.Count())]
}

func (s *simulation) pickRunningNode(region txn.Home) *node {
	nodes := slices.DeleteFunc(s.topology.ListRegionNodes(region), func(id txn.NodeID) bool { return s.nodes[id-1].executor == nil || s.nodes[id-1].isDiskStalled })
	return s.nodes[nodes[s.random.IntN(len(nodes))]-1]
}

// scheduleUnlessDraining schedules a step of a scenario, which the end of the load cancels.
func (s *simulation) scheduleUnlessDraining(delay time.Duration, run func()) {
	s.schedule(delay, func() {
		if !s.isDraining {
			run()
		}
	})
}

// isRecovered reports whether every node is current with every log, in a view of all regions.
func (s *simulation) isRecovered() bool {
	return !slices.ContainsFunc(s.nodes, func(n *node) bool {
		now := n.readClock(s.now)
		if n.executor == nil || !n.executor.HasGlobalLeader() || n.executor.GetAdmittedHomes(now) != s.topology.GetRegions() ||
			n.executor.FindOldestUnsettled() < now.Add(-time.Second) {
			return true
		}
		return slices.ContainsFunc(slices.Collect(s.topology.GetHomes().All()), func(home txn.Home) bool {
			health := n.executor.GetHomeHealth(now, home)
			return !health.IsKnown || health.Lag > time.Second
		})
	})
}

// injectCut starts the next cut once the cluster has recovered from the previous one. The final checks
// catch a cluster that never does.
func (s *simulation) injectCut() {
	switch {
	case !s.isRecovered():
		s.scheduleUnlessDraining(cutCheckInterval, s.injectCut)
	case s.options.Scenario == LinkCuts:
		s.scheduleUnlessDraining(s.drawDuration(time.Second), s.injectLinkCut)
	case s.options.Scenario == PartialCuts:
		s.scheduleUnlessDraining(s.drawDuration(time.Second), s.injectPartialCut)
	case s.options.Scenario == StalledDisks:
		s.scheduleUnlessDraining(s.drawDuration(time.Second), s.injectStalledDisk)
	case s.options.Scenario == SlowMachines:
		s.scheduleUnlessDraining(s.drawDuration(time.Second), s.injectSlowMachine)
	case s.options.Scenario == QuorumLosses:
		s.scheduleUnlessDraining(s.drawDuration(time.Second), s.injectQuorumLoss)
	case s.options.Scenario == ZoneLosses:
		s.scheduleUnlessDraining(s.drawDuration(time.Second), s.injectZoneLosses)
	case s.options.Scenario == SlowLeaders:
		s.scheduleUnlessDraining(s.drawDuration(time.Second), s.injectSlowLeader)
	case s.options.Scenario == SlowGlobalLeaders:
		s.scheduleUnlessDraining(s.drawDuration(time.Second), s.injectSlowGlobalLeader)
	default:
		region, delay := s.pickRegion(s.topology.GetRegions()), 2*s.network.wideAreaDelay+s.drawDuration(time.Second)
		// The records that a fence decides are those submitted within a round trip of the cut.
		for range inFlightCount {
			s.scheduleUnlessDraining(delay-s.drawDuration(2*s.network.wideAreaDelay), func() { s.startWrite(s.pickNode(), region) })
		}
		s.scheduleUnlessDraining(delay, func() { s.injectRegionCut(region) })
	}
}

// startWrite submits through n a write to an account of home, and now and then to one of n's own.
func (s *simulation) startWrite(n *node, home txn.Home) {
	t := &clientTransaction{node: n}
	for _, home := range []txn.Home{home, n.region}[:1+s.random.IntN(2)] {
		t.program.Operations = append(t.program.Operations, operation{Kind: writeValue, Key: s.pickAccount(home), Amount: s.random.Int64N(30)})
	}
	s.submit(t)
}

func (s *simulation) injectRegionCut(region txn.Home) {
	alone, majority := txn.NewHomeSet(region), s.topology.GetRegions().Without(region)
	s.cutRegion(region)
	// Cases 4 and up strike between the detection of the cut and the closing of its fence.
	duration, fenceDelay := regionCutDuration, time.Second+s.drawDuration(2*time.Second)
	choice := s.random.IntN(9)
	if s.options.Defect != NoDefect {
		choice = 0
	}
	switch choice {
	case 0, 1:
		s.checkCut(majority, duration)
	case 2:
		s.cutLinks(alone, majority, false)
		s.checkCut(majority, duration)
	case 3:
		s.cutLinks(majority, alone, false)
		s.checkCut(majority, duration)
	case 4:
		duration = fenceDelay
	case 5:
		s.scheduleUnlessDraining(fenceDelay, func() { s.cutRegion(s.pickRegion(majority)) })
	case 6:
		s.scheduleUnlessDraining(fenceDelay, func() { s.wipeZoneLogs(s.pickRegion(majority)) })
	default:
		for range 1 + s.random.IntN(4) {
			nodes := s.topology.ListRegionNodes(s.pickRegion(s.topology.GetRegions()))
			if s.random.IntN(2) == 0 {
				nodes = nodes[s.random.IntN(len(nodes)):][:1]
			}
			s.scheduleUnlessDraining(time.Second+s.drawDuration(fenceDelay), func() {
				for _, id := range nodes {
					s.nodes[id-1].crash()
					s.schedule(s.drawDuration(time.Second), s.nodes[id-1].start)
				}
			})
		}
	}
	s.scheduleUnlessDraining(duration, func() { s.healRegion(region) })
}

// wipeZoneLogs restarts one zone of region without its log files, if the other two have theirs.
func (s *simulation) wipeZoneLogs(region txn.Home) {
	if !s.hasAllLogs(region) {
		return
	}
	for _, id := range s.topology.ListZoneNodes(region, s.random.IntN(placement.ZonesPerRegion)) {
		s.replaceLogFiles(s.nodes[id-1], nil)
		s.schedule(s.drawDuration(time.Second), s.nodes[id-1].start)
	}
}

// healRegion ends a cut, but delays the global log on its way to region. That region then hears from
// the others' mirrors before it knows of its fence, which is when a missing freeze does harm.
func (s *simulation) healRegion(region txn.Home) {
	s.network.isBlocked = func(m message.Message) bool {
		if m.Kind != message.MirrorBatches || s.topology.GetLocation(m.To).Region != region {
			return false
		}
		stream, err := feed.PeekStream(m)
		return err == nil && stream == txn.GlobalStream
	}
	s.scheduleUnlessDraining(min(s.drawDuration(4*time.Second), 2*time.Second), s.endCut)
}

func (s *simulation) endCut() {
	s.network.isBlocked = nil
	s.injectCut()
}

func (s *simulation) injectLinkCut() {
	source := s.pickRegion(s.topology.GetRegions())
	destination := s.pickRegion(s.topology.GetRegions().Without(source))
	s.cutLinks(txn.NewHomeSet(source), txn.NewHomeSet(destination), s.random.IntN(3) > 0)
	s.checkSettling(s.topology.GetRegions(), s.now.Add(linkCutDuration))
	view := s.nodes[0].executor.GetNewestView().Number
	s.scheduleUnlessDraining(linkCutDuration/2, func() {
		s.checkCommits(source, destination, linkCutDuration/2)
		s.checkCommits(destination, source, linkCutDuration/2)
		for region := range s.topology.GetRegions().All() {
			s.checkCommits(region, s.topology.GetWorld(), linkCutDuration/2)
		}
	})
	s.scheduleUnlessDraining(linkCutDuration, func() {
		for _, n := range s.nodes {
			if actual := n.executor.GetNewestView().Number; actual != view {
				n.check(fmt.Errorf("cutting the link from region %d to region %d changed view %d to %d", source, destination, view, actual))
			}
		}
		s.summary.CheckedCutCount++
		s.endCut()
	})
}

// checkCut requires the majority to settle every transaction in time while a cut lasts, and to commit
// cross-border transactions after that, in home world too.
func (s *simulation) checkCut(majority txn.HomeSet, duration time.Duration) {
	s.checkSettling(majority, s.now.Add(duration))
	s.scheduleUnlessDraining(settleTimeout, func() {
		for region := range majority.All() {
			for home := range majority.Without(region).With(s.topology.GetWorld()).All() {
				s.checkCommits(region, home, duration-settleTimeout)
			}
		}
	})
	s.scheduleUnlessDraining(duration, func() { s.summary.CheckedCutCount++ })
}

// checkSettling requires, until the time end, that no node of regions is in doubt for settleTimeout.
func (s *simulation) checkSettling(regions txn.HomeSet, end txn.Time) {
	for _, n := range s.nodes {
		if !regions.Contains(n.region) || n.executor == nil {
			continue
		}
		if oldest := n.executor.FindOldestUnsettled(); oldest < s.now {
			age := s.now.Sub(oldest)
			if s.summary.MaxSettleTime = max(s.summary.MaxSettleTime, age); age > settleTimeout {
				n.check(fmt.Errorf("a transaction is not settled after %v of a cut", age))
			}
		}
	}
	if s.now.Add(cutCheckInterval) < end {
		s.scheduleUnlessDraining(cutCheckInterval, func() { s.checkSettling(regions, end) })
	}
}

// checkCommits submits writes to home through the gateways of region during the first half of window. It
// requires that the region commits a cross-border record that names home, at a position inside window.
func (s *simulation) checkCommits(region, home txn.Home, window time.Duration) {
	since := s.now
	for range probeCount {
		s.scheduleUnlessDraining(s.drawDuration(window/2), func() { s.startWrite(s.pickRunningNode(region), home) })
	}
	s.scheduleUnlessDraining(window, func() {
		if !slices.ContainsFunc(s.attempts, func(a attempt) bool {
			logged := s.observer.records[a.outcome.ID]
			return a.outcome.Status == shard.StatusCommitted && a.outcome.Position.Time > since && logged != nil &&
				logged.record.IsCrossBorder() && logged.record.Homes.Contains(home) && s.topology.GetLocation(a.outcome.ID.Origin).Region == region
		}) {
			s.check(fmt.Errorf("region %d committed nothing with home %d in the last %v of a fault", region, home, window))
		}
	})
}

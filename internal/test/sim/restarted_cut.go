package sim

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

const (
	// minGapDuration is the gap that a log on each side of a RestartedCut has before the restart.
	minGapDuration = 2 * time.Second
	// Each run draws the limit of its pauses from this range.
	minPauseDuration, maxPauseDuration = 500 * time.Millisecond, 4500 * time.Millisecond
)

// injectRestartedCut cuts off a region with transactions in flight, on a machine that starves its processes.
func (s *simulation) injectRestartedCut() {
	s.pauseRandomNodes(minPauseDuration + s.drawDuration(maxPauseDuration-minPauseDuration))
	region, delay := s.pickRegion(s.topology.GetRegions()), time.Second+s.drawDuration(3*time.Second)
	other := s.pickRegion(s.topology.GetRegions().Without(region))
	s.scheduleWritesInFlight(region, delay)
	s.schedule(delay, func() {
		s.cutRegion(region)
		s.runWhen(func() bool { return s.hasLogGap(region) && s.hasLogGap(other) }, func() {
			ids := s.topology.ListRegionNodes(region)
			s.restartNodes(ids, s.drawDuration(time.Second))
			first := s.nodes[ids[0]-1]
			s.runWhen(func() bool { return first.executor != nil && first.executor.IsCaughtUp() }, func() { s.network.isBlocked = nil })
		})
	})
}

// runWhen calls run once isReady returns true, unless the load ends first.
func (s *simulation) runWhen(isReady func() bool, run func()) {
	if isReady() {
		run()
	} else {
		s.scheduleUnlessDraining(cutCheckInterval, func() { s.runWhen(isReady, run) })
	}
}

// hasLogGap reports whether the first node of region reports a gap above minGapDuration in that region's log.
func (s *simulation) hasLogGap(region txn.Home) bool {
	return slices.ContainsFunc(s.nodes[s.topology.ListRegionNodes(region)[0]-1].logs.GetStatus().Replicas, func(replica logserver.ReplicaStatus) bool {
		return replica.Stream.Home == region && replica.GapDuration > minGapDuration
	})
}

// pauseRandomNodes pauses a node, a region or all nodes for up to maxDuration, and repeats that until the load ends.
func (s *simulation) pauseRandomNodes(maxDuration time.Duration) {
	selected, choice, duration := s.pickNode(), s.random.IntN(10), s.drawDuration(maxDuration)
	for _, n := range s.nodes {
		if n.executor != nil && (n == selected || choice == 0 || choice < 3 && n.region == selected.region) {
			n.pauseProcess(duration)
		}
	}
	s.scheduleUnlessDraining(s.drawDuration(2*maxDuration), func() { s.pauseRandomNodes(maxDuration) })
}

func (n *node) pauseProcess(duration time.Duration) {
	now := n.simulation.now
	extension := max(now.Add(duration).Sub(max(n.pausedUntil, now)), 0)
	n.pausedUntil = max(n.pausedUntil, now.Add(duration))
	// driveLogs ignores a timer that fires late.
	n.schedule(duration, n.driveLogs)
	// A paused process cannot enforce a timeout.
	for _, c := range n.host.sessions {
		if c.transaction != nil {
			c.transaction.timeout += extension
		}
	}
}

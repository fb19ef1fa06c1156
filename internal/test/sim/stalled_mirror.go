package sim

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

const (
	// dependencyDelay is the time from the stall to a record that lies beyond the excerpt.
	dependencyDelay = batchlog.ExcerptDuration + 2*time.Second
	// mirrorStallDuration makes the mirror skip that record.
	mirrorStallDuration = dependencyDelay + batchlog.GapMargin + 3*time.Second
)

// injectStalledMirror stops the mirror of one home, which is world in odd seeds, in a region that stays connected.
// Only after the excerpt does a third region commit with that home. The first region then tries to commit on top
// of that transaction, which it will never be able to replay.
func (s *simulation) injectStalledMirror() {
	region, third, stalled := s.pickStalledHomes()
	s.stallMirror(region, stalled)
	s.loadResumesAt = s.now.Add(dependencyDelay + time.Second)
	s.schedule(dependencyDelay, func() { s.startDependencyChain(region, third, stalled) })
}

// injectRecoveredThirdRegion is injectStalledMirror, except that the third region cannot commit with the home until just
// before it does. In odd seeds its own mirror of world is stalled. In even seeds the home is cut off, and outside the view.
func (s *simulation) injectRecoveredThirdRegion() {
	region, third, stalled := s.pickStalledHomes()
	recoveredAt := s.now.Add(dependencyDelay)
	s.network.isBlocked = func(m message.Message) bool {
		isAcrossCut := (s.topology.GetLocation(m.From).Region == stalled) != (s.topology.GetLocation(m.To).Region == stalled)
		return s.isMirrorMessage(m, region, stalled) || s.now < recoveredAt && (isAcrossCut || s.topology.IsCrossRegion(stalled) && s.isMirrorMessage(m, third, stalled))
	}
	s.schedule(mirrorStallDuration+5*time.Second, func() { s.network.isBlocked = nil })
	s.loadResumesAt = recoveredAt.Add(5 * time.Second)
	n := s.nodes[s.topology.ListRegionNodes(third)[0]-1]
	s.runWhen(func() bool {
		return n.executor.GetFrontier(stalled).Time > recoveredAt && n.executor.GetAdmittedHomes(n.readClock(s.now)) == s.topology.GetRegions()
	}, func() { s.schedule(2*cutCheckInterval, func() { s.startDependencyChain(region, third, stalled) }) })
}

// pickStalledHomes returns three different homes. stalled is world in odd seeds.
func (s *simulation) pickStalledHomes() (region, third, stalled txn.Home) {
	regions := s.topology.GetRegions()
	region, stalled = s.pickRegion(regions), s.topology.GetWorld()
	third = s.pickRegion(regions.Without(region))
	if s.options.Seed%2 == 0 {
		stalled = s.pickRegion(regions.Without(region).Without(third))
	}
	return region, third, stalled
}

// startDependencyChain submits a write in third that depends on stalled, and then writes in region that depend on third.
func (s *simulation) startDependencyChain(region, third, stalled txn.Home) {
	s.startDependentWrite(third, stalled)
	for i := range probeCount {
		s.schedule(time.Duration(i)*s.network.wideAreaDelay/4, func() { s.startDependentWrite(region, third) })
	}
}

// isMirrorMessage reports whether m is a Raft message of the mirror in region of the first partition of home.
func (s *simulation) isMirrorMessage(m message.Message, region, home txn.Home) bool {
	group, err := raftlog.PeekGroup(m)
	return m.Kind == message.Raft && err == nil && group == raftlog.GroupID(home)<<1 && s.topology.GetLocation(m.From).Region == region
}

// stallMirror stops two replicas of the mirror in region of the first partition of home. If they share their
// nodes with the region's own log, it drops the mirror's Raft messages instead.
func (s *simulation) stallMirror(region, home txn.Home) {
	if s.options.NodesPerZone > 1 {
		s.restartNodes(s.topology.ListReplicas(region, txn.Stream{Home: home})[1:], mirrorStallDuration)
		return
	}
	s.network.isBlocked = func(m message.Message) bool { return s.isMirrorMessage(m, region, home) }
	s.schedule(mirrorStallDuration, func() { s.network.isBlocked = nil })
}

// startDependentWrite submits, in region, a write to its first account that depends on the first account of source.
func (s *simulation) startDependentWrite(region, source txn.Home) {
	s.submit(&clientTransaction{node: s.nodes[s.topology.ListRegionNodes(region)[0]-1], program: program{Operations: []operation{
		{Kind: readValue, Key: txn.NewKey(source, accounts).AppendInt(0)},
		{Kind: writeValue, Key: txn.NewKey(region, accounts).AppendInt(0), Amount: 1},
	}}})
}

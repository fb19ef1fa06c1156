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
	if !s.isRecovered() {
		s.scheduleUnlessDraining(cutCheckInterval, s.injectStalledMirror)
		return
	}
	regions := s.topology.GetRegions()
	region, stalled := s.pickRegion(regions), s.topology.GetWorld()
	third := s.pickRegion(regions.Without(region))
	if s.options.Seed%2 == 0 {
		stalled = s.pickRegion(regions.Without(region).Without(third))
	}
	s.stallMirror(region, stalled)
	s.loadResumesAt = s.now.Add(dependencyDelay + time.Second)
	s.schedule(dependencyDelay, func() { s.startDependentWrite(third, stalled) })
	for i := range probeCount {
		s.schedule(dependencyDelay+time.Duration(i)*s.network.wideAreaDelay/4, func() { s.startDependentWrite(region, third) })
	}
}

// stallMirror stops two replicas of the mirror in region of the first partition of home. If they share their
// nodes with the region's own log, it drops the mirror's Raft messages instead.
func (s *simulation) stallMirror(region, home txn.Home) {
	if s.options.NodesPerZone > 1 {
		s.restartNodes(s.topology.ListReplicas(region, txn.Stream{Home: home})[1:], mirrorStallDuration)
		return
	}
	s.network.isBlocked = func(m message.Message) bool {
		group, err := raftlog.PeekGroup(m)
		return m.Kind == message.Raft && err == nil && group == raftlog.GroupID(home)<<1 && s.topology.GetLocation(m.From).Region == region
	}
	s.schedule(mirrorStallDuration, func() { s.network.isBlocked = nil })
}

// startDependentWrite submits, in region, a write to its first account that depends on the first account of source.
func (s *simulation) startDependentWrite(region, source txn.Home) {
	s.submit(&clientTransaction{node: s.nodes[s.topology.ListRegionNodes(region)[0]-1], program: program{Operations: []operation{
		{Kind: readValue, Key: txn.NewKey(source, accounts).AppendInt(0)},
		{Kind: writeValue, Key: txn.NewKey(region, accounts).AppendInt(0), Amount: 1},
	}}})
}

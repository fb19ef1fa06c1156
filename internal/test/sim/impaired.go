package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
)

const (
	// handoverTimeout is how long a node with slow links may keep leading a group.
	handoverTimeout   = 6 * time.Second
	delayStep         = 100 * time.Millisecond
	maxDelayStepCount = 9
	// homeSilenceDuration exceeds the silence after which a region's removal is proposed.
	homeSilenceDuration = 1500 * time.Millisecond
)

// findLeader returns the node that sealed the newest batch of stream.
func (s *simulation) findLeader(stream txn.Stream) *node {
	newest, _ := s.findNewestBatch(stream)
	return s.nodes[max(newest.Leader, 1)-1]
}

// injectQuorumLoss crashes the two other zones in the region of home world's leader. That node keeps its
// quorum in the other regions, and its own region stops mirroring the global log.
func (s *simulation) injectQuorumLoss() {
	location := s.topology.GetLocation(s.findLeader(txn.Stream{Home: s.topology.GetWorld()}).id)
	for _, id := range s.topology.ListRegionNodes(location.Region) {
		if s.topology.GetLocation(id).Zone != location.Zone {
			s.nodes[id-1].crash()
		}
	}
	s.checkCut(s.topology.GetRegions().Without(location.Region), regionCutDuration)
	s.scheduleUnlessDraining(regionCutDuration, func() {
		s.startAllNodes()
		s.injectCut()
	})
}

// injectZoneLosses crashes zones that include that of the global log's leader. Every region that keeps its
// quorum must go on committing with the others, in home world and in the global log.
func (s *simulation) injectZoneLosses() {
	leader, survivors := s.topology.GetLocation(s.findLeader(txn.GlobalStream).id), s.topology.GetRegions()
	impaired := survivors
	if s.options.Seed%2 == 1 {
		survivors = survivors.Without(leader.Region)
		impaired = txn.NewHomeSet(s.pickRegion(survivors))
	}
	for _, n := range s.nodes {
		isLostZone := (s.topology.GetLocation(n.id).Zone-leader.Zone-int(n.region)+int(leader.Region))%placement.ZonesPerRegion == 0
		if !survivors.Contains(n.region) || impaired.Contains(n.region) && isLostZone {
			n.crash()
		}
	}
	s.checkCut(survivors, regionCutDuration)
	hasGlobalCommit := false
	for region := range survivors.All() {
		s.scheduleUnlessDraining(settleTimeout, func() { s.startGlobalWrite(s.pickRunningNode(region), func() { hasGlobalCommit = true }) })
	}
	s.scheduleUnlessDraining(regionCutDuration, func() {
		if !hasGlobalCommit {
			s.check(errors.New("no global write committed while the zones were down"))
		}
		s.startAllNodes()
		s.injectCut()
	})
}

// checkCommitsOfAllRegions requires that each region commits with each other home within commitWindow.
func (s *simulation) checkCommitsOfAllRegions() {
	for region := range s.topology.GetRegions().All() {
		for home := range s.topology.GetHomes().Without(region).All() {
			s.checkCommits(region, home, commitWindow)
		}
	}
}

// injectSlowLeader delays the links of the leader of a random stream.
func (s *simulation) injectSlowLeader() {
	streams := s.topology.ListStreams()
	s.delayNode(s.findLeader(streams[s.random.IntN(len(streams))]), 2+s.random.IntN(maxDelayStepCount-1))
}

// injectSlowGlobalLeader delays the links of the global log's leader by the maximum. It also silences the
// log of that node's region briefly, so that the others propose its removal to the slow leader.
func (s *simulation) injectSlowGlobalLeader() {
	slow := s.findLeader(txn.GlobalStream)
	s.delayNode(slow, maxDelayStepCount)
	s.network.isBlocked = func(m message.Message) bool {
		stream, err := feed.PeekStream(m)
		return m.Kind == message.MirrorBatches && err == nil && stream.Home == slow.region
	}
	s.scheduleUnlessDraining(homeSilenceDuration, func() { s.network.isBlocked = nil })
}

// delayNode delays the links of slow by stepCount times delayStep. It must hand over every group, and all
// regions must keep committing with each other.
func (s *simulation) delayNode(slow *node, stepCount int) {
	s.network.slowNode, s.network.slowNodeDelay = slow.id, 0
	// The delay grows in steps, since one gap above the election timeout would replace the leader.
	for step := range stepCount {
		s.scheduleUnlessDraining(time.Duration(step)*delayStep, func() { s.network.slowNodeDelay += delayStep })
	}
	s.scheduleUnlessDraining(handoverTimeout, func() {
		for _, replica := range slow.logs.GetStatus().Replicas {
			if replica.Leader == slow.id {
				slow.check(fmt.Errorf("it still leads stream %v with its links delayed by %v", replica.Stream, s.network.slowNodeDelay))
			}
		}
		s.checkCommitsOfAllRegions()
	})
	s.scheduleUnlessDraining(handoverTimeout+commitWindow+time.Millisecond, func() {
		s.network.slowNode = 0
		s.summary.CheckedCutCount++
		s.injectCut()
	})
}

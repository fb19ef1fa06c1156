package sim

import (
	"bytes"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
)

const (
	// longCutDuration outlasts an excerpt and the time for which a log keeps the IDs of its records.
	longCutDuration = 27 * time.Second
	// transferPageKeyCount makes a copy of a home take enough pages for faults to fall inside it.
	transferPageKeyCount = 4
)

// selectRetentionFault returns the function that injects the fault of a scenario past retention, or nil for any other scenario.
func (s *simulation) selectRetentionFault() func() {
	return map[Scenario]func(){
		LongCut: s.injectLongCut, StalledMirror: s.injectStalledMirror, RestartedCut: s.injectRestartedCut,
		UnreportedMirror: s.injectUnreportedMirror, RecoveredThirdRegion: s.injectRecoveredThirdRegion,
		CutUnderGlobalWrites: s.injectCutUnderGlobalWrites,
	}[s.options.Scenario]
}

// injectLongCut takes one region from the others for longer than the logs keep batches for it. Nodes on
// both sides restart during the cut, and while the regions copy each other's rows.
func (s *simulation) injectLongCut() {
	region, delay := s.pickRegion(s.topology.GetRegions()), 2*s.network.wideAreaDelay+s.drawDuration(time.Second)
	s.scheduleWritesInFlight(region, delay)
	s.schedule(delay, func() {
		others := s.topology.GetRegions().Without(region)
		switch s.random.IntN(8) {
		case 0:
			s.restartNodes(s.topology.ListRegionNodes(region), longCutDuration)
		case 1:
			s.network.isBlocked = func(m message.Message) bool {
				return s.topology.GetLocation(m.From).Region != s.topology.GetLocation(m.To).Region
			}
		case 2:
			s.cutLinks(txn.NewHomeSet(region), others, false)
		case 3:
			s.cutLinks(others, txn.NewHomeSet(region), false)
		case 4:
			// A second, short cut interrupts the copies.
			s.cutRegion(region)
			s.scheduleUnlessDraining(longCutDuration+s.drawDuration(7*time.Second), func() {
				s.cutRegion(s.pickRegion(s.topology.GetRegions()))
				s.schedule(s.drawDuration(8*time.Second), func() { s.network.isBlocked = nil })
			})
		default:
			s.cutRegion(region)
		}
		s.schedule(longCutDuration, func() { s.network.isBlocked = nil })
		for range s.random.IntN(4) {
			s.scheduleUnlessDraining(s.drawDuration(longCutDuration), s.restartRandomNodes)
			s.scheduleUnlessDraining(longCutDuration+s.drawDuration(10*time.Second), s.restartRandomNodes)
		}
		s.schedule(s.drawDuration(longCutDuration), func() { s.wipeZoneLogs(s.pickRegion(s.topology.GetRegions())) })
	})
}

// scheduleWritesInFlight submits writes to home within the round trip that ends after delay.
func (s *simulation) scheduleWritesInFlight(home txn.Home, delay time.Duration) {
	for range inFlightCount {
		s.schedule(delay-s.drawDuration(2*s.network.wideAreaDelay), func() { s.startWrite(s.pickNode(), home) })
	}
}

// removePageRows plants DropCopiedRows in a message.HomePageReply. A refusal or a summary stays as it is.
func removePageRows(m message.Message) message.Message {
	const pageKind = 2
	r := codec.NewReader(m.Public)
	// The reply starts with the round, home, seal and start key of its request.
	if _, _, _, _ = r.GetFixed64(), r.GetByte(), txn.DecodeSeal(&r), r.GetBytes(); r.GetByte() == pageKind {
		txn.DecodeKey(&r)
		w := codec.Writer(bytes.Clone(m.Public[:len(m.Public)-len(r.GetRemaining())]))
		w.PutCount(0)
		m.Public = w
	}
	return m
}

// restartRandomNodes restarts a node, a zone or a region.
func (s *simulation) restartRandomNodes() {
	n := s.pickNode()
	scopes := [][]txn.NodeID{{n.id}, s.topology.ListZoneNodes(n.region, s.topology.GetLocation(n.id).Zone), s.topology.ListRegionNodes(n.region)}
	s.restartNodes(scopes[s.random.IntN(len(scopes))], s.drawDuration(time.Second))
}

// restartNodes crashes those of ids that are up, and starts them after downtime.
func (s *simulation) restartNodes(ids []txn.NodeID, downtime time.Duration) {
	for _, id := range ids {
		if n := s.nodes[id-1]; n.executor != nil {
			n.crash()
			s.schedule(downtime, n.start)
		}
	}
}

// followHomeLogs subscribes the observer to the regions' logs in the name of their own replicas, since no
// mirror ever sees the batches in a gap.
func (s *simulation) followHomeLogs() {
	s.observer.send = func(m message.Message) {
		if stream := txn.DecodeStream(new(codec.NewReader(m.Public))); !s.topology.IsCrossRegion(stream.Home) {
			m.From = m.To
			s.network.send(m, s.nodes[m.To-1].receive)
		}
	}
	for _, stream := range s.topology.ListStreams() {
		if !s.topology.IsCrossRegion(stream.Home) {
			s.observer.subscribers[stream].Tick(s.now)
		}
	}
	s.schedule(10*time.Millisecond, s.followHomeLogs)
}

// isForObserver reports whether m answers a subscription of followHomeLogs.
func (s *simulation) isForObserver(m message.Message) bool {
	stream, err := feed.PeekStream(m)
	return err == nil && m.From == m.To && !s.topology.IsCrossRegion(stream.Home)
}

// buildTopology returns the layout of a run.
func (o *Options) buildTopology() (*placement.Topology, error) {
	var nodes []placement.Location
	for region := range o.RegionCount {
		zoneSize := o.NodesPerZone
		if o.HasUnequalRegions && region == 0 {
			zoneSize++
		}
		for i := range placement.ZonesPerRegion * zoneSize {
			nodes = append(nodes, placement.Location{Region: txn.Home(region), Zone: i / zoneSize})
		}
	}
	return placement.NewTopology([]string{"eu", "us", "br", "in", "jp", "au"}[:o.RegionCount], o.PartitionCount, nodes)
}

// getClientInterval returns the mean time between transactions. These clients ignore the quarantine, so
// during a long cut most of their transactions stay pending.
func (s *simulation) getClientInterval() time.Duration {
	if s.selectRetentionFault() != nil {
		return 8 * clientInterval
	}
	return clientInterval
}

package sim

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/storage/storagetest"
	"github.com/domicile-db/domicile/internal/txn"
)

// injectFault starts one random fault, schedules its end, and schedules the next fault.
func (s *simulation) injectFault() {
	if s.isDraining {
		return
	}
	if s.options.Defect == LoseSyncedWrites {
		s.rollBackAllDisks()
		return
	}
	if s.injectLogLoss() {
		return
	}
	location := s.topology.GetLocation(s.pickNode().id)
	scopes := [][]txn.NodeID{
		{s.pickNode().id},
		{s.pickNode().id, s.pickNode().id},
		s.topology.ListZoneNodes(location.Region, location.Zone),
		s.topology.ListRegionNodes(location.Region),
	}
	scope, duration := scopes[s.random.IntN(len(scopes))], s.drawDuration(2*time.Second)
	switch choice := s.random.IntN(10); {
	case choice == 0:
		for _, n := range s.nodes {
			n.crash()
		}
		s.schedule(duration/4, s.startAllNodes)
	case choice < 7:
		for _, id := range scope {
			s.nodes[id-1].crash()
			s.schedule(s.drawDuration(duration+1), s.nodes[id-1].start)
		}
	default:
		isolated := map[txn.NodeID]bool{}
		for _, id := range scope {
			isolated[id] = true
		}
		s.network.isolated = isolated
		s.schedule(duration, func() { s.network.isolated = nil })
	}
	s.schedule(500*time.Millisecond+s.drawDuration(3*time.Second), s.injectFault)
}

// rollBackAllDisks crashes every node in a second, and restarts it on the logs that it has now.
func (s *simulation) rollBackAllDisks() {
	for _, n := range s.nodes {
		older := n.logFiles.CrashClone(vfs.CrashCloneCfg{})
		s.schedule(time.Second, func() {
			n.crash()
			n.logFiles, n.storage = older, storagetest.Memory{}
		})
	}
	s.schedule(2*time.Second, s.startAllNodes)
}

func (s *simulation) startAllNodes() {
	for _, n := range s.nodes {
		n.start()
	}
}

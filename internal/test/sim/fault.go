package sim

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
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
	isPlanted := s.options.Defect == AcknowledgeBeforeSync
	if !isPlanted && s.injectLogLoss() {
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
	case choice == 0 || isPlanted:
		for _, n := range s.nodes {
			n.powerOff()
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
			n.powerOff()
			n.logFiles, n.storage = older, storagetest.Memory{}
		})
	}
	s.schedule(2*time.Second, s.startAllNodes)
}

// finishJobBeforeSync is the defect AcknowledgeBeforeSync, on a disk that takes 100 ms to sync.
func (n *node) finishJobBeforeSync(now txn.Time) {
	const syncDelay = 100 * time.Millisecond
	if n.simulation.now <= n.lateSyncAt {
		return
	}
	if job := n.logs.TakeJob(now); job != nil {
		n.logs.FinishJob(job)
		n.lateSyncAt = n.simulation.now.Add(syncDelay)
		n.schedule(syncDelay, func(txn.Time) { n.check(job.Run()) })
	}
}

// getLogCacheBytes is small, so that entries are read from files. AcknowledgeBeforeSync writes those late.
func (s *simulation) getLogCacheBytes() int {
	if s.options.Defect == AcknowledgeBeforeSync {
		return 1 << 20
	}
	return 8 << 10
}

func (s *simulation) startAllNodes() {
	for _, n := range s.nodes {
		n.start()
	}
}

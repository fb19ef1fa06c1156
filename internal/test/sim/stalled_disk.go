package sim

import (
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// injectStalledDisk stalls the disk of the leader of a random stream. It must hand over every group, and all
// regions must keep committing with each other. The stall ends with or without a crash.
func (s *simulation) injectStalledDisk() {
	streams := s.topology.ListStreams()
	stalled := s.findLeader(streams[s.random.IntN(len(streams))])
	stalled.isDiskStalled = true
	s.scheduleUnlessDraining(handoverTimeout, func() {
		for _, replica := range stalled.logs.GetStatus().Replicas {
			if replica.IsLeader {
				stalled.check(fmt.Errorf("it still leads stream %v with a stalled disk", replica.Stream))
			}
		}
		s.checkCommitsOfAllRegions()
	})
	s.schedule(handoverTimeout+commitWindow+time.Millisecond, func() {
		if !s.isDraining && s.random.IntN(2) == 0 {
			s.restartNodes([]txn.NodeID{stalled.id}, s.drawDuration(time.Second))
		}
		stalled.resumeDisk()
		s.scheduleUnlessDraining(0, func() {
			s.summary.CheckedCutCount++
			s.injectCut()
		})
	})
}

// scheduleDiskWrite is schedule for an event that a stalled disk delays. Delayed events keep their order.
func (n *node) scheduleDiskWrite(delay time.Duration, run func(now txn.Time)) {
	n.schedule(delay, func(now txn.Time) {
		if n.isDiskStalled {
			n.stalledWrites = append(n.stalledWrites, run)
		} else {
			run(now)
		}
	})
}

func (n *node) resumeDisk() {
	n.isDiskStalled = false
	for _, run := range n.stalledWrites {
		run(n.readClock(n.simulation.now))
	}
	n.stalledWrites = nil
}

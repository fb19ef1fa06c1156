package sim

import (
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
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
		s.checkReadsBeside(stalled)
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

// checkReadsBeside requires that the other gateways in the zone of stalled read its buckets within commitWindow.
func (s *simulation) checkReadsBeside(stalled *node) {
	for _, id := range s.topology.ListZoneNodes(stalled.region, s.topology.GetLocation(stalled.id).Zone) {
		if id == stalled.id {
			continue
		}
		calls := s.buildCalls(`SELECT count(*) FROM jobs WHERE home = $1`, stalled.region)
		t := &sqlTransaction{sqlRequest: sqlRequest{calls: calls, mode: gateway.ReadFresh, timeout: statementTimeout}}
		s.nodes[id-1].startSQLTransaction(t)
		s.scheduleUnlessDraining(commitWindow, func() {
			// A gateway with no free session does not start t.
			if t.node != nil && (!t.isFinished || t.err != nil) {
				s.check(fmt.Errorf("a read beside a stalled disk has not succeeded after %v: %v", commitWindow, t))
			}
		})
	}
}

// drawCheckpointDelay is drawDuration, shortened in the scenario StalledDisks so that only the stalled node exceeds Options.UnsavedBytes.
func (s *simulation) drawCheckpointDelay(limit time.Duration) time.Duration {
	if s.options.Scenario == StalledDisks && s.options.UnsavedBytes != 0 {
		limit /= 20
	}
	return s.drawDuration(limit)
}

// scheduleDiskWrite is schedule for an event that a stalled disk delays. Delayed events keep their order.
func (n *node) scheduleDiskWrite(delay time.Duration, run func(now txn.Time)) {
	if n.machineFault == slowDisk {
		delay += slowSyncDelay
	}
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

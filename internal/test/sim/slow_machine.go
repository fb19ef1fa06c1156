package sim

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// machineFault is a way in which one machine is slow, as in 'domicile dev'.
type machineFault uint8

const (
	noMachineFault machineFault = iota
	// throttledProcess stops the node for throttlePause of every throttlePeriod.
	throttledProcess
	// slowDisk adds slowSyncDelay to each write of a log or a checkpoint.
	slowDisk
	// lossyLinks delays lossRate of the node's messages, and those behind them on their link, by retransmissionTimeout.
	lossyLinks
)

const (
	throttlePause, throttlePeriod = 80 * time.Millisecond, 100 * time.Millisecond
	slowSyncDelay                 = 100 * time.Millisecond
	lossRate                      = 0.01
	retransmissionTimeout         = 200 * time.Millisecond
)

func (n *node) startMachineFault(fault machineFault) {
	n.machineFault = fault
	n.throttleProcess()
}

// measureThrottledTime returns for how long the process has been stopped since start.
func (n *node) measureThrottledTime(start txn.Time) (total time.Duration) {
	for _, stoppedAt := range n.throttleTimes {
		total += max(min(stoppedAt.Add(throttlePause), n.simulation.now).Sub(max(stoppedAt, start)), 0)
	}
	return total
}

func (n *node) throttleProcess() {
	if n.machineFault == throttledProcess {
		n.pausedUntil, n.throttleTimes = n.simulation.now.Add(throttlePause), append(n.throttleTimes, n.simulation.now)
		n.simulation.schedule(throttlePeriod, n.throttleProcess)
	}
}

// injectSlowMachine slows the leader of a random stream, or a random node. All regions must keep committing with each other.
func (s *simulation) injectSlowMachine() {
	streams := s.topology.ListStreams()
	slow := []*node{s.findLeader(streams[s.random.IntN(len(streams))]), s.pickNode()}[s.random.IntN(2)]
	slow.startMachineFault([]machineFault{throttledProcess, slowDisk, lossyLinks}[(int(s.options.Seed%3)+s.summary.CheckedCutCount)%3])
	s.scheduleUnlessDraining(handoverTimeout, s.checkCommitsOfAllRegions)
	s.schedule(handoverTimeout+commitWindow+time.Millisecond, func() {
		slow.machineFault = noMachineFault
		s.scheduleUnlessDraining(throttlePeriod, func() {
			s.summary.CheckedCutCount++
			s.injectCut()
		})
	})
}

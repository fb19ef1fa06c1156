package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// exclusionDelay is raftlog.Options.ExclusionDelay with Options.HasOldDisks.
	exclusionDelay = 2 * time.Second
	// resumeTimeout covers a verification and several elections.
	resumeTimeout = 4 * time.Second
)

func (s *simulation) getExclusionDelay() time.Duration {
	if s.options.HasOldDisks {
		return exclusionDelay
	}
	return 0
}

// injectOldDiskOrReboot applies one of two faults to the zones of a region, and schedules the next fault.
func (s *simulation) injectOldDiskOrReboot(restarted, running, absent []txn.NodeID) {
	s.isRestoringLogs = true
	if s.summary.RestoredLogCount > s.summary.OutageRebootCount*len(restarted) {
		s.rebootDuringOutage(restarted, absent)
		return
	}
	// No witness learns of the commits that the old disks lack.
	s.network.isolated = map[txn.NodeID]bool{}
	for _, id := range slices.Concat(restarted, running, absent) {
		s.network.isolated[id] = true
	}
	s.loseLogsBehindLaggingZone(restarted, running, absent, false)
}

// rebootDuringOutage reboots a zone once the zone absent has been excluded, and requires that it votes again without that.
func (s *simulation) rebootDuringOutage(rebooted, absent []txn.NodeID) {
	const rebootDelay = exclusionDelay + 2*time.Second
	s.restartNodes(absent, rebootDelay+resumeTimeout+time.Millisecond)
	for _, id := range rebooted {
		n := s.nodes[id-1]
		s.scheduleUnlessDraining(rebootDelay, func() {
			n.powerOff()
			n.start()
		})
		s.scheduleUnlessDraining(rebootDelay+resumeTimeout, func() {
			if count := n.logs.GetStatus().CountRejoiningReplicas(false); count > 0 {
				n.check(fmt.Errorf("%d log replicas have not resumed %v after a reboot", count, resumeTimeout))
			}
		})
	}
	s.scheduleUnlessDraining(rebootDelay+resumeTimeout, func() {
		s.summary.OutageRebootCount++
		s.isRestoringLogs = false
		s.schedule(witnessDelay, s.injectFault)
	})
}

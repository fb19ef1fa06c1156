package sim

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// settleDelay outlasts the crashes and cuts that earlier faults have started.
	settleDelay = 2 * time.Second
	// witnessDelay is enough for a witness to learn of a promise, or to report one, despite a lost message.
	witnessDelay = 800 * time.Millisecond
	markPath     = "mark"
)

// injectLogLoss now and then takes the log files from one zone, and schedules the next fault. It
// returns false if it leaves both to the caller.
func (s *simulation) injectLogLoss() bool {
	isPlanted := s.options.Defect == VoteWithEmptyDisk
	location := s.topology.GetLocation(s.pickNode().id)
	if s.random.IntN(4) > 0 && !isPlanted && !s.options.HasOldDisks {
		return false
	}
	if !s.hasAllLogs(location.Region) {
		s.schedule(s.drawDuration(300*time.Millisecond), s.injectFault)
		return true
	}
	listZone := func(offset int) []txn.NodeID {
		return s.topology.ListZoneNodes(location.Region, (location.Zone+offset)%3)
	}
	switch choice := s.random.IntN(3); {
	case s.options.HasOldDisks:
		s.injectOldDiskOrReboot(listZone(0), listZone(1), listZone(2))
	case choice == 0 || isPlanted:
		s.loseLogsBehindLaggingZone(listZone(0), listZone(1), listZone(2), true)
	case choice == 1 && (!s.options.RequiresSnapshot || s.summary.SnapshotCount > 0):
		// Another fault could destroy the remaining copy of what the old disk lacks, so none overlaps.
		s.isRestoringLogs = true
		s.schedule(settleDelay, func() { s.loseLogsBehindLaggingZone(listZone(0), listZone(1), listZone(2), false) })
	default:
		for _, id := range listZone(0) {
			s.replaceLogFiles(s.nodes[id-1], nil)
			s.schedule(s.drawDuration(time.Second), s.nodes[id-1].start)
		}
		s.schedule(s.drawDuration(time.Second), s.injectFault)
	}
	return true
}

// hasAllLogs reports whether every log replica of region is known to have what it acknowledged.
func (s *simulation) hasAllLogs(region txn.Home) bool {
	for _, id := range s.topology.ListRegionNodes(region) {
		if logs := s.nodes[id-1].logs; logs == nil || logs.GetStatus().CountRejoiningReplicas(true) > 0 {
			return false
		}
	}
	return true
}

// powerOff is a crash that also loses the mark.
func (n *node) powerOff() {
	n.crash()
	n.memoryFiles = vfs.NewMem()
}

// logBackup is a node's log files and its mark at one time.
type logBackup struct{ logFiles, memoryFiles *vfs.MemFS }

func (n *node) backUpLogs() *logBackup {
	backup := &logBackup{logFiles: n.logFiles.CrashClone(vfs.CrashCloneCfg{}), memoryFiles: vfs.NewMem()}
	_, err := vfs.Clone(n.memoryFiles, backup.memoryFiles, markPath, markPath)
	n.check(err)
	return backup
}

// replaceLogFiles stops n and gives it the log files of backup, or no files if that is nil.
func (s *simulation) replaceLogFiles(n *node, backup *logBackup) {
	currentMemory := n.memoryFiles
	n.powerOff()
	if backup == nil {
		n.logFiles = vfs.NewCrashableMem()
		s.summary.WipedLogCount++
		return
	}
	n.logFiles = backup.logFiles
	s.summary.RestoredLogCount++
	if s.options.Defect == KeepMarkOnDisk {
		n.memoryFiles = backup.memoryFiles
	} else if s.options.HasOldDisks && s.random.IntN(2) == 0 {
		n.memoryFiles = currentMemory
	}
}

// loseLogsBehindLaggingZone lets the zones losing and holding commit while lagging is down. Then holding
// stops, and losing returns without those commits, so that it and lagging would form a quorum.
func (s *simulation) loseLogsBehindLaggingZone(losing, holding, lagging []txn.NodeID, isWipe bool) {
	if s.isDraining {
		return
	}
	forEach := func(ids []txn.NodeID, run func(*node)) {
		for _, id := range ids {
			run(s.nodes[id-1])
		}
	}
	forEach(lagging, (*node).crash)
	oldFiles := map[txn.NodeID]*logBackup{}
	if !isWipe {
		forEach(losing, func(n *node) { oldFiles[n.id] = n.backUpLogs() })
	}
	// The two zones may first need an election.
	s.schedule(time.Second+witnessDelay, func() {
		if s.isDraining {
			return
		}
		forEach(holding, (*node).crash)
		forEach(losing, func(n *node) { s.replaceLogFiles(n, oldFiles[n.id]) })
		forEach(lagging, (*node).start)
		forEach(losing, (*node).start)
		s.schedule(time.Second+s.drawDuration(2*time.Second), func() {
			forEach(holding, (*node).start)
			s.isRestoringLogs = false
			if s.options.HasOldDisks {
				s.network.isolated = nil
			}
			s.schedule(witnessDelay, s.injectFault)
		})
	})
}

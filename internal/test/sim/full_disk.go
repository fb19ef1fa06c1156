package sim

import (
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// injectFullDisk fills the disks of a node, a zone or a region, and schedules the next such fault.
func (s *simulation) injectFullDisk() {
	location := s.topology.GetLocation(s.pickNode().id)
	scopes := [][]txn.NodeID{{s.pickNode().id}, s.topology.ListZoneNodes(location.Region, location.Zone), s.topology.ListRegionNodes(location.Region)}
	for _, id := range scopes[s.random.IntN(len(scopes))] {
		if n := s.nodes[id-1]; n.executor != nil {
			// The disk fills at any operation of a job: a creation, a write or a sync.
			n.remainingWriteCount = 1 + s.random.IntN(20)
		}
	}
	s.scheduleUnlessDraining(time.Second+s.drawDuration(2*time.Second), s.injectFullDisk)
}

// openLogFiles returns the file system of a boot's logs, which starts with free space.
func (n *node) openLogFiles() vfs.FS {
	if n.remainingWriteCount = 0; n.simulation.options.Scenario != FullDisks {
		return n.logFiles
	}
	return errorfs.Wrap(n.logFiles, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch {
		case n.remainingWriteCount == 0 || operation.Kind.ReadOrWrite() != errorfs.OpIsWrite || operation.Kind == errorfs.OpFileClose:
		case n.remainingWriteCount == 1:
			return syscall.ENOSPC
		default:
			n.remainingWriteCount--
		}
		return nil
	}))
}

// checkLogWrite stops the node after a write that found the disk full, and starts it again later.
func (n *node) checkLogWrite(err error) {
	if !errors.Is(err, syscall.ENOSPC) {
		n.check(err)
		return
	}
	s := n.simulation
	s.summary.FullDiskCount++
	s.restartNodes([]txn.NodeID{n.id}, s.drawDuration(time.Second))
}

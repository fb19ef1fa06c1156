package sim

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

// With Options.AddedSetCount, every region adds replica sets and then moves buckets at random, beside the faults of any
// scenario. After the load, it drains and drops the added sets.

const (
	// movePageKeyCount makes a copy take many pages.
	movePageKeyCount = 8
	// moveAbsenceTimeout is shorter than some faults, so that moves leave nodes behind.
	moveAbsenceTimeout = 1500 * time.Millisecond
)

// addReplicaSets starts the added nodes, and the moves.
func (s *simulation) addReplicaSets() {
	for region := range s.topology.GetRegions().All() {
		s.topology.SetZoneSize(region, s.topology.GetZoneSize(region)+s.options.AddedSetCount)
	}
	for id := len(s.nodes) + 1; id <= s.topology.GetNodeCount(); id++ {
		s.nodes = append(s.nodes, newNode(s, txn.NodeID(id)))
		s.nodes[id-1].start()
	}
	for region := range s.topology.GetRegions().All() {
		s.runWhen(func() bool { return s.hasAllCheckpoints(region) }, func() { s.driveMove(region, nil) })
	}
}

func (s *simulation) hasAllCheckpoints(region txn.Home) bool {
	for _, id := range s.topology.ListRegionNodes(region) {
		if state := s.nodes[id-1].storage.State; state == nil || string(state) == storage.IncompleteState {
			return false
		}
	}
	return true
}

// drawOwners spreads the buckets over a random subset of the first setCount replica sets.
func (s *simulation) drawOwners(setCount int) *placement.Owners {
	owners, members := new(placement.Owners), s.random.Perm(setCount)[s.random.IntN(setCount):]
	for bucket := range owners {
		owners[bucket] = uint16(members[s.random.IntN(len(members))])
	}
	return owners
}

// driveMove has a random node of region request target, and schedules the next request.
func (s *simulation) driveMove(region txn.Home, target *placement.Owners) {
	nodes := s.topology.ListRegionNodes(region)
	if n := s.nodes[nodes[s.random.IntN(len(nodes))]-1]; n.executor != nil && s.now >= n.pausedUntil {
		state := n.executor.GetBucketMaps().GetState(region)
		switch {
		case s.isDraining:
			target = placement.NewModuloOwners(s.topology.GetInitialZoneSize(region))
		case target == nil || state.Phase == placement.Copying && s.random.IntN(100) == 0:
			target = s.drawOwners(s.topology.GetZoneSize(region))
		case *state.Owners == *target:
			s.summary.SwitchCount++
			target = s.drawOwners(s.topology.GetZoneSize(region))
		}
		n.executor.RequestBucketMap(n.readClock(s.now), target)
	}
	s.schedule(100*time.Millisecond, func() { s.driveMove(region, target) })
}

// hasInitialOwners reports whether the map of the region of n is stable, and equal to its first.
func (n *node) hasInitialOwners() bool {
	state := n.executor.GetBucketMaps().GetState(n.region)
	return state.Phase == placement.Stable && *state.Owners == *placement.NewModuloOwners(n.simulation.topology.GetInitialZoneSize(n.region))
}

// dropReplicaSets stops the added nodes of a quiescent cluster, so that the checks find what only they have.
func (s *simulation) dropReplicaSets() (err error) {
	for _, n := range s.nodes {
		err = cmp.Or(err, n.checkNoForeignRows())
	}
	for region := range s.topology.GetRegions().All() {
		s.topology.SetZoneSize(region, s.topology.GetInitialZoneSize(region))
	}
	for _, n := range s.nodes[s.topology.GetNodeCount():] {
		n.crash()
	}
	s.nodes = s.nodes[:s.topology.GetNodeCount()]
	return err
}

func (n *node) checkNoForeignRows() (err error) {
	owners := n.executor.GetBucketMaps().GetZoneMap(n.id, n.executor.GetNewestEra())
	scanErr := n.storage.Scan(txn.Span{Start: txn.NewKey(0, 0), End: txn.NewKey(txn.Global, 0)}, false, false, func(stored storage.KeyVersion) bool {
		if owners.GetKeyOwner(stored.Key) != n.id {
			err = fmt.Errorf("node %d stores row %x, which it does not own", n.id, []byte(stored.Key))
		}
		return err == nil
	})
	return errors.Join(scanErr, err)
}

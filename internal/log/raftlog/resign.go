package raftlog

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Resign prepares this replica for a stop: it keeps voting and storing entries, but never campaigns again.
// If it leads, it hands over to the peer with the longest log among those that hear a quorum, and keeps
// leading if there is none. The owner calls it until it returns true, which means that it has handed over
// and knows the next leader, or has nothing to hand over.
func (g *Group) Resign() bool {
	state := &g.handover
	state.isResigning = true
	if g.node.BasicStatus().RaftState != raft.StateLeader {
		return !state.hasResigned || g.leader != 0 && g.leader != g.self
	}
	successor, _ := g.findEligiblePeer()
	if successor == 0 {
		return true
	}
	state.hasResigned = true
	g.handOver(successor, "the node is stopping")
	return false
}

// findEligiblePeer returns the peer with the longest log among those that offer to lead, or 0, and the number of those.
func (g *Group) findEligiblePeer() (peer txn.NodeID, eligibleCount int) {
	matchIndexes := map[txn.NodeID]uint64{}
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		matchIndexes[txn.NodeID(id)] = progress.Match
	})
	for _, d := range g.handover.distances {
		if d.quorumRoundTrip == 0 {
			continue
		}
		if eligibleCount++; matchIndexes[d.peer] > matchIndexes[peer] {
			peer = d.peer
		}
	}
	return peer, eligibleCount
}

func (g *Group) mayLead() bool {
	return g.rejoin.phase == PhaseActive && !g.handover.isResigning && g.measureDiskStall() == 0
}

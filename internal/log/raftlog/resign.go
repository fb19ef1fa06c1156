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
	matchIndexes := map[txn.NodeID]uint64{}
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		matchIndexes[txn.NodeID(id)] = progress.Match
	})
	var successor txn.NodeID
	for _, d := range state.distances {
		if d.quorumRoundTrip > 0 && matchIndexes[d.peer] > matchIndexes[successor] {
			successor = d.peer
		}
	}
	if successor == 0 {
		return true
	}
	state.hasResigned = true
	g.handOver(successor, "the node is stopping")
	return false
}

func (g *Group) mayLead() bool { return g.rejoin.phase == PhaseActive && !g.handover.isResigning }

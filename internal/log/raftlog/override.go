package raftlog

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// AcceptLoss is an operator's decision to continue from the longest log among the voters that are not in
// abandoned, although a longer one may have been committed. The replica still awaits all those voters. The
// decision does not outlive the process.
func (g *Group) AcceptLoss(abandoned []txn.NodeID) {
	if slices.Contains(abandoned, g.mark.exclusion.partner) {
		g.setExclusion(exclusion{})
	}
	if g.rejoin.phase == PhaseActive {
		return
	}
	g.logger.Warn("an operator has accepted the loss of commits", "phase", g.rejoin.phase, "abandoned_nodes", abandoned)
	g.enterPhase(PhaseVerifying)
	g.rejoin.isLossAccepted, g.rejoin.abandonedPeers = true, abandoned
	g.hasReportedLoss, g.hasWork = true, true
}

// ReplaceSuffix replaces the entries from firstIndex on by entries with the given sections, as the leader of a new term
// would. Like AcceptLoss, which must follow, it overrides the lost voters. The replica must have the longest log of the
// remaining ones, and no leader.
func (g *Group) ReplaceSuffix(firstIndex uint64, publicSections, personalSections [][]byte) error {
	previousTerm, err := g.log.Term(firstIndex - 1)
	if err != nil || firstIndex <= g.log.state.commit {
		return fmt.Errorf("cannot replace entry %d of a log that has committed %d of %d entries", firstIndex, g.log.state.commit, g.log.getLastIndex())
	}
	if g.rejoin.phase == PhaseCatchingUp {
		// The new entries would count as those of a leader that was elected without this replica.
		g.enterPhase(PhaseFencing)
	}
	self, term := uint64(g.self), g.computeRecoveryTerm(max(g.getTerm(), g.highestPromisedTerm), nil)
	m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: &self, To: &self, Term: &term, Index: new(firstIndex - 1), LogTerm: &previousTerm}
	for i, public := range publicSections {
		m.Entries = append(m.Entries, &raftpb.Entry{Term: &term, Index: new(firstIndex + uint64(i)), Data: joinSections(public, personalSections[i])})
	}
	defer g.recoverReadFailure()
	g.stepNode(m)
	g.failure = cmp.Or(g.failure, g.node.ForgetLeader(), g.processReady())
	return g.failure
}

// IsSynced reports whether all entries of the replica are durable.
func (g *Group) IsSynced() bool { return g.log.requiredJob <= g.store.finishedJob }

// voidPromises ends the loss of data that the operator has accepted. It returns a term above peerTerm and above
// every promise of this replica that it has heard of, which would otherwise report the loss again.
func (g *Group) voidPromises(peerTerm uint64) uint64 {
	g.log.setLossMark(false)
	return g.computeRecoveryTerm(max(peerTerm, g.getTerm(), g.highestPromisedTerm), g.rejoin.abandonedPeers)
}

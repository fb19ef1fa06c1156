package raftlog

import (
	"slices"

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

// voidPromises ends the loss of data that the operator has accepted. It returns a term above peerTerm and above
// every promise of this replica that it has heard of, which would otherwise report the loss again.
func (g *Group) voidPromises(peerTerm uint64) uint64 {
	g.log.setLossMark(false)
	return max(peerTerm, g.getTerm(), g.highestPromisedTerm) + 2
}

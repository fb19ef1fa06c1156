package raftlog

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Nothing on an old disk shows that it is old, so a started replica votes only on one of these proofs:
//
//   - The store has matched its mark, in which the replica is proven.
//   - Every peer has replied, but for an excluded one. The replica then acts as if it had the highest term
//     and log among them.
//   - A quorum of intact peers has replied. It then awaits a leader that they elect without it.
//
// No timeout replaces a proof, and evidence of lost data overrides each of them.

// evidenceDelay is how long a replica that has a proof still waits for its remaining peers and for a witness.
// They can expose what no proof covers: old disks in two zones, or a disk that has run on another machine.
const evidenceDelay = time.Second

// replySummary combines the replies to the queries of one phase.
type replySummary struct {
	highestTerm  uint64
	highestEntry entryID
	intactCount  int
	// hasHistory is set if a peer shows that the group is not new.
	hasHistory, hasEmptyPeer bool
}

func (state *rejoinState) summarizeReplies() (summary replySummary) {
	for _, reply := range state.replies {
		summary.hasHistory = summary.hasHistory || reply.term > initialTerm || reply.hasLostData
		summary.hasEmptyPeer, summary.highestTerm = summary.hasEmptyPeer || reply.term == 0, max(summary.highestTerm, reply.term)
		if reply.lastEntry.compare(summary.highestEntry) > 0 {
			summary.highestEntry = reply.lastEntry
		}
		if reply.isIntact {
			summary.intactCount++
		}
	}
	return summary
}

// isAwaited reports whether voter may share a commit with this replica, and has not replied in this phase.
func (g *Group) isAwaited(voter txn.NodeID) bool {
	isExempt := voter == g.self || slices.Contains(g.rejoin.abandonedPeers, voter) || g.rejoin.phase != PhaseFencing && g.isExclusionConfirmed(voter)
	hasReplied := slices.ContainsFunc(g.rejoin.replies, func(reply peerReply) bool { return reply.peer == voter })
	return !isExempt && (!hasReplied || g.isInLostFormerQuorum(voter))
}

func (g *Group) hasAllReplies() bool { return !slices.ContainsFunc(g.config.Voters, g.isAwaited) }

// ListAwaitedPeers returns the peers that a replica needs before it is active: those that have not replied,
// have no intact log to fence it, or have entries that it lacks. It is empty if the replica needs only a leader.
// An active replica without a leader may need its partner to release an exclusion.
func (g *Group) ListAwaitedPeers() []txn.NodeID {
	state := &g.rejoin
	if g.exclusion.isReleasing && g.leader == 0 && !state.phase.ignoresRaft() {
		return []txn.NodeID{g.mark.exclusion.partner}
	}
	if state.phase == PhaseActive || state.phase == PhaseCatchingUp {
		return nil
	}
	peers := slices.DeleteFunc(slices.Clone(g.config.Voters), func(voter txn.NodeID) bool { return !g.isAwaited(voter) })
	for _, reply := range state.replies {
		if state.phase == PhaseFencing && !reply.isIntact || state.phase == PhaseTrailing && reply.lastEntry.compare(g.log.getLastEntryID()) > 0 {
			peers = append(peers, reply.peer)
		}
	}
	return peers
}

func (g *Group) tickVerifying(now txn.Time, elapsed time.Duration) {
	state, term := &g.rejoin, g.getTerm()
	peers, isComplete := state.summarizeReplies(), g.hasAllReplies()
	hasHistory := peers.hasHistory || term > initialTerm
	// A new group starts in two steps: each voter stores initialTerm once it has seen that no voter is
	// further, and takes part once all have stored it. So an empty disk in a group with history was wiped.
	switch {
	case state.isLossAccepted:
	case term == 0 && hasHistory:
		g.reportLoss("the disk is empty and the group is not new")
		return
	case term == 0:
		if isComplete {
			g.raiseTerm(initialTerm)
			state.queryInterval = firstQueryInterval / 2
		}
		return
	case !hasHistory && (!isComplete || peers.hasEmptyPeer):
		return
	}
	if len(state.replies)+1 >= g.getQuorumSize() {
		state.waited += elapsed
	}
	// The peers may all have old disks too, and an election would hide that by raising the term.
	hasAllEvidence := len(state.replies) == len(g.config.Voters)-1 && (state.isWitnessed || len(g.config.Witnesses) == 0 || !hasHistory)
	switch {
	case !hasAllEvidence && state.waited < evidenceDelay:
		return
	case g.mark.isProven:
		g.enterPhase(PhaseActive)
	case isComplete:
		// A candidate syncs its term before it asks for votes, so no forgotten vote is in a higher one.
		g.startTrailing(peers.highestTerm, peers.highestEntry)
	case peers.intactCount >= g.getQuorumSize():
		g.startTrailing(peers.getFenceTerm(), entryID{term: peers.getFenceTerm()})
	default:
		return
	}
	g.startElectionTimer(now)
}

// startTrailing takes upper bounds of the term and of the last entry that the replica may have forgotten.
func (g *Group) startTrailing(term uint64, requiredEntry entryID) {
	if g.rejoin.isLossAccepted {
		term = g.voidPromises(term)
	}
	g.raiseTerm(term)
	g.mark.firstVoteTerm = term + 1
	g.rejoin.phase, g.rejoin.requiredEntry = PhaseTrailing, requiredEntry
}

func (g *Group) tickTrailing() {
	state := &g.rejoin
	// Every complete set of replies gives a valid bound, and a later one may be lower.
	highestEntry := state.summarizeReplies().highestEntry
	if g.hasAllReplies() && highestEntry.compare(state.requiredEntry) < 0 {
		state.requiredEntry = highestEntry
	}
	if !state.hasRequiredEntry && g.log.getLastEntryID().compare(state.requiredEntry) >= 0 && g.log.state.term == g.getTerm() {
		state.hasRequiredEntry, state.requiredJob = true, g.log.requiredJob
	}
	if g.canFinishTrailing() {
		g.enterPhase(PhaseActive)
	}
}

// canFinishTrailing reports whether the term and the entry of startTrailing are durable, as the mark will claim.
func (g *Group) canFinishTrailing() bool {
	return g.rejoin.hasRequiredEntry && g.rejoin.requiredJob <= g.store.finishedJob
}

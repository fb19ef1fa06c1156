package raftlog

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Raft assumes that a replica never forgets a vote or an acknowledged entry. This file keeps a replica
// that has forgotten one, because its disk is empty or old, from acting on the rest.
// journal/log-rejoin.md has the safety argument.

const (
	// firstQueryInterval doubles after each query, up to the heartbeat interval.
	firstQueryInterval = 2 * time.Millisecond
	// initialTerm is the term of a replica that has joined a new group. No leader has it.
	initialTerm = 1
)

// Phase says how far a replica is trusted.
type Phase uint8

// The phases. A replica without evidence of lost data goes from PhaseVerifying through PhaseTrailing
// to PhaseActive. Evidence takes it from any phase through PhaseFencing and PhaseCatchingUp.
const (
	// PhaseVerifying asks the peers what they know of this replica, and ignores Raft's messages.
	PhaseVerifying Phase = iota
	// PhaseTrailing may have acknowledged more than its log holds. It follows a leader, but votes only for
	// a log that has all of that.
	PhaseTrailing
	// PhaseFencing asks the peers for their terms, and ignores Raft's messages.
	PhaseFencing
	// PhaseCatchingUp follows leaders from the fence term on, and does not vote.
	PhaseCatchingUp
	// PhaseActive is an ordinary Raft voter.
	PhaseActive
)

func (p Phase) String() string {
	return [...]string{"verifying", "trailing", "fencing", "catching up", "active"}[p]
}

func (p Phase) ignoresRaft() bool { return p == PhaseVerifying || p == PhaseFencing }

func (p Phase) isQuerying() bool { return p != PhaseActive }

// entryID identifies the last entry of a log. Raft prefers the log with the higher one.
type entryID struct{ term, index uint64 }

func (id entryID) compare(other entryID) int {
	return cmp.Or(cmp.Compare(id.term, other.term), cmp.Compare(id.index, other.index))
}

func (l *groupLog) getLastEntryID() entryID {
	if len(l.records) == 0 {
		return entryID{term: l.snapshot.Term, index: l.snapshot.Index}
	}
	return entryID{term: l.getRecord(l.getLastIndex()).term, index: l.getLastIndex()}
}

// rejoinState is the state of the current Phase.
type rejoinState struct {
	phase Phase
	// nonce identifies this phase's queries, so that every counted reply was made after it began.
	nonce uint64
	// membershipVersion is Options.GetMembershipVersion as of nonce.
	membershipVersion uint64
	// replies has the newest reply of each peer that has replied.
	replies       []peerReply
	queriedAt     txn.Time
	queryInterval time.Duration
	// isWitnessed is set once a witness has replied.
	isWitnessed bool
	// waited is the time that counts toward evidenceDelay.
	waited time.Duration
	// requiredEntry is set in PhaseTrailing. Once the log has reached it, Job number requiredJob makes that durable.
	requiredEntry    entryID
	hasRequiredEntry bool
	requiredJob      uint64
	// isLossAccepted and abandonedPeers are set by AcceptLoss.
	isLossAccepted bool
	abandonedPeers []txn.NodeID
	// fenceTerm is set in PhaseCatchingUp.
	fenceTerm uint64
}

func (g *Group) enterPhase(phase Phase) {
	g.rejoin = rejoinState{phase: phase}
	g.restartQueries()
	g.followerCommit.confirmedIndex = g.log.getLastIndex()
	if phase != PhaseVerifying {
		g.mark.isProven, g.store.mark.isChanged = phase == PhaseActive, true
	}
}

func (g *Group) restartQueries() {
	state := &g.rejoin
	state.nonce, state.membershipVersion = g.config.Rand.Uint64(), g.store.getMembershipVersion()
	state.replies, state.queryInterval = nil, firstQueryInterval/2
}

// discardSupersededReplies queries the peers again after a move. A replica that had forgotten the move may
// hold a reply of the old incarnation, which says nothing of the votes and entries of the new one.
func (g *Group) discardSupersededReplies() {
	if g.rejoin.phase.isQuerying() && g.rejoin.membershipVersion != g.store.getMembershipVersion() {
		g.restartQueries()
	}
}

func (g *Group) startRejoin() {
	switch {
	case g.store.config.UnsafeTrustDisk:
		g.enterPhase(PhaseActive)
	case g.log.state.hasLostData:
		g.reportLoss("the files are older than the mark, corrupt files were set aside, or an earlier rejoin did not finish")
	default:
		g.enterPhase(PhaseVerifying)
	}
}

// GetPromise returns the newest promise that this replica has made since its start.
func (g *Group) GetPromise() Promise { return g.promise }

// CheckPromise takes the promise that a witness has recorded for this replica.
func (g *Group) CheckPromise(promise Promise) {
	g.rejoin.isWitnessed, g.hasWork = true, true
	g.checkPromise(promise)
}

// checkPromise makes the replica rejoin if its log does not cover promise.
func (g *Group) checkPromise(promise Promise) {
	g.highestPromisedTerm = max(g.highestPromisedTerm, promise.term)
	isLossKnown := g.rejoin.phase == PhaseFencing || g.rejoin.phase == PhaseVerifying && g.rejoin.isLossAccepted
	if !isLossKnown && !g.store.config.UnsafeTrustDisk && !g.log.coversPromise(promise) {
		g.reportOldDisk("another node has recorded a later vote or acknowledgement")
	}
}

// reportOldDisk starts a rejoin of this replica, and at their next Tick of all others in the Store.
func (g *Group) reportOldDisk(evidence string) {
	g.store.promises.isDiskOld = true
	g.reportLoss(evidence)
}

// reportLoss starts a rejoin. hardState.hasLostData is durable no later than any higher term, which would hide
// the evidence from the next start.
func (g *Group) reportLoss(evidence string) {
	g.logger.Warn("a log replica has lost data and will not vote until it has caught up",
		"evidence", evidence, "term", g.log.state.term, "last_index", g.log.getLastIndex())
	g.log.setLossMark(true)
	g.hasReportedLoss = true
	g.enterPhase(PhaseFencing)
	g.held = nil
	if status := g.node.BasicStatus(); status.RaftState != raft.StateFollower || status.Lead != 0 {
		g.raiseTerm(status.GetTerm() + 1)
	}
}

func (g *Group) getTerm() uint64 { return g.node.BasicStatus().GetTerm() }

// raiseTerm makes the replica a follower without a leader in term, unless it has reached term.
func (g *Group) raiseTerm(term uint64) {
	if term > g.getTerm() {
		// A follower adopts the term of this message and otherwise ignores it.
		g.stepNode(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(g.self)), To: new(uint64(g.self)), Term: &term})
	}
}

// admitMessage reports whether Raft may see a message from a peer.
func (g *Group) admitMessage(m *raftpb.Message) bool {
	phase, lastIndex := g.rejoin.phase, g.log.getLastIndex()
	if phase.ignoresRaft() {
		return false
	}
	switch kind := m.GetType(); kind {
	case raftpb.MsgHeartbeat:
		// A heartbeat's commit index is at most what this replica has acknowledged.
		if m.GetCommit() > lastIndex && m.GetTerm() >= g.getTerm() {
			g.reportOldDisk("the leader has an acknowledgement beyond the end of the log")
			return false
		}
		// Raft commits through that index without comparing entries. Only a new term makes the leader compare them.
		if phase == PhaseTrailing && !g.matchesLeaderThrough(m.GetCommit(), m.GetTerm()) {
			g.raiseTerm(m.GetTerm() + 1)
		}
	case raftpb.MsgAppResp:
		if g.role == raft.StateLeader && !m.GetReject() && m.GetIndex() > lastIndex && m.GetTerm() == g.getTerm() {
			g.reportLoss("a follower has committed entries beyond the end of the log")
			return false
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		candidateEntry := entryID{term: m.GetLogTerm(), index: m.GetIndex()}
		mayHaveVoted := kind == raftpb.MsgVote && m.GetTerm() < g.mark.firstVoteTerm
		if phase == PhaseCatchingUp || mayHaveVoted || candidateEntry.compare(g.rejoin.requiredEntry) < 0 {
			return false
		}
		// With the next case, this lets a term have a candidate only once a quorum durably has the term
		// before it. tickFencing depends on that.
		if kind == raftpb.MsgPreVote {
			g.raiseTerm(m.GetTerm() - 1)
		}
	case raftpb.MsgPreVoteResp:
		// Raft would count a delayed grant for its current term as one for the next.
		return m.GetReject() || m.GetTerm() > g.getTerm()
	default:
	}
	return true
}

// matchesLeaderThrough reports whether the log is known to equal that of the leader of term through index. An
// old disk may hold entries there that this leader had replaced.
func (g *Group) matchesLeaderThrough(index, term uint64) bool {
	entryTerm, _ := g.log.Term(index) // 0 for a missing entry
	return index <= g.log.state.commit || entryTerm == term || g.promise.term == term && g.promise.index >= index
}

// notePromise records a message whose contents have become durable.
func (g *Group) notePromise(m *raftpb.Message) {
	// The entries of an earlier term may have been replaced since the message was made.
	if m.GetReject() || m.GetTerm() != g.log.state.term {
		return
	}
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgVoteResp:
		g.promise = g.promise.merge(Promise{term: m.GetTerm(), vote: g.log.state.vote})
	case raftpb.MsgAppResp:
		entryTerm, _ := g.log.Term(m.GetIndex()) // 0 for a truncated entry
		g.promise = g.promise.merge(Promise{term: m.GetTerm(), index: m.GetIndex(), entryTerm: entryTerm})
		// That entry's leader was elected without this replica, so its log has every earlier commit.
		if g.rejoin.phase == PhaseCatchingUp && entryTerm >= g.rejoin.fenceTerm {
			g.logger.Info("a log replica has caught up and votes again", "term", m.GetTerm(), "index", m.GetIndex())
			g.log.setLossMark(false)
			g.enterPhase(PhaseActive)
		}
	default:
	}
}

// tickRejoin advances the phase. elapsed is the time since the last call, without stalls.
func (g *Group) tickRejoin(now txn.Time, elapsed time.Duration) {
	if g.store.promises.isDiskOld && !g.hasReportedLoss && !g.store.config.UnsafeTrustDisk {
		g.reportLoss("another log on the same disk has lost data")
	}
	g.discardSupersededReplies()
	switch g.rejoin.phase {
	case PhaseVerifying:
		g.tickVerifying(now, elapsed)
	case PhaseFencing:
		g.tickFencing()
	case PhaseCatchingUp:
		g.tickCatchingUp()
	default:
	}
	state := &g.rejoin
	if state.phase == PhaseTrailing {
		g.tickTrailing()
	}
	if state.phase.isQuerying() && now.HasElapsed(state.queriedAt, state.queryInterval) {
		state.queriedAt, state.queryInterval = now, min(2*state.queryInterval, g.config.HeartbeatInterval)
		g.sendQueries()
	}
}

func (g *Group) getQuorumSize() int { return len(g.config.Voters)/2 + 1 }

// meetsEveryQuorum reports whether any peerCount peers include a member of every quorum.
func (g *Group) meetsEveryQuorum(peerCount int) bool {
	return peerCount > len(g.config.Voters)-g.getQuorumSize()
}

// getFenceTerm returns a term above every term that has had a candidate, if the intact peers include a member of every quorum.
func (peers replySummary) getFenceTerm() uint64 { return peers.highestTerm + 2 }

// tickFencing moves to a term above every vote and acknowledgement that the replica may have lost.
// Its reply to the next heartbeat then ends the leader's term, and with it the leader's record of the
// lost acknowledgements.
func (g *Group) tickFencing() {
	peers := g.rejoin.summarizeReplies()
	if g.meetsEveryQuorum(peers.intactCount) {
		g.raiseTerm(peers.getFenceTerm())
		g.enterPhase(PhaseCatchingUp)
		g.rejoin.fenceTerm = peers.getFenceTerm()
	}
}

// tickCatchingUp ends the phase if no peer has a longer log. Rebooted peers may be trailing this replica's log,
// and then elect no other leader.
func (g *Group) tickCatchingUp() {
	peers := g.rejoin.summarizeReplies()
	if g.hasAllReplies() && g.meetsEveryQuorum(peers.intactCount) && g.log.getLastEntryID().compare(peers.highestEntry) >= 0 {
		g.log.setLossMark(false)
		g.startTrailing(max(peers.highestTerm, g.rejoin.fenceTerm-1), peers.highestEntry)
	}
}

func (g *Group) getRejoinDeadline() txn.Time {
	if g.canFinishTrailing() {
		return 0
	}
	if !g.rejoin.phase.isQuerying() {
		return txn.NoDeadline
	}
	return g.rejoin.queriedAt.Add(g.rejoin.queryInterval)
}

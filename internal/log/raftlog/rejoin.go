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
	// verificationTimeout is how long a started replica waits for its remaining peers, and for the
	// witnesses in other regions, once enough peers for a quorum have replied.
	verificationTimeout = time.Second
	// firstQueryInterval doubles after each query, up to the heartbeat interval.
	firstQueryInterval = 2 * time.Millisecond
	// trailingElectionCount is the length of PhaseTrailing in maximum election timeouts.
	trailingElectionCount = 4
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
	// PhaseTrailing has a shorter log than a peer had at the start. It follows a leader, but votes only
	// for a log as long as that peer's. This covers a loss too recent for any recorded promise.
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

func (p Phase) isQuerying() bool { return p == PhaseVerifying || p == PhaseFencing }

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
	// waited is the time that counts toward the phase's timeout.
	waited time.Duration
	// highestPeerEntry is set in PhaseTrailing, and fenceTerm in PhaseCatchingUp.
	highestPeerEntry entryID
	fenceTerm        uint64
}

func (g *Group) enterPhase(phase Phase) {
	g.rejoin = rejoinState{phase: phase, nonce: g.config.Rand.Uint64(), queryInterval: firstQueryInterval / 2}
	g.rejoin.membershipVersion = g.getMembershipVersion()
}

func (g *Group) getMembershipVersion() uint64 {
	if g.store.config.GetMembershipVersion == nil {
		return 0
	}
	return g.store.config.GetMembershipVersion()
}

// discardSupersededReplies queries the peers again after a move. A replica that had forgotten the move may
// hold a reply of the old incarnation, which says nothing of the votes and entries of the new one.
func (g *Group) discardSupersededReplies() {
	if previous := g.rejoin; previous.phase.isQuerying() && previous.membershipVersion != g.getMembershipVersion() {
		g.enterPhase(previous.phase)
		g.rejoin.isWitnessed = previous.isWitnessed
	}
}

func (g *Group) startRejoin() {
	switch {
	case g.store.config.UnsafeTrustDisk:
		g.enterPhase(PhaseActive)
	case g.log.state.hasLostData:
		g.reportLoss("an earlier rejoin did not finish, or corrupt files were set aside")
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
	if g.rejoin.phase != PhaseFencing && !g.store.config.UnsafeTrustDisk && !g.log.coversPromise(promise) {
		g.reportOldDisk("another node has recorded a later vote or acknowledgement")
	}
}

// reportOldDisk starts a rejoin of this replica, and at their next Tick of all others in the Store.
func (g *Group) reportOldDisk(evidence string) {
	g.store.promises.isDiskOld = true
	g.reportLoss(evidence)
}

// reportLoss starts a rejoin. The mark is durable no later than any higher term, which would hide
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
	if phase.isQuerying() {
		return false
	}
	switch kind := m.GetType(); kind {
	case raftpb.MsgHeartbeat:
		// A heartbeat's commit index is at most what this replica has acknowledged.
		if m.GetCommit() > lastIndex && m.GetTerm() >= g.getTerm() {
			g.reportOldDisk("the leader has an acknowledgement beyond the end of the log")
			return false
		}
	case raftpb.MsgAppResp:
		if g.role == raft.StateLeader && !m.GetReject() && m.GetIndex() > lastIndex && m.GetTerm() == g.getTerm() {
			g.reportLoss("a follower has committed entries beyond the end of the log")
			return false
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		candidateEntry := entryID{term: m.GetLogTerm(), index: m.GetIndex()}
		if phase == PhaseCatchingUp || candidateEntry.compare(g.rejoin.highestPeerEntry) < 0 {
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
	default:
	}
	state := &g.rejoin
	if state.phase == PhaseTrailing {
		// Without evidence of a loss, the peer with the longer log must not be needed for long.
		state.waited += elapsed
		if g.log.getLastEntryID().compare(state.highestPeerEntry) >= 0 || state.waited >= trailingElectionCount*g.config.MaxElectionTimeout {
			g.enterPhase(PhaseActive)
		}
	}
	if state.phase.isQuerying() && now.HasElapsed(state.queriedAt, state.queryInterval) {
		state.queriedAt, state.queryInterval = now, min(2*state.queryInterval, g.config.HeartbeatInterval)
		g.sendQueries()
	}
}

func (g *Group) getQuorumSize() int { return len(g.config.Voters)/2 + 1 }

func (g *Group) tickVerifying(now txn.Time, elapsed time.Duration) {
	state, term := &g.rejoin, g.getTerm()
	isComplete := len(state.replies) == len(g.config.Voters)-1
	hasHistory, hasEmptyPeer := term > initialTerm, false
	var highestTerm uint64
	var highestEntry entryID
	for _, reply := range state.replies {
		hasHistory = hasHistory || reply.term > initialTerm || reply.hasLostData
		hasEmptyPeer, highestTerm = hasEmptyPeer || reply.term == 0, max(highestTerm, reply.term)
		if reply.lastEntry.compare(highestEntry) > 0 {
			highestEntry = reply.lastEntry
		}
	}
	// A new group starts in two steps: each voter stores initialTerm once it has seen that no voter is
	// further, and takes part once all have stored it. So an empty disk in a group with history was wiped.
	switch {
	case term == 0 && hasHistory:
		g.reportLoss("the disk is empty and the group is not new")
		return
	case term == 0:
		if isComplete {
			g.raiseTerm(initialTerm)
			state.queryInterval = firstQueryInterval / 2
		}
		return
	case !hasHistory && (!isComplete || hasEmptyPeer):
		return
	}
	if len(state.replies)+1 >= g.getQuorumSize() {
		state.waited += elapsed
	}
	// The peers may all have old disks too, and an election would hide that by raising the term.
	isWitnessed := state.isWitnessed || !g.config.HasWitnesses || !hasHistory
	if isComplete && isWitnessed || state.waited >= verificationTimeout {
		g.raiseTerm(highestTerm)
		g.enterPhase(PhaseTrailing)
		g.rejoin.highestPeerEntry = highestEntry
		g.startElectionTimer(now)
	}
}

// tickFencing moves to a term above every vote and acknowledgement that the replica may have lost.
// Its reply to the next heartbeat then ends the leader's term, and with it the leader's record of the
// lost acknowledgements.
func (g *Group) tickFencing() {
	intactCount, highestTerm := 0, uint64(0)
	for _, reply := range g.rejoin.replies {
		if highestTerm = max(highestTerm, reply.term); reply.isIntact {
			intactCount++
		}
	}
	// So many peers include a member of every quorum. No term above highestTerm+1 has had a candidate.
	if intactCount > len(g.config.Voters)-g.getQuorumSize() {
		g.raiseTerm(highestTerm + 2)
		g.enterPhase(PhaseCatchingUp)
		g.rejoin.fenceTerm = highestTerm + 2
	}
}

func (g *Group) getRejoinDeadline() txn.Time {
	if !g.rejoin.phase.isQuerying() {
		return txn.NoDeadline
	}
	return g.rejoin.queriedAt.Add(g.rejoin.queryInterval)
}

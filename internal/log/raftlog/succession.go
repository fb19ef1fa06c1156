package raftlog

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// This file elects the next leader after a handover, without an election timeout. A slow leader knows its
// followers' logs only as of one slow round trip ago, so the successor that it names may be unable to win.
// That one then names the peer with the longest log. Notices only shorten timeouts, so safety does not depend on them.

type successionState struct {
	// endedTerm is the newest term whose leader is known to have handed over.
	endedTerm uint64
	// successors lists the replicas that notices have named for endedTerm.
	successors []txn.NodeID
	// namedAt is when this replica was named as the successor of endedTerm, or 0.
	namedAt txn.Time
	// alternative is the peer with the longest log among those that have rejected its pre-votes since, or 0.
	alternative    txn.NodeID
	alternativeEnd entryID
}

// handOver ends this replica's term, and asks successor to campaign. Raft's own transfer would refuse
// proposals for one and a half of the slow round trips. If every notice is lost, the followers time out.
func (g *Group) handOver(successor txn.NodeID, reason string) {
	g.logger.Info("a leader hands over", "reason", reason, "successor", successor, "quorum_round_trip", g.measureQuorumRoundTrip())
	g.sendToPeers(message.HandoverNotice, g.encodeHandoverNotice(g.getTerm(), successor))
	g.timer.handoverDelay = g.measureQuorumRoundTrip() + g.config.MaxElectionTimeout
	g.raiseTerm(g.getTerm() + 1)
}

func (g *Group) encodeHandoverNotice(term uint64, successor txn.NodeID) (w codec.Writer) {
	w.PutUint(uint64(g.config.ID))
	w.PutUint(term)
	w.PutUint(uint64(successor))
	return w
}

// isSuccessionOpen reports whether this replica knows of no leader and no candidate after endedTerm. The
// previous leader spreads the next term without either.
func (g *Group) isSuccessionOpen() bool {
	status, endedTerm := g.node.BasicStatus(), g.succession.endedTerm
	return status.GetTerm() == endedTerm || status.GetTerm() == endedTerm+1 && status.Lead == 0 && status.GetVote() == 0
}

func (g *Group) receiveHandoverNotice(now txn.Time, m message.Message) error {
	r := codec.NewReader(m.Public)
	_, term, successor := r.GetUint(), r.GetUint(), txn.NodeID(r.GetUint())
	if !slices.Contains(g.config.Voters, successor) {
		r.Fail()
	}
	if err := r.Finish(); err != nil {
		return fmt.Errorf("handover notice for group %#x: %w", g.config.ID, err)
	}
	state := &g.succession
	if term == g.getTerm() && term > state.endedTerm {
		*state = successionState{endedTerm: term}
	}
	if term != state.endedTerm || !g.isSuccessionOpen() || slices.Contains(state.successors, successor) {
		return nil
	}
	state.successors = append(state.successors, successor)
	if successor == g.self {
		state.namedAt, g.timer.isEager, g.timer.timeout = now, true, 0
	} else {
		// The successor's own notice may have been lost.
		g.config.Send(message.Message{To: successor, Kind: message.HandoverNotice, Public: g.encodeHandoverNotice(term, successor)})
	}
	if !g.timer.isEager {
		// Two successions outlast an election timeout, and a campaign beside the second would split the vote.
		g.measureSilence(now)
		g.resetElectionTimer()
	}
	g.hasWork = true
	return g.node.ForgetLeader()
}

// observePreVoteResponse notes the sender as an alternative. A rejection holds the end of its log if it may lead.
func (g *Group) observePreVoteResponse(m *raftpb.Message) {
	state, peer, end := &g.succession, txn.NodeID(m.GetFrom()), entryID{term: m.GetLogTerm(), index: m.GetIndex()}
	if state.namedAt == 0 || peer == g.timer.lastLeader || end.compare(g.log.getLastEntryID()) <= 0 || end.compare(state.alternativeEnd) <= 0 {
		return
	}
	for _, d := range g.handover.distances {
		if d.peer == peer && d.quorumRoundTrip > 0 && g.measureQuorumRoundTrip() >= g.computeSuccessorLimit(d.quorumRoundTrip) {
			state.alternative, state.alternativeEnd = peer, end
		}
	}
}

// tryPassSuccession names the alternative as the successor, if this replica has not won a pre-vote in the time
// that a quorum needs to answer.
func (g *Group) tryPassSuccession(now txn.Time) bool {
	state := &g.succession
	if state.alternative == 0 || !g.isSuccessionOpen() || !now.HasElapsed(state.namedAt, g.measureQuorumRoundTrip()+g.config.HeartbeatInterval/2) {
		return false
	}
	g.logger.Info("a successor names a replica with a longer log", "successor", state.alternative)
	g.sendToPeers(message.HandoverNotice, g.encodeHandoverNotice(state.endedTerm, state.alternative))
	return true
}

package raftlog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Raft keeps a leader for as long as its messages keep arriving, however late. This file moves the
// leadership to a replica that is much closer to a quorum (journal/slow-leader.md).

const (
	// probeHeartbeatCount is the time between two rounds of probes, in heartbeat intervals.
	probeHeartbeatCount = 4
	// sampleLifetimeRounds is the number of rounds for which a probe's reply is used.
	sampleLifetimeRounds = 3
	// The probes grow with the square of the voters. With more than maxFullProbeVoterCount, a follower sends them
	// only once in sampleLifetimeRounds, which still refreshes its reply before slowRoundCount rounds have passed.
	maxFullProbeVoterCount = 9
	// slowRoundCount is the number of consecutive rounds in which a leader must have a better successor.
	slowRoundCount = 5
	// handoverInterval is the shortest time between two handovers of one replica. It bounds the elections
	// if the load of leading is what makes a replica slow.
	handoverInterval = 20 * time.Second
)

// peerDistance is the newest reply of a peer to a probe.
type peerDistance struct {
	peer      txn.NodeID
	round     int
	roundTrip time.Duration
	// quorumRoundTrip is the peer's own result of measureQuorumRoundTrip, or 0 if it cannot lead.
	quorumRoundTrip time.Duration
	// probedAt is the time of the first probe after this reply, or 0.
	probedAt txn.Time
	// wasOverdue is set if this reply was overdue. Until the others arrive, their old samples hide a new delay.
	wasOverdue bool
	// reportsOutlier is the peer's isTailOutlier of this replica. hasHandedOver is set for handoverInterval after its own handover.
	reportsOutlier, hasHandedOver bool
}

type handoverState struct {
	// distances is in ascending order of roundTrip.
	distances              []peerDistance
	round, slowRounds      int
	probedAt, handedOverAt txn.Time
	// wereRepliesOverdue is areRepliesOverdue as of the last round.
	wereRepliesOverdue bool
	// wasCutFromRegion is isCutFromRegion as of the last round.
	wasCutFromRegion bool
	// isResigning is set by the first call of Resign, and hasResigned by one that hands over.
	isResigning, hasResigned bool
	tail                     tailState
}

func (g *Group) getProbeDeadline() txn.Time {
	// All groups of a node probe at the same times, so that their messages travel together.
	return g.handover.probedAt.GetNextMultiple(probeHeartbeatCount * g.config.HeartbeatInterval).Add(g.handover.tail.probePhase)
}

// measureQuorumRoundTrip returns the time in which this replica hears a quorum, or 0 if it hears none.
func (g *Group) measureQuorumRoundTrip() time.Duration {
	if index := g.getQuorumSize() - 2; index >= 0 && index < len(g.handover.distances) {
		return g.handover.distances[index].roundTrip
	}
	return 0
}

func (g *Group) tickHandover(now txn.Time) {
	state := &g.handover
	if state.probedAt <= now && now < g.getProbeDeadline() {
		return
	}
	state.probedAt, state.round, state.wereRepliesOverdue = now, state.round+1, g.areRepliesOverdue()
	g.startTailRound(now)
	state.distances = slices.DeleteFunc(state.distances, func(d peerDistance) bool { return state.round-d.round > sampleLifetimeRounds })
	if g.role == raft.StateLeader || len(g.config.Voters) <= maxFullProbeVoterCount || state.round%sampleLifetimeRounds == 1 {
		var w codec.Writer
		w.PutUint(uint64(g.config.ID))
		w.PutInt(int64(now))
		g.sendToPeers(message.DistanceProbe, w)
		for i := range state.distances {
			state.distances[i].probedAt = cmp.Or(state.distances[i].probedAt, now)
		}
	}

	if g.tryHandOverAcrossCut() {
		return
	}
	successor := g.findSuccessor()
	// While a delay grows, the replies are overdue, and arrive further apart than their lifetime. Those rounds are slow too.
	isAwaitingReplies := state.wereRepliesOverdue || state.slowRounds > 0 && g.role == raft.StateLeader && g.measureQuorumRoundTrip() == 0
	state.slowRounds++
	if successor == 0 && !isAwaitingReplies {
		state.slowRounds = 0
	}
	reason := "the leader is slow"
	if successor == 0 || state.slowRounds < slowRoundCount {
		successor, reason = g.findTailSuccessor(), "the leader often stalls"
	}
	if successor != 0 && now.HasElapsed(state.handedOverAt, handoverInterval) && (g.config.IsCatchingUp == nil || !g.config.IsCatchingUp()) {
		state.slowRounds, state.handedOverAt = 0, now
		g.handOver(successor, reason)
	}
}

// isCutFromRegion reports whether no other voter of GroupConfig.RegionVoters answers. The gateways in their zones may then
// have no path to this replica, since a detour between two nodes of one region never leaves it.
func (g *Group) isCutFromRegion() bool {
	return g.config.RegionVoters != nil &&
		!slices.ContainsFunc(g.handover.distances, func(d peerDistance) bool { return slices.Contains(g.config.RegionVoters, d.peer) })
}

// tryHandOverAcrossCut ends the term of a leader that is cut from its region in two consecutive rounds. It keeps its
// quorum through the other regions, so no election would replace it.
func (g *Group) tryHandOverAcrossCut() bool {
	wasCut := g.handover.wasCutFromRegion
	if g.handover.wasCutFromRegion = g.isCutFromRegion(); !wasCut || !g.handover.wasCutFromRegion || g.node.BasicStatus().RaftState != raft.StateLeader {
		return false
	}
	successor, _ := g.findEligiblePeer()
	if successor != 0 {
		g.handOver(successor, "the other zones of the region do not answer")
	}
	return successor != 0
}

// IsHandoverPending reports whether this leader will soon be replaced unless its links recover: it has a better
// successor, no quorum has answered its last two heartbeats, or its probes are overdue. It is current as of the last Tick.
func (g *Group) IsHandoverPending() bool {
	return g.quorumTimer.silence > 2*g.config.HeartbeatInterval || g.areRepliesOverdue() ||
		g.findSuccessor() != 0 && g.tickedAt.HasElapsed(g.handover.handedOverAt, handoverInterval)
}

func (g *Group) isReplyOverdue(now txn.Time, d peerDistance) bool {
	return d.probedAt != 0 && now.Sub(d.probedAt) > d.roundTrip+g.config.HeartbeatInterval
}

// areRepliesOverdue reports whether this replica leads, and most peers have taken a heartbeat interval longer
// than before to answer a probe. That shows a new delay one slow round trip before a reply measures it.
func (g *Group) areRepliesOverdue() bool {
	if g.role != raft.StateLeader {
		return false
	}
	state, overdueCount := &g.handover, 0
	for _, d := range state.distances {
		if d.wasOverdue || g.isReplyOverdue(g.tickedAt, d) {
			overdueCount++
		}
	}
	// The samples of the overdue peers expire before a very slow reply arrives.
	return 2*overdueCount > len(state.distances) || state.wereRepliesOverdue && g.measureQuorumRoundTrip() == 0
}

// findSuccessor returns the peer that is closest to a quorum, if this replica leads and takes more than
// twice as long as that peer plus half a heartbeat interval. Otherwise it returns 0.
func (g *Group) findSuccessor() (successor txn.NodeID) {
	if g.role != raft.StateLeader {
		return 0
	}
	limit := g.computeSuccessorLimit(g.measureQuorumRoundTrip())
	for _, d := range g.handover.distances {
		if d.quorumRoundTrip > 0 && d.quorumRoundTrip < limit {
			successor, limit = d.peer, d.quorumRoundTrip
		}
	}
	return successor
}

// computeSuccessorLimit returns the quorum round trip below which a peer replaces a leader with leaderRoundTrip.
func (g *Group) computeSuccessorLimit(leaderRoundTrip time.Duration) time.Duration {
	return (leaderRoundTrip - g.config.HeartbeatInterval/2) / 2
}

func (g *Group) receiveDistanceProbe(m message.Message) error {
	r := codec.NewReader(m.Public)
	_, sentAt := r.GetUint(), r.GetInt()
	if err := r.Finish(); err != nil {
		return fmt.Errorf("probe for group %#x: %w", g.config.ID, err)
	}
	var quorumRoundTrip time.Duration
	if g.mayLead() && g.diskTimer.remainingRecovery == 0 && !g.isCutFromRegion() {
		quorumRoundTrip = g.measureQuorumRoundTrip()
	}
	var w codec.Writer
	w.PutUint(uint64(g.config.ID))
	w.PutInt(sentAt)
	w.PutInt(int64(quorumRoundTrip))
	w.PutBool(g.isTailOutlier(m.From))
	w.PutBool(!g.tickedAt.HasElapsed(g.handover.handedOverAt, handoverInterval))
	g.config.Send(message.Message{To: m.From, Kind: message.DistanceReply, Public: w})
	return nil
}

func (g *Group) receiveDistanceReply(now txn.Time, m message.Message) error {
	r := codec.NewReader(m.Public)
	_, sentAt, quorumRoundTrip := r.GetUint(), txn.Time(r.GetInt()), time.Duration(r.GetInt())
	reportsOutlier, hasHandedOver := r.GetBool(), r.GetBool()
	if err := r.Finish(); err != nil {
		return fmt.Errorf("probe reply for group %#x: %w", g.config.ID, err)
	}
	state := &g.handover
	added := peerDistance{peer: m.From, round: state.round, roundTrip: max(now.Sub(sentAt), time.Microsecond), quorumRoundTrip: quorumRoundTrip}
	added.reportsOutlier, added.hasHandedOver = reportsOutlier, hasHandedOver
	g.addTailSample(added)
	added.wasOverdue = slices.ContainsFunc(state.distances, func(d peerDistance) bool { return d.peer == m.From && g.isReplyOverdue(now, d) })
	state.distances = append(slices.DeleteFunc(state.distances, func(d peerDistance) bool { return d.peer == m.From }), added)
	slices.SortStableFunc(state.distances, func(a, b peerDistance) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	return nil
}

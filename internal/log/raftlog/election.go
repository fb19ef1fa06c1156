package raftlog

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Timing holds the timers of a group.
type Timing struct {
	HeartbeatInterval time.Duration
	// A follower stops supporting a silent leader after MinElectionTimeout, and campaigns after a
	// random time between the two timeouts. A leader steps down when it has not heard a quorum during
	// a period of twice MaxElectionTimeout.
	MinElectionTimeout, MaxElectionTimeout time.Duration
}

// electionTimer replaces the election timer of etcd Raft, whose jitter cannot be seeded. Only a
// leader calls RawNode.Tick, which then only sends heartbeats and checks the quorum. For a follower,
// ForgetLeader ends the lease that makes it ignore vote requests, and Campaign starts a pre-vote.
type electionTimer struct {
	tickedAt, heartbeatAt txn.Time
	// silence is the time without a leader. Time during which this process was stalled does not
	// count, since the leader's messages may still be in the socket buffers.
	silence, timeout time.Duration
	// steadyMessageCount is the number of the leader's messages since its last gap. reduction is what that takes from the timeouts.
	steadyMessageCount int
	reduction          time.Duration
	// announcedStall is what remains of the time that the leader has exempted from silence.
	announcedStall time.Duration
	// isEager is set on the preferred leader from its start, and on a leader from the end of its term,
	// until it learns of a leader.
	isEager    bool
	lastLeader txn.NodeID
	// handoverDelay is set from a handover until the end of the leadership, and postpones the next campaign.
	handoverDelay time.Duration
	// voteRequests is what this replica has sent as a candidate, most recently at requestedAt.
	voteRequests []*raftpb.Message
	requestedAt  txn.Time
}

func (g *Group) startElectionTimer(now txn.Time) {
	g.timer.tickedAt = now
	g.resetElectionTimer()
	if g.timer.isEager = g.config.PreferredLeader == g.self; g.timer.isEager {
		g.timer.timeout = 0
	} else {
		g.timer.timeout += g.config.MinElectionTimeout
	}
}

// measureExcessRoundTrip returns the part of the round trip to a quorum that the timeouts of a cross-region group do not
// allow for. Without it a candidate would time out before its votes arrive, and a voter before the winner's first entry.
func (g *Group) measureExcessRoundTrip() time.Duration {
	if g.config.QuorumTimeout == 0 || g.config.RegionVoters == nil {
		return 0
	}
	return max(min(g.measureQuorumRoundTrip(), 2*g.config.MaxElectionTimeout)-g.config.MinElectionTimeout/2, 0)
}

func (g *Group) resetElectionTimer() {
	g.timer.silence, g.timer.reduction, g.timer.timeout = 0, 0, g.config.MinElectionTimeout+g.measureExcessRoundTrip()
	if g.config.GetCampaignDelay != nil {
		g.timer.timeout += g.config.GetCampaignDelay(cmp.Or(g.timer.lastLeader, g.config.PreferredLeader))
	}
	// Two candidates that disagree on the last leader may have equal delays, and must not split every vote.
	if g.config.GetCampaignDelay == nil || g.role != raft.StateFollower {
		g.timer.timeout += time.Duration(g.config.Rand.Int64N(int64(g.config.MaxElectionTimeout-g.config.MinElectionTimeout) + 1))
	}
}

// observeLeaderMessage restarts the timer. It is shorter after a long run of messages that were each far less than a heartbeat
// interval apart, which neither an idle log nor an overloaded machine produces.
func (g *Group) observeLeaderMessage(now txn.Time) {
	const minSteadyMessageCount = 100
	timer := &g.timer
	g.measureSilence(now)
	if timer.steadyMessageCount++; timer.silence >= g.config.HeartbeatInterval*4/5 {
		timer.steadyMessageCount = 0
	}
	g.resetElectionTimer()
	if timer.steadyMessageCount >= minSteadyMessageCount {
		timer.reduction = g.config.SteadyTimeoutReduction
		timer.timeout -= timer.reduction
	}
}

// measureElapsed returns the time since then, of which a stall counts as two heartbeat intervals.
func (g *Group) measureElapsed(now, then txn.Time) time.Duration {
	return min(max(now.Sub(then), 0), 2*g.config.HeartbeatInterval)
}

// measureSilence returns the time since the last call, and adds it to the silence unless the leader has
// announced it.
func (g *Group) measureSilence(now txn.Time) time.Duration {
	timer := &g.timer
	elapsed := g.measureElapsed(now, timer.tickedAt)
	exempt := min(elapsed, timer.announcedStall)
	timer.tickedAt, timer.announcedStall, timer.silence = now, timer.announcedStall-exempt, timer.silence+elapsed-exempt
	return elapsed
}

func (g *Group) tickElectionTimer(now txn.Time) error {
	timer, interval := &g.timer, g.config.HeartbeatInterval
	g.tickQuorumTimer(g.measureSilence(now))
	if g.role == raft.StateLeader {
		if now.HasReachedMultiple(timer.heartbeatAt, interval) {
			timer.heartbeatAt, g.hasWork = now, true
			g.node.Tick()
		}
		return nil
	}
	g.repeatVoteRequests(now)
	switch {
	// Campaign reads all committed, unapplied entries at once. After a restart those are the whole retained log.
	case timer.silence >= timer.timeout && g.log.appliedIndex >= g.log.state.commit:
		g.resetElectionTimer()
		if timer.isEager && g.tryPassSuccession(now) {
			timer.isEager = false
			return nil
		}
		if timer.isEager {
			// A pre-vote disturbs nobody. A real vote changes the role, which resets the timeout.
			timer.timeout = interval
		}
		g.hasWork = true
		if !g.mayLead() {
			return g.node.ForgetLeader()
		}
		return g.node.Campaign()
	case timer.silence >= g.config.MinElectionTimeout-timer.reduction && g.leader != 0:
		g.hasWork = true
		return g.node.ForgetLeader()
	}
	return nil
}

// repeatVoteRequests keeps a lost request or vote from costing another election timeout. Raft sends each only once.
func (g *Group) repeatVoteRequests(now txn.Time) {
	timer := &g.timer
	if g.role != raft.StateCandidate || !g.mayLead() {
		timer.voteRequests = nil
	} else if now.HasElapsed(timer.requestedAt, g.config.HeartbeatInterval) {
		timer.requestedAt = now
		for _, request := range timer.voteRequests {
			g.config.Send(encodeMessage(g.config.ID, g.promise, request))
		}
	}
}

func (g *Group) getElectionDeadline() txn.Time {
	timer := &g.timer
	if g.role == raft.StateLeader {
		return timer.heartbeatAt.GetNextMultiple(g.config.HeartbeatInterval)
	}
	limit := timer.timeout
	if g.leader != 0 {
		limit = g.config.MinElectionTimeout - timer.reduction
	}
	// The extra microsecond rounds the remaining time up to the clock's resolution.
	return min(timer.tickedAt.Add(limit-timer.silence+time.Microsecond), timer.tickedAt.GetNextMultiple(g.config.HeartbeatInterval))
}

// observeRole records a change of role or leader.
func (g *Group) observeRole(state *raft.SoftState) {
	if state.RaftState == raft.StateCandidate || g.role == raft.StateLeader {
		g.resetElectionTimer()
	}
	if state.RaftState == raft.StateLeader {
		// The first responses take a whole round trip.
		g.quorumTimer.announcedStall = max(g.quorumTimer.announcedStall, g.measureExcessRoundTrip())
	}
	// A rejoining replica ends the term, and the group is best served by the same leader at once.
	if g.timer.handoverDelay > 0 {
		g.timer.timeout, g.timer.handoverDelay = g.timer.timeout+g.timer.handoverDelay, 0
	} else if g.role == raft.StateLeader && state.Lead == 0 {
		g.timer.isEager, g.timer.timeout = true, 0
	}
	g.role, g.leader = state.RaftState, txn.NodeID(state.Lead)
	g.timer.lastLeader = cmp.Or(g.leader, g.timer.lastLeader)
	g.timer.isEager = g.timer.isEager && g.leader == 0
}

package raftlog

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/domicile-db/domicile/internal/base/latency"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A leader that stalls for part of the time is fast in many probes, and in all that it sends itself, yet it sets the tail
// of the commit latency. So in a group of three, each follower compares the tail of its round trips to the leader with that
// to the other follower. The leader hands over once both report it as an outlier (journal/slow-machines.md).

const (
	regionalVoterCount = 3
	// The tail is the third highest of the last 16 samples, so neither one stall nor two move a leader.
	tailSampleCount, tailPercent = 16, 85
	// probePhaseStep shifts each round, so that the probes meet every phase of a periodic stall.
	probePhaseStep = 37 * time.Millisecond
)

// tailState is empty unless the group has regionalVoterCount voters.
type tailState struct {
	// roundTrips is parallel to GroupConfig.Voters.
	roundTrips []latency.Window
	// probePhase postpones the next round.
	probePhase time.Duration
}

func (g *Group) startTailRound(now txn.Time) {
	if len(g.config.Voters) != regionalVoterCount {
		return
	}
	state, interval := &g.handover.tail, probeHeartbeatCount*g.config.HeartbeatInterval
	for len(state.roundTrips) < regionalVoterCount {
		state.roundTrips = append(state.roundTrips, latency.NewWindow(tailSampleCount))
	}
	roundNumber := int64(now.Sub(0) / interval)
	state.probePhase = time.Duration(roundNumber) * probePhaseStep % (interval / 2)
}

// addTailSample takes one reply of a peer in each round, since a long stall ends with several.
func (g *Group) addTailSample(added peerDistance) {
	isRepeated := slices.ContainsFunc(g.handover.distances, func(d peerDistance) bool { return d.peer == added.peer && d.round == added.round })
	if windows := g.handover.tail.roundTrips; len(windows) > 0 && !isRepeated {
		windows[slices.Index(g.config.Voters, added.peer)].AddSample(added.roundTrip)
	}
}

// isTailOutlier reports whether the round trips to peer have a far longer tail than those to the third voter.
func (g *Group) isTailOutlier(peer txn.NodeID) bool {
	windows := g.handover.tail.roundTrips
	getTail := func(voter txn.NodeID) time.Duration {
		return windows[slices.Index(g.config.Voters, voter)].GetPercentile(tailPercent)
	}
	return len(windows) > 0 && slices.ContainsFunc(g.handover.distances, func(d peerDistance) bool {
		return d.peer != peer && latency.IsOutlier(getTail(peer), getTail(d.peer))
	})
}

// findTailSuccessor returns a follower that has not handed over recently, if both report this leader as an outlier. Otherwise it returns 0.
func (g *Group) findTailSuccessor() (successor txn.NodeID) {
	if g.role != raft.StateLeader || len(g.handover.distances) != regionalVoterCount-1 {
		return 0
	}
	for _, d := range slices.Backward(g.handover.distances) {
		if !d.reportsOutlier {
			return 0
		}
		if d.quorumRoundTrip > 0 && !d.hasHandedOver {
			successor = d.peer
		}
	}
	return successor
}

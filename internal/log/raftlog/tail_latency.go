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
//
// Where every machine stalls now and then, a handover would cost more than the stalls that it avoids. So an outlier is reported only
// once it has lasted twice as long as any that has recently ended (journal/slow-leader.md).

const (
	regionalVoterCount = 3
	// The tail is the third highest of the last 16 samples, so neither one stall nor two move a leader.
	tailSampleCount, tailPercent = 16, 85
	// probePhaseStep shifts each round, so that the probes meet every phase of a periodic stall.
	probePhaseStep = 37 * time.Millisecond
	// maxOutlierScore, which is 15 s of rounds, is reported whatever preceded it. An outlier that has reached it was no passing one.
	maxOutlierScore = 75
	// passingOutlierLifetime is how long an outlier that has ended raises the score that is reported.
	passingOutlierLifetime = 5 * time.Minute
)

// tailState is empty unless the group has regionalVoterCount voters.
type tailState struct {
	// roundTrips is parallel to GroupConfig.Voters.
	roundTrips []latency.Window
	// outliers is parallel to it too.
	outliers [regionalVoterCount]outlierScore
	// passingScore is the highest peak of the outliers that have ended, of which the last did at passedAt.
	passingScore int
	passedAt     txn.Time
	// probePhase postpones the next round.
	probePhase time.Duration
}

// outlierScore rises in each round in which a peer is an outlier, and falls in the others. The outlier has ended at 0.
type outlierScore struct{ current, peak int }

func (g *Group) updateOutlierScores(now txn.Time) {
	state := &g.handover.tail
	if now.HasElapsed(state.passedAt, passingOutlierLifetime) {
		state.passingScore = 0
	}
	for i, voter := range g.config.Voters {
		score := &state.outliers[i]
		if g.hasLongerTail(voter) {
			score.current = min(score.current+1, maxOutlierScore)
			score.peak = max(score.peak, score.current)
		} else if score.current = max(score.current-1, 0); score.current == 0 && score.peak > 0 {
			if score.peak < maxOutlierScore {
				state.passingScore, state.passedAt = max(state.passingScore, score.peak), now
			}
			score.peak = 0
		}
	}
}

func (g *Group) startTailRound(now txn.Time) {
	if len(g.config.Voters) != regionalVoterCount {
		return
	}
	state, interval := &g.handover.tail, probeHeartbeatCount*g.config.HeartbeatInterval
	for len(state.roundTrips) < regionalVoterCount {
		state.roundTrips = append(state.roundTrips, latency.NewWindow(tailSampleCount))
	}
	g.updateOutlierScores(now)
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

// isTailOutlier reports whether hasLongerTail has held for peer for longer than a passing stall explains.
func (g *Group) isTailOutlier(peer txn.NodeID) bool {
	state := &g.handover.tail
	return g.hasLongerTail(peer) && state.outliers[slices.Index(g.config.Voters, peer)].current >= min(2*state.passingScore, maxOutlierScore)
}

// hasLongerTail reports whether the round trips to peer have a far longer tail than those to the third voter.
func (g *Group) hasLongerTail(peer txn.NodeID) bool {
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

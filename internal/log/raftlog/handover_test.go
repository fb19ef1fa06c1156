package raftlog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// delayLinks holds each message to or from one of nodes for delay.
func (c *testCluster) delayLinks(delay time.Duration, nodes ...txn.NodeID) {
	type messageKey struct {
		payload *byte
		to      txn.NodeID
	}
	sentAt := map[messageKey]txn.Time{}
	c.holdMessage = func(m message.Message) bool {
		key := messageKey{&m.Public[0], m.To}
		if sentAt[key] == 0 {
			sentAt[key] = c.now
		}
		return (slices.Contains(nodes, m.From) || slices.Contains(nodes, m.To)) && c.now.Sub(sentAt[key]) < delay
	}
}

func TestSlowLeaderIsReplacedWithoutAnElectionTimeout(t *testing.T) {
	for _, delay := range []time.Duration{20 * time.Millisecond, 240 * time.Millisecond} {
		c := newTestCluster(t)
		c.electPreferredLeader()
		c.delayLinks(delay, 1)
		var leaderless time.Duration
		for range 2500 {
			if c.advance(time.Millisecond); c.replicas[1].group.GetStatus().Leader == 0 {
				leaderless += time.Millisecond
			}
		}
		require.Less(t, leaderless, 20*time.Millisecond)
		c.commit("a")
		c.advance(5 * time.Second)
		require.EqualValues(t, initialTerm+2, c.replicas[0].group.GetStatus().Term, "expected exactly one election")
	}
}

func TestLeaderStaysUnlessAPeerIsCloserToAQuorum(t *testing.T) {
	for _, slowNodes := range [][]txn.NodeID{{2}, {1, 2, 3}} {
		c := newTestCluster(t)
		leader := c.electPreferredLeader()
		c.delayLinks(100*time.Millisecond, slowNodes...)
		c.advance(5 * time.Second)
		require.EqualValues(t, initialTerm+1, leader.group.GetLeadershipTerm())
	}
}

func TestSlowLeaderOfALargeGroupIsReplacedOnce(t *testing.T) {
	c := newSizedTestCluster(t, 2*maxFullProbeVoterCount, 0, Options{})
	c.electPreferredLeader()
	c.advance(time.Second)
	c.delayLinks(100*time.Millisecond, 1, 2, 3)
	c.advance(2500 * time.Millisecond)
	status := c.replicas[3].group.GetStatus()
	require.Greater(t, status.Leader, txn.NodeID(3))
	require.EqualValues(t, initialTerm+2, status.Term)
}

func TestGapInTheProbeRepliesDoesNotRestartTheSlowRounds(t *testing.T) {
	c, leader := startMeasuredCluster(t)
	c.delayLinks(40*time.Millisecond, 1)
	for leader.handover.slowRounds == 0 {
		c.advance(time.Millisecond)
	}
	isDelayed, gapEnd := c.holdMessage, c.now.Add(900*time.Millisecond)
	c.holdMessage = func(m message.Message) bool {
		return isDelayed(m) || m.Kind == message.DistanceReply && m.To == 1 && c.now < gapEnd
	}
	c.advance(1200 * time.Millisecond)
	require.False(t, leader.GetStatus().IsLeader)
}

// Responses to earlier heartbeats keep arriving for one slow round trip after a delay has started.
func TestHandoverIsPendingWhileMostProbesAreOverdue(t *testing.T) {
	for lastSilent, expected := range map[txn.NodeID]bool{3: false, 4: true} {
		c, leader := startMeasuredCluster(t)
		c.holdMessage = func(m message.Message) bool { return m.Kind == message.DistanceReply && m.From <= lastSilent }
		for range 5 {
			c.advance(300 * time.Millisecond)
			require.Equal(t, expected, leader.IsHandoverPending())
		}
		c.holdMessage, c.inFlight = nil, nil
		c.advance(300 * time.Millisecond)
		require.False(t, leader.IsHandoverPending())
	}
}

func TestRoundsBeforeTheFirstSlowReplyCountAsSlow(t *testing.T) {
	c, leader := startMeasuredCluster(t)
	c.delayLinks(700*time.Millisecond, 1)
	isDelayed := c.holdMessage
	c.holdMessage = func(m message.Message) bool { return m.Kind == message.DistanceReply && m.To == 1 && isDelayed(m) }
	// The first delayed probe is sent within one round, and is overdue in the round after it.
	c.advance((slowRoundCount+1)*probeHeartbeatCount*leader.config.HeartbeatInterval + 10*time.Millisecond)
	require.False(t, leader.GetStatus().IsLeader)
}

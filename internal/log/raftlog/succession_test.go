package raftlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// successionTimeout is below the election timeout minus one heartbeat interval.
const successionTimeout = 200 * time.Millisecond

// startMeasuredCluster returns five replicas that have measured their distances, and their leader.
func startMeasuredCluster(t *testing.T) (*testCluster, *Group) {
	c := newSizedTestCluster(t, 5, 0, Options{})
	leader := c.electPreferredLeader()
	c.advance(time.Second)
	return c, leader.group
}

func TestSuccessorWithAShortLogNamesTheLongest(t *testing.T) {
	c, leader := startMeasuredCluster(t)
	// Node 5 gets three entries, node 4 two, node 3 one and node 2 none.
	for _, lastBehind := range c.voters[1:4] {
		c.holdMessage = func(m message.Message) bool { return m.Kind == message.Raft && m.From == 1 && m.To <= lastBehind }
		require.NoError(t, leader.Propose([]byte("a"), nil))
		c.advance(3 * time.Millisecond)
	}
	leader.handOver(2, "test")
	c.advance(successionTimeout)
	require.NotZero(t, c.replicas[4].group.GetLeadershipTerm())
}

func TestSuccessorCampaignsAlthoughItsNoticeIsLost(t *testing.T) {
	c, leader := startMeasuredCluster(t)
	c.holdMessage = func(m message.Message) bool { return m.From == 1 && m.To == 2 }
	leader.handOver(2, "test")
	c.advance(successionTimeout)
	require.NotZero(t, c.replicas[1].group.GetLeadershipTerm())
}

func TestAppendThatArrivesAfterTheNoticeRestoresNoLease(t *testing.T) {
	c, leader := startMeasuredCluster(t)
	require.NoError(t, leader.Propose([]byte("a"), nil))
	require.NoError(t, leader.Tick(c.now))
	appends := c.inFlight
	leader.handOver(2, "test")
	c.inFlight = append(c.inFlight, appends...)
	c.advance(successionTimeout)
	require.NotZero(t, c.replicas[1].group.GetLeadershipTerm())
}

func TestSecondSuccessorCampaignsAlthoughItsNoticeIsLost(t *testing.T) {
	c, leader := startMeasuredCluster(t)
	c.holdMessage = func(m message.Message) bool { return m.Kind == message.Raft && m.From == 1 && m.To == 2 }
	require.NoError(t, leader.Propose([]byte("a"), nil))
	c.advance(3 * time.Millisecond)
	// Only node 5 gets the second entry, which makes it the second successor.
	c.holdMessage = func(m message.Message) bool {
		return m.Kind == message.Raft && m.From == 1 && m.To < 5 || m.Kind == message.HandoverNotice && m.From == 2 && m.To == 5
	}
	require.NoError(t, leader.Propose([]byte("b"), nil))
	c.advance(3 * time.Millisecond)
	leader.handOver(2, "test")
	c.advance(successionTimeout)
	require.NotZero(t, c.replicas[4].group.GetLeadershipTerm())
}

func TestElectionTimeoutRestartsOnceForEachSuccessor(t *testing.T) {
	c, leader := startMeasuredCluster(t)
	c.holdMessage = func(message.Message) bool { return true }
	follower := c.replicas[3].group
	for i, successor := range []txn.NodeID{2, 3, 2, 3} {
		c.advance(20 * time.Millisecond)
		notice := message.Message{From: 5, Kind: message.HandoverNotice, Public: leader.encodeHandoverNotice(leader.getTerm(), successor)}
		require.NoError(t, follower.Step(c.now, notice))
		require.Equal(t, i < 2, follower.timer.silence == 0, "notice %d", i)
	}
}

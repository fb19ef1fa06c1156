package raftlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResignationTakesNoElectionTimeout(t *testing.T) {
	c := newTestCluster(t)
	leader := c.electPreferredLeader()
	c.advance(time.Second)
	c.commit("a")
	require.True(t, c.replicas[1].group.Resign(), "a follower has nothing to hand over")
	c.advance(time.Second)
	require.False(t, leader.group.Resign())
	c.advance(20 * time.Millisecond)
	require.True(t, leader.group.Resign())
	require.EqualValues(t, 3, leader.group.GetStatus().Leader, "expected the replica that is not resigning")
	c.commit("b")

	c.advance(time.Second)
	require.True(t, c.replicas[2].group.Resign())
	c.advance(time.Second)
	require.NotZero(t, c.replicas[2].group.GetLeadershipTerm(), "a leader without a successor stays")
}

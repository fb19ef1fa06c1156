package raftlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestOnlyAcknowledgedAppendsReplaceHeartbeats(t *testing.T) {
	const intervalCount = 40
	c := newTestCluster(t)
	leader := c.electPreferredLeader()
	heartbeatCounts := map[txn.NodeID]int{}
	c.holdMessage = func(m message.Message) bool {
		decoded, _, err := leader.group.log.decodeMessage(m)
		if m.Kind == message.Raft && err == nil && decoded.GetType() == raftpb.MsgHeartbeat {
			heartbeatCounts[m.To]++
		}
		return false
	}
	// countHeartbeats proposes once in appendPeriod intervals. It does not count in the first three.
	countHeartbeats := func(appendPeriod int) map[txn.NodeID]int {
		for index := -3; index < intervalCount; index++ {
			if index == 0 {
				clear(heartbeatCounts)
			}
			if index%appendPeriod == 0 {
				require.NoError(t, leader.group.Propose([]byte("entry"), nil))
			}
			c.advance(leader.group.config.HeartbeatInterval)
		}
		return heartbeatCounts
	}
	require.Empty(t, countHeartbeats(1))
	require.Equal(t, map[txn.NodeID]int{2: intervalCount, 3: intervalCount}, countHeartbeats(2))
	c.replicas[2].isDiskStalled = true
	require.Equal(t, map[txn.NodeID]int{3: intervalCount}, countHeartbeats(1))
	require.EqualValues(t, initialTerm+1, leader.group.GetLeadershipTerm())
}

// A follower that resumes after a pause answers all its queued heartbeats at once.
func TestQueuedHeartbeatResponsesRepeatAProbeOnce(t *testing.T) {
	c := newTestCluster(t)
	leader := c.electPreferredLeader()
	c.replicas[2].isCutOff = true
	require.NoError(t, leader.group.Propose([]byte("entry"), nil))
	c.advance(leader.group.config.HeartbeatInterval)
	c.replicas[2].isCutOff = false

	// Node 3 rejects an empty append, and then receives no probe.
	holdsResponses, probeCount, send := false, 0, leader.group.config.Send
	leader.group.config.Send = func(m message.Message) {
		if decoded, _, err := leader.group.log.decodeMessage(m); m.Kind == message.Raft && err == nil && len(decoded.GetEntries()) > 0 {
			probeCount++
		} else {
			send(m)
		}
	}
	c.holdMessage = func(m message.Message) bool { return holdsResponses && m.From == 3 }
	c.advance(4 * leader.group.config.HeartbeatInterval)
	holdsResponses = true
	c.advance(100 * leader.group.config.HeartbeatInterval)
	holdsResponses, probeCount = false, 0
	c.advance(time.Millisecond)
	require.Equal(t, 1, probeCount)

	leader.group.config.Send = send
	c.advance(4 * leader.group.config.HeartbeatInterval)
	require.Equal(t, leader.applied, c.replicas[2].applied)
}

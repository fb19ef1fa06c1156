package raftlog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
)

// pauseLeaderAfterAppend stops the leader once it has sent one entry.
func (c *testCluster) pauseLeaderAfterAppend() {
	require.NoError(c.t, c.replicas[0].group.Propose([]byte("last"), nil))
	c.advance(time.Millisecond)
	c.replicas[0].isPaused = true
}

func TestFollowersCommitWithoutTheirLeaderOnceBothHaveSynced(t *testing.T) {
	c := newTestCluster(t)
	c.electPreferredLeader()
	c.replicas[2].isDiskStalled = true
	c.pauseLeaderAfterAppend()
	c.advance(100 * time.Millisecond)
	require.Empty(t, c.replicas[1].applied)
	require.Empty(t, c.replicas[2].applied)

	c.replicas[2].isDiskStalled = false
	c.advance(2 * commitQueryInterval)
	for _, r := range c.replicas[1:] {
		require.Equal(t, []string{"last/"}, r.applied)
		require.EqualValues(t, initialTerm+1, r.group.GetStatus().Term)
	}
	c.advance(500 * time.Millisecond)
	require.Greater(t, c.replicas[1].group.GetStatus().Leader, c.voters[0])
}

func TestConfirmingFollowerReportsThePossibleCommitAcrossARestart(t *testing.T) {
	c := newTestCluster(t)
	c.electPreferredLeader()
	c.holdMessage = func(m message.Message) bool { return m.Kind == message.CommitReply && m.To == 3 }
	c.pauseLeaderAfterAppend()
	c.advance(5 * time.Millisecond)
	require.False(t, c.replicas[2].group.GetStatus().MayHaveUnappliedCommit)
	c.advance(2 * commitQueryInterval)
	require.Len(t, c.replicas[1].applied, 1)
	require.Empty(t, c.replicas[2].applied)
	require.True(t, c.replicas[2].group.GetStatus().MayHaveUnappliedCommit)

	c.replicas[0].isPaused = false
	c.holdMessage = func(m message.Message) bool { return m.Kind == message.Raft || m.Kind == message.CommitReply }
	restarted := c.restartProcess(2, c.replicas[2].fs.CrashClone(vfs.CrashCloneCfg{}))
	c.advance(200 * time.Millisecond)
	status := restarted.group.GetStatus()
	require.Equal(t, PhaseActive, status.Phase)
	require.True(t, status.MayHaveUnappliedCommit)
}

func TestCommitReplyOfAnEarlierTermCommitsNothing(t *testing.T) {
	c := newTestCluster(t)
	c.electPreferredLeader()
	c.replicas[2].isDiskStalled = true
	c.pauseLeaderAfterAppend()
	c.advance(5 * time.Millisecond)
	sender := c.replicas[2].group
	sender.promise.term--
	sender.sendCommitMessage(2, message.CommitReply, sender.log.getLastIndex())
	c.advance(5 * time.Millisecond)
	require.Empty(t, c.replicas[1].applied)
}

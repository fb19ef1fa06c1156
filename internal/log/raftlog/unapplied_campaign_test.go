package raftlog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
)

// A campaign reads all committed, unapplied entries in one Tick.
func TestRestartedReplicaCampaignsOnlyAfterApplyingItsLog(t *testing.T) {
	const entryCount = 32
	c := newTestCluster(t)
	leader := c.electPreferredLeader()
	for range entryCount {
		require.NoError(t, leader.group.Propose(make([]byte, maxMessageBytes), nil))
		c.advance(5 * time.Millisecond)
	}
	for i, r := range c.replicas {
		c.restartProcess(i, r.fs.CrashClone(vfs.CrashCloneCfg{}))
	}
	restarted := c.replicas[0]
	for range 1000 {
		if c.advance(time.Millisecond); restarted.group.role == raft.StatePreCandidate {
			status := restarted.group.GetStatus()
			require.Equal(t, status.CommitIndex, status.AppliedIndex)
		}
	}
	require.NotZero(t, restarted.group.GetLeadershipTerm())
	require.Len(t, restarted.applied, entryCount)
}

package raftlog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Replica 1 returns with an old disk and the memory of that time while only replica 0 knows better, and forms a
// quorum with replica 2, which has missed the commits. Replica 0 must not follow them, whichever log is longer.
func TestReplicaWithLostCommitsStopsAtAFork(t *testing.T) {
	for _, newCount := range []int{0, 5} {
		c := newTestCluster(t)
		holder := c.electPreferredLeader()
		c.replicas[2].isCutOff = true
		oldDisk, oldMemory := c.replicas[1].copyDisk(), c.copyMemory(1)
		c.commit("a")
		c.commit("b")
		holder.isCutOff, c.replicas[2].isCutOff = true, false
		c.startProcess(1, oldDisk, oldMemory)
		c.advance(4 * time.Second)
		for range newCount {
			c.commit("c")
		}
		holder.isCutOff = false
		require.ErrorIs(t, c.advanceWithError(time.Second), ErrFork)
		require.Equal(t, []string{"a/alice", "b/alice"}, holder.applied)
	}
}

// Raft would acknowledge the commit index of replica 0, and the leader would take that for a loss of its own data.
func TestReplicaStopsAtAForkThatItHasTruncated(t *testing.T) {
	c := newTestCluster(t)
	holder := c.electPreferredLeader()
	c.replicas[2].isCutOff = true
	for range 10 {
		c.commit("a")
	}
	require.True(t, holder.group.Truncate(holder.group.GetStatus().AppliedIndex, nil, nil))
	holder.isCutOff, c.replicas[2].isCutOff = true, false
	c.startReplica(1, vfs.NewCrashableMem())
	c.acceptLoss(1)
	term := c.replicas[2].group.GetStatus().Term
	holder.isCutOff = false
	require.ErrorIs(t, c.advanceWithError(time.Second), ErrFork)
	require.Equal(t, term, c.replicas[2].group.GetStatus().Term)
}

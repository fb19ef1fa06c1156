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

// Replica 1 acknowledges entry "a", and does not learn that the leader has committed it.
func TestGivenUpReplicaKeepsTheEntriesThatMayHaveCommitted(t *testing.T) {
	for _, isRepaired := range []bool{false, true} {
		c := newTestCluster(t)
		leader, holder, survivor := c.electPreferredLeader(), c.replicas[1], c.replicas[2]
		survivor.isCutOff = true
		require.NoError(t, leader.group.Propose([]byte("a"), []byte("alice")))
		for len(leader.applied) == 0 {
			c.advance(time.Millisecond)
		}
		holder.isCutOff, survivor.isCutOff, c.inFlight = true, false, nil
		c.startReplica(0, vfs.NewCrashableMem())
		c.advance(2 * time.Second)
		if isRepaired {
			require.NoError(t, survivor.group.ReplaceSuffix(survivor.group.GetStatus().LastIndex+1, [][]byte{[]byte("a")}, [][]byte{nil}))
		}
		c.acceptLoss(2)
		require.Empty(t, holder.applied)
		holder.isCutOff = false
		require.ErrorIs(t, c.advanceWithError(time.Second), ErrFork)
		entry, err := holder.group.ReadEntry(holder.group.GetStatus().LastIndex)
		require.NoError(t, err)
		require.Equal(t, "alice", string(entry.Personal))
	}
}

func TestGivenUpReplicaDiscardsTheEntriesThatAnElectedLeaderHasReplaced(t *testing.T) {
	c := newTestCluster(t)
	givenUp := c.electPreferredLeader()
	givenUp.isCutOff = true
	require.NoError(t, givenUp.group.Propose([]byte("uncommitted"), nil))
	c.advance(2 * time.Second)
	c.commit("a")
	c.startReplica(1, vfs.NewCrashableMem())
	c.acceptLoss(1)
	givenUp.isCutOff = false
	c.requireRecovered("a")
}

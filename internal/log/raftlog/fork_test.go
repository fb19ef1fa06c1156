package raftlog

import (
	"testing"
	"time"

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

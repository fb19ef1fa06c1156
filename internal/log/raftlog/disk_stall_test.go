package raftlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stallDisk starts a Job on r that runs until the returned function is called.
func (c *testCluster) stallDisk(r *testReplica) (resumeDisk func()) {
	r.isDiskStalled, r.store.needsJob = true, true
	job := r.store.TakeJob(c.now)
	return func() {
		require.NoError(c.t, job.Run())
		r.store.FinishJob(job)
		r.isDiskStalled = false
	}
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	c := newTestCluster(t)
	stalled := c.electPreferredLeader()
	c.advance(time.Second)
	resumeDisk := c.stallDisk(stalled)
	c.advance(1500 * time.Millisecond)
	require.True(t, stalled.group.GetStatus().IsLeader, "a brief stall causes no election")
	c.advance(time.Second)
	require.False(t, stalled.group.GetStatus().IsLeader)

	successor := c.replicas[c.replicas[1].group.GetStatus().Leader-1]
	term := successor.group.GetLeadershipTerm()
	require.NoError(t, successor.group.Propose([]byte("a"), nil))
	c.advance(10 * time.Second)
	require.Equal(t, []string{"a/"}, successor.applied)
	resumeDisk()
	c.advance(time.Second)
	require.Equal(t, []string{"a/"}, stalled.applied)
	require.Equal(t, term, successor.group.GetLeadershipTerm())
}

func TestStalledQuorumOfDisksCausesNoElection(t *testing.T) {
	for _, stalledCount := range []int{2, 3} {
		c := newTestCluster(t)
		leader := c.electPreferredLeader()
		c.advance(time.Second)
		for _, r := range c.replicas[:stalledCount] {
			c.stallDisk(r)
		}
		c.advance(10 * time.Second)
		require.EqualValues(t, initialTerm+1, leader.group.GetLeadershipTerm())
	}
}

package keycustody

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runRestartLoop runs each process of nodes for too short a time to purge, unless it waits for its key. It returns the longest such wait.
func (c *testCluster) runRestartLoop(duration, downtime time.Duration, nodes ...*testNode) (maxWait time.Duration) {
	for end := nodes[0].clock + duration; nodes[0].clock < end; {
		for _, n := range nodes {
			n.startProcess()
		}
		for !nodes[0].hasKey() {
			c.runFor(tickInterval)
		}
		maxWait = max(maxWait, nodes[0].clock-nodes[0].machine.startedAt)
		c.runFor(time.Second)
		for _, n := range nodes {
			n.machine = nil
		}
		c.runFor(downtime)
	}
	return maxWait
}

func TestNodeInARestartLoopLosesItsKey(t *testing.T) {
	for _, downtime := range []time.Duration{0, time.Second, 4 * time.Second} {
		c, owner, a, _ := startTestCluster(t)
		earlier := &testNode{file: owner.file}
		c.runRestartLoop(3*testDeadline, downtime, owner)
		require.Zero(t, c.countKeyCopies(earlier), downtime)
		owner.startProcess()
		c.runFor(testDeadline)
		require.True(t, c.canReplicate(owner, a), downtime)
	}
}

func TestRestartLoopKeepsItsKeyIfNoDestructionCanFollow(t *testing.T) {
	for name, listNodes := range map[string]func(c *testCluster) []*testNode{
		"all replicas restart": func(c *testCluster) []*testNode { return c.nodes[:3] },
		"two replicas restart": func(c *testCluster) []*testNode { return c.nodes[:2] },
		"a sibling is down": func(c *testCluster) []*testNode {
			c.nodes[1].machine = nil
			return c.nodes[:1]
		},
		"a foreign holder is down": func(c *testCluster) []*testNode {
			c.nodes[3].machine = nil
			return c.nodes[:1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, owner, _, _ := startTestCluster(t)
			earlier := &testNode{file: owner.file}
			require.Less(t, c.runRestartLoop(3*testDeadline, time.Second, listNodes(c)...), 2*peerReplyTimeout)
			require.Equal(t, 5, c.countKeyCopies(earlier))
		})
	}
}

func TestRestartsThatPurgeKeepTheirKey(t *testing.T) {
	c, owner, _, _ := startTestCluster(t)
	earlier := &testNode{file: owner.file}
	for range 4 * maxUnpurgedStartCount {
		owner.startProcess()
		c.runFor(testDeadline / 4)
		require.True(t, owner.hasKey())
	}
	require.Equal(t, 5, c.countKeyCopies(earlier))
}

// startLoopWithOneCount returns when only a has counted maxUnpurgedStartCount starts of owner.
func startLoopWithOneCount(t *testing.T) (c *testCluster, owner, a *testNode) {
	c, owner, a, b := startTestCluster(t)
	c.runRestartLoop(testDeadline/4, time.Second, owner)
	b.startProcess()
	for a.machine.findCustody(1).loop.startCount < maxUnpurgedStartCount {
		c.runRestartLoop(time.Second, 2*time.Second, owner)
	}
	return c, owner, a
}

func TestOneSiblingAloneDoesNotKeepARepairedNodeOut(t *testing.T) {
	c, owner, a := startLoopWithOneCount(t)
	owner.catchUpDuration = 2 * testDeadline // It needs a, which leads the log.
	owner.startProcess()
	c.runFor(2 * time.Second)
	require.False(t, c.canReplicate(owner, a))
	c.runFor(peerReplyTimeout)
	require.True(t, c.canReplicate(owner, a))
}

func TestSiblingsWithUnequalCountsStillDestroyTheKey(t *testing.T) {
	c, owner, _ := startLoopWithOneCount(t)
	earlier := &testNode{file: owner.file}
	c.runRestartLoop(3*testDeadline, 4*time.Second, owner)
	require.Zero(t, c.countKeyCopies(earlier))
}

package logserver

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

func (n *testNode) getHomeLog() *batchlog.Log {
	return n.server.findReplica(newGroupID(txn.Stream{}, false)).log
}

func requireVerification(t *testing.T, node *testNode, batch batchlog.Tail, isValidExpected bool) {
	t.Helper()
	isValid, isKnown := node.getHomeLog().VerifyBatch(batch.Sequence, batch.Seal.Time)
	require.True(t, isKnown)
	require.Equal(t, isValidExpected, isValid)
}

// A mirror returns the batches, so the node that was given up differs only in having their personal values.
func TestGivenUpReplicaRefusesASnapshot(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 1, 1)
			c.retention.MaxAge = time.Second
			restartNodes := func(nodes []*testNode) {
				for _, node := range nodes {
					c.crashNode(node)
					c.startNode(node)
				}
				c.advance(3 * time.Second)
			}
			restartNodes(c.nodes[:3])
			givenUp, wiped, survivor, mirror := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
			survivor.isCutOff = true
			c.advance(2 * time.Second)
			keptBatch, lostBatch := survivor.getHomeLog().GetTail(), givenUp.getHomeLog().GetTail()
			c.replaceDisk(wiped, vfs.NewCrashableMem())
			c.advance(time.Second)
			c.crashNode(givenUp)
			survivor.isCutOff = false
			c.advance(2 * time.Second)
			require.NoError(t, c.startRepair(survivor, mirror))
			c.advance(time.Second)
			for _, node := range c.nodes[1:3] {
				node.server.AcceptLoss([]txn.NodeID{givenUp.id}, true)
			}
			c.advance(20 * time.Second)
			if isRestarted {
				restartNodes(c.nodes[1:3])
			}
			require.Greater(t, c.getReplicaStatus(survivor.id, txn.Stream{}).FirstSequence, lostBatch.Sequence+100)
			requireVerification(t, survivor, keptBatch, true)
			requireVerification(t, survivor, lostBatch, false)

			givenUp.isFailureExpected = true
			copy(givenUp.checkpoint, survivor.checkpoint)
			c.startNode(givenUp)
			c.advance(3 * time.Second)
			require.ErrorIs(t, givenUp.failure, raftlog.ErrFork)
		})
	}
}

func TestLogVerifiesOnlyItsOwnBatches(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.advance(time.Second)
	node := c.nodes[1]
	own := node.getHomeLog().GetTail()
	later, beyond := own, own
	later.Seal.Time, beyond.Sequence = own.Seal.Time.Add(time.Hour), 1<<40
	for _, duration := range []time.Duration{0, 15 * time.Second} {
		c.advance(duration)
		requireVerification(t, node, own, true)
		requireVerification(t, node, later, false)
		requireVerification(t, node, beyond, false)
	}
	require.Greater(t, c.getReplicaStatus(node.id, txn.Stream{}).FirstSequence, own.Sequence+1)

	c.crashNode(node)
	node.isCutOff = true
	c.startNode(node)
	c.advance(3 * time.Second)
	requireVerification(t, node, own, true)
	require.False(t, node.getHomeLog().IsHistoryConfirmed(), "a replica that has not heard a leader may be the one that has forked")
}

// The survivor has every batch that the node which is given up knows to be committed, and lacks its last one.
func TestGivenUpReplicaRefusesASnapshotThatLacksItsLastBatch(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.retention.MaxAge = time.Second
	for _, node := range c.nodes[:3] {
		c.crashNode(node)
		c.startNode(node)
	}
	c.advance(3 * time.Second)
	leaderIndex := int(c.getReplicaStatus(1, txn.Stream{}).Leader) - 1
	wiped, givenUp, survivor, mirror := c.nodes[leaderIndex], c.nodes[(leaderIndex+1)%3], c.nodes[(leaderIndex+2)%3], c.nodes[3]
	survivor.isCutOff = true
	for c.getReplicaStatus(wiped.id, txn.Stream{}).CommitIndex <= c.getReplicaStatus(survivor.id, txn.Stream{}).LastIndex {
		c.advance(zoneDelay / 5)
	}
	require.LessOrEqual(t, c.getReplicaStatus(givenUp.id, txn.Stream{}).CommitIndex, c.getReplicaStatus(survivor.id, txn.Stream{}).LastIndex)
	c.crashNode(givenUp)
	c.advance(time.Second)
	c.replaceDisk(wiped, vfs.NewCrashableMem())
	c.advance(time.Second)
	survivor.isCutOff = false
	c.advance(2 * time.Second)
	require.NoError(t, c.startRepair(survivor, mirror))
	c.advance(time.Second)
	for _, node := range []*testNode{wiped, survivor} {
		node.server.AcceptLoss([]txn.NodeID{givenUp.id}, true)
	}
	c.advance(20 * time.Second)

	givenUp.isFailureExpected = true
	copy(givenUp.checkpoint, survivor.checkpoint)
	c.startNode(givenUp)
	c.advance(3 * time.Second)
	require.ErrorContains(t, givenUp.failure, "the leader's snapshot")
}

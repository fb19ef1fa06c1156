package logserver

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Zone 0 leads, so as the survivor it ends with batches that the next leader has replaced. The history fails the test if any
// node gets another batch in place of a delivered one.
func TestRepairCompletesTheLogOfAZoneThatWasCutOff(t *testing.T) {
	t.Parallel()
	for zone := range 3 {
		t.Run(fmt.Sprint("zone=", zone), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 1, 1)
			survivor, mirror := c.nodes[zone], c.nodes[3]
			c.advance(time.Second)
			survivor.isCutOff = true
			c.advance(15 * time.Second)
			for _, node := range c.nodes[:3] {
				if node != survivor {
					c.replaceDisk(node, vfs.NewCrashableMem())
				}
			}
			survivor.isCutOff = false
			c.advance(3 * time.Second)
			mirrored := c.getReplicaStatus(mirror.id, txn.Stream{})
			require.Less(t, c.getReplicaStatus(survivor.id, txn.Stream{}).LastSequence, mirrored.LastSequence)

			require.NoError(t, c.startRepair(survivor, mirror))
			c.advance(3 * time.Second)
			c.crashNode(survivor)
			c.advance(2 * time.Second)
			c.startNode(survivor)
			c.acceptLoss(c.nodes[:3])
			c.requireCaughtUp()
		})
	}
}

// If the other two zones lose their disks, only the home can complete that zone's mirror.
func TestHomeKeepsTheBatchesThatAZoneAbroadLacks(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.advance(time.Second)
	survivor, stream := c.nodes[2], txn.Stream{Home: 1}
	survivor.isCutOff = true
	c.advance(40 * time.Second)
	for _, id := range c.topology.ListSequencers(stream) {
		require.LessOrEqual(t, c.getReplicaStatus(id, stream).FirstSequence, c.getReplicaStatus(survivor.id, stream).LastSequence+1)
	}
	survivor.isCutOff = false
	lackedSequence := c.getReplicaStatus(survivor.id, stream).LastSequence + 1
	c.advance(20 * time.Second)
	require.Greater(t, c.getReplicaStatus(c.topology.ListSequencers(stream)[0], stream).FirstSequence, lackedSequence)
}

func TestPaddingTakesALogBeyondItsExecutors(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.advance(time.Second)
	for _, node := range c.nodes[:2] {
		c.replaceDisk(node, vfs.NewCrashableMem())
	}
	c.advance(3 * time.Second)
	log, err := c.nodes[2].server.findSequencer(txn.Stream{})
	require.NoError(t, err)
	paddedSequence, minSeal := log.log.GetTail().Sequence+5000, txn.Seal{Time: c.now}
	require.NoError(t, log.log.Pad(paddedSequence, minSeal, false))
	c.acceptLoss(c.nodes[:3])
	c.requireCaughtUp()
	padded, err := txn.DecodeBatch(c.history.batches[txn.Stream{}][paddedSequence-1])
	require.NoError(t, err)
	require.Empty(t, padded.Entries)
	require.Greater(t, padded.Seal.Time, minSeal.Time)
}

func (c *testCluster) acceptLoss(nodes []*testNode) {
	for _, node := range nodes {
		for _, r := range node.server.replicas {
			r.log.AcceptLoss(nil)
		}
	}
}

// startRepair extends the first log on survivor with all batches of its mirror on source.
func (c *testCluster) startRepair(survivor, source *testNode) error {
	firstSequence := c.getReplicaStatus(source.id, txn.Stream{}).FirstSequence
	return survivor.server.StartRepair(txn.Stream{}, RepairSource{Node: source.id, Kind: MirrorCopy, FirstSequence: firstSequence, LastSequence: math.MaxUint64})
}

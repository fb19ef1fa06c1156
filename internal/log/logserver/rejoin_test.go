package logserver

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// replaceDisk reboots node on fs.
func (c *testCluster) replaceDisk(node *testNode, fs *vfs.MemFS) {
	c.crashNode(node)
	node.fs, node.memory = fs, vfs.NewMem()
	c.startNode(node)
}

func (c *testCluster) requireReplicasActive() {
	c.t.Helper()
	for _, node := range c.nodes {
		require.Zero(c.t, node.server.GetStatus().CountRejoiningReplicas(true), "node %d", node.id)
	}
}

// Zone c misses what zones a and b commit. Then a stops, and b returns with a disk from earlier in the
// same boot. Nothing that b and c store shows the loss, so only the other regions can.
func TestWitnessesExposeAnOldDiskWhileThePeerThatKnowsIsDown(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.startLoad()
	c.advance(2 * time.Second)
	zoneA, zoneB, zoneC := c.nodes[0], c.nodes[1], c.nodes[2]
	zoneC.isCutOff = true
	c.advance(100 * time.Millisecond)
	oldDisk := zoneB.fs.CrashClone(vfs.CrashCloneCfg{})
	c.advance(time.Second)
	c.crashNode(zoneA)
	c.crashNode(zoneB)
	c.advance(300 * time.Millisecond)
	// The witnesses' records must be durable too.
	for _, node := range c.nodes[3:] {
		c.crashNode(node)
		c.startNode(node)
	}
	zoneC.isCutOff = false
	c.replaceDisk(zoneB, oldDisk)
	c.advance(5 * time.Second)
	require.Equal(t, raftlog.PhaseFencing, c.getReplicaStatus(zoneB.id, txn.Stream{}).Phase)
	require.Zero(t, c.getReplicaStatus(zoneC.id, txn.Stream{}).Leader)
	for _, reply := range c.fetchReadIndex(zoneB) {
		require.Equal(t, txn.GlobalStream, reply.Stream, "only the idle stream may have lost nothing")
	}
	c.startAllNodes()
	c.requireReadIndexesCoverDeliveries()
	c.requireCaughtUp()
}

func TestCutOffRegionResumesWhenOneOfTwoLostZonesReturns(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.advance(time.Second)
	for _, node := range c.nodes[1:] {
		c.crashNode(node)
	}
	c.advance(3 * time.Second)
	c.startNode(c.nodes[1])
	c.advance(2 * time.Second)
	record := c.submitRecord(c.nodes[1], txn.NewHomeSet(0))
	c.advance(50 * time.Millisecond)
	require.Contains(t, c.history.deliveredAt, homedID{record.ID, 0})
}

// One zone of every region is wiped at once, which is a third of the global log's voters, with the
// leader among them. The logs are truncated by then.
func TestEachZoneOfAllRegionsRejoinsInTurn(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.startLoad()
	c.advance(4 * time.Second)
	for zone := range 3 {
		for region := range 3 {
			c.replaceDisk(c.nodes[3*region+zone], vfs.NewCrashableMem())
		}
		c.requireReadIndexesCoverDeliveries()
		c.advance(5 * time.Second)
		c.requireReplicasActive()
	}
	c.requireCaughtUp()
}

func TestStreamsAgreeUnderFaultsAndWipes(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, seed, 1+int(seed%2))
			c.startLoad()
			c.advance(time.Second)
			// Within a region only one zone is ever wiped, so two never lack their data together.
			for range 5 {
				region := c.random.IntN(3)
				c.replaceDisk(c.nodes[3*region+(int(seed)+region)%3], vfs.NewCrashableMem())
				c.injectFaults(2 * time.Second)
			}
			c.startAllNodes()
			c.requireReadIndexesCoverDeliveries()
			c.advance(4 * time.Second)
			c.requireCaughtUp()
			c.requireReplicasActive()
		})
	}
}

func TestRegionResumesAfterRebootsAndAFailureWhileAZoneHasLongBeenDown(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.advance(time.Second)
	zoneA, zoneB, zoneC := c.nodes[0], c.nodes[1], c.nodes[2]
	requireCommit := func() {
		t.Helper()
		c.advance(4 * time.Second)
		record := c.submitRecord(zoneB, txn.NewHomeSet(0))
		c.advance(50 * time.Millisecond)
		require.Contains(t, c.history.deliveredAt, homedID{record.ID, 0})
	}
	c.crashNode(zoneC)
	c.advance(32 * time.Second)
	for _, rebooted := range []*testNode{zoneB, zoneA} {
		c.replaceDisk(rebooted, rebooted.fs.CrashClone(vfs.CrashCloneCfg{}))
		requireCommit()
		require.Zero(t, rebooted.server.GetStatus().CountRejoiningReplicas(true))
	}
	// Only the witness can now release the exclusion of zone c.
	c.crashNode(zoneA)
	c.startNode(zoneC)
	requireCommit()
}

package logserver

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// All three zones agree with each other, and could hold an election before any witness has replied.
func TestWitnessesExposeARegionWhoseDisksAreAllOld(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.advance(time.Second)
	oldTerm := c.getReplicaStatus(1, txn.Stream{}).Term
	var oldDisks []*vfs.MemFS
	for _, node := range c.nodes[:3] {
		oldDisks = append(oldDisks, node.fs.CrashClone(vfs.CrashCloneCfg{}))
	}
	c.advance(time.Second)
	for _, node := range c.nodes[:3] {
		c.crashNode(node)
	}
	c.advance(100 * time.Millisecond)
	for i, oldDisk := range oldDisks {
		c.replaceDisk(c.nodes[i], oldDisk)
	}
	c.advance(3 * time.Second)
	for _, node := range c.nodes[:3] {
		require.Equal(t, raftlog.PhaseFencing, c.getReplicaStatus(node.id, txn.Stream{}).Phase)
		require.Equal(t, oldTerm, c.getReplicaStatus(node.id, txn.Stream{}).Term, "the old disks have held an election")
	}
}

// No node has a later promise of the idle mirror of the global log, which may only mean that a report was
// lost. The busy logs on the same disk show that it is old.
func TestOldDiskMakesEveryLogOfTheNodeRejoin(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.advance(2 * time.Second)
	zoneB := c.nodes[1]
	oldDisk := zoneB.fs.CrashClone(vfs.CrashCloneCfg{})
	c.advance(time.Second)
	c.crashNode(c.nodes[0])
	c.replaceDisk(zoneB, oldDisk)
	c.advance(3 * time.Second)
	require.Equal(t, raftlog.PhaseFencing, c.getReplicaStatus(zoneB.id, txn.GlobalStream).Phase)
}

package logserver

import (
	"fmt"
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

			require.NoError(t, survivor.server.StartRepair(txn.Stream{}, mirror.id, mirrored.FirstSequence))
			c.advance(3 * time.Second)
			c.crashNode(survivor)
			c.advance(2 * time.Second)
			c.startNode(survivor)
			for _, node := range c.nodes[:3] {
				for _, r := range node.server.replicas {
					r.log.AcceptLoss(nil)
				}
			}
			c.requireCaughtUp()
		})
	}
}

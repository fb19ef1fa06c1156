package logserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// With two nodes in a zone, the home log and the mirror of the global log are on different nodes.
func TestHomeLogEntersAMirroredEraWithoutExecutors(t *testing.T) {
	c := newTestClusterWithTopology(t, 1, placement.NewUniformTopology([]string{"eu", "us"}, 2, 2))
	c.advance(5 * time.Second)
	for _, id := range c.topology.ListRegionNodes(0) {
		c.nodes[id-1].ignoresNewEras = true
	}
	previousEra := c.history.getTail(txn.GlobalStream).Seal.Era
	c.submitRecord(c.nodes[len(c.nodes)-1], txn.NewHomeSet(txn.Global))
	c.advance(4 * eraScheduleTimeout)
	require.Equal(t, previousEra, c.history.getTail(txn.Stream{}).Seal.Era, "the log waits for executors that lag")

	for _, id := range c.topology.ListRegionNodes(0) {
		c.nodes[id-1].omitsEraSchedule = true
	}
	c.advance(3 * eraScheduleTimeout)
	for _, stream := range []txn.Stream{{Partition: 0}, {Partition: 1}} {
		require.Equal(t, previousEra+1, c.history.getTail(stream).Seal.Era)
	}
}

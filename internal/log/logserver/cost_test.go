package logserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestFixedCostOfAnAppendInterval(t *testing.T) {
	t.Parallel()
	const regionCount, intervalCount, recordsPerNode = 6, 100, 4
	c := newTestClusterWithTopology(t, 1, placement.NewUniformTopology(sixRegionNames, 1, 1))
	c.advance(3 * time.Second)
	c.repeat(txn.LoadedAppendInterval, func(node *testNode) {
		for range recordsPerNode {
			c.submitRecord(node, txn.NewHomeSet(c.getRegion(node.id)))
		}
	})
	c.advance(300 * time.Millisecond)
	countJobs := func() (jobCount int) {
		for _, node := range c.nodes {
			jobCount += int(node.server.GetStatus().JobCount)
		}
		return jobCount
	}
	messageCounts, earlierJobCount := map[message.Kind]int{}, countJobs()
	c.observeMessage = func(_ *testNode, m message.Message) { messageCounts[m.Kind]++ }
	c.advance(intervalCount * txn.LoadedAppendInterval)

	// The limits are for one region and interval. The idle logs of world and global add the last term of each.
	for kind, limit := range map[message.Kind]float64{
		message.Raft:          regionCount*6 + 3.7, // an append, an acknowledgement and a commit index for each follower
		message.SliceBatches:  regionCount*placement.ZonesPerRegion + 1.1,
		message.MirrorBatches: regionCount - 1 + 0.6,
		message.Certify:       regionCount - 1,
		message.Subscribe:     1.2 + 0.7,
	} {
		require.LessOrEqual(t, float64(messageCounts[kind])/regionCount/intervalCount, limit, "kind %d", kind)
	}
	require.LessOrEqual(t, float64(countJobs()-earlierJobCount)/regionCount/intervalCount, placement.ZonesPerRegion+0.4, "the six logs of a node share each sync")
}

func TestFrequentSealsAddNoMessagesBetweenRegions(t *testing.T) {
	t.Parallel()
	const intervalCount = 100
	c := newTestCluster(t, 1, 1)
	c.advance(3 * time.Second)
	for range 4 {
		c.cadence.Observe(0)
	}
	c.repeat(time.Millisecond, func(node *testNode) { c.submitRecord(node, txn.NewHomeSet(c.getRegion(node.id))) })
	c.advance(100 * time.Millisecond)
	messageCounts := map[message.Kind]float64{}
	c.observeMessage = func(_ *testNode, m message.Message) { messageCounts[m.Kind]++ }
	c.advance(intervalCount * txn.BusyAppendInterval)

	regionCount := float64(c.topology.GetRegions().Count())
	require.Greater(t, messageCounts[message.SliceBatches]/regionCount/intervalCount, 3.0*placement.ZonesPerRegion)
	require.Less(t, messageCounts[message.MirrorBatches]/regionCount/intervalCount, regionCount-1+0.5)
}

func TestMessageForOneGroupTicksNoOther(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.advance(2*time.Second + 3*time.Millisecond)
	server := c.nodes[0].server
	require.NoError(t, server.Tick(c.now))
	certificate := NewCertify(1, txn.Stream{}, txn.Certificate{Witness: 1})
	certificate.From = 4
	require.NoError(t, server.Step(c.now+1, certificate))
	require.NoError(t, server.Tick(c.now+1))
	for i, r := range server.replicas {
		require.Equal(t, r.stream == txn.Stream{}, server.tickStates[i].tickedAt > c.now, "stream %v", r.stream)
	}
}

package logserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func measureLongestGap(node *testNode) (longest time.Duration) {
	for _, replica := range node.server.GetStatus().Replicas {
		longest = max(longest, replica.GapDuration)
	}
	return longest
}

// No segment starts by its age or size, which would make the truncation durable too.
func TestReportedGapSurvivesARestartOfTheRegion(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.advance(2 * time.Second)
	c.storage.SegmentAge, c.storage.SegmentBytes, c.retention.MaxRegionBytes = time.Hour, 64<<20, 1
	region := c.nodes[:3]
	for _, node := range c.nodes {
		c.crashNode(node)
	}
	for _, node := range region {
		c.startNode(node)
	}
	for measureLongestGap(region[0]) <= 2*time.Second {
		c.advance(time.Second)
		require.Less(t, c.now.Sub(startTime), time.Minute, "the log has no gap")
	}
	for _, node := range region {
		c.crashNode(node)
		c.startNode(node)
		require.Positive(t, measureLongestGap(node), "node %d", node.id)
	}
}

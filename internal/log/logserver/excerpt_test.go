package logserver

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

func readFirstBatches(t *testing.T, node *testNode) []feed.EncodedBatch {
	r, err := node.server.findSequencer(txn.Stream{})
	require.NoError(t, err)
	batches, err := r.log.ReadBatches(1, 1<<20)
	require.NoError(t, err)
	return batches
}

func countCopiesInLogFiles(t *testing.T, node *testNode, pattern []byte) (count int) {
	directory := node.fs.PathJoin(node.server.config.Directory, raftlog.PublicDirectory)
	names, err := node.fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		file, err := node.fs.Open(node.fs.PathJoin(directory, name))
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		count += bytes.Count(data, pattern)
	}
	return count
}

func TestExcerptIsStoredOnceAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.storage.SegmentAge, c.retention.MaxRegionBytes = time.Second, 1<<20
	region := c.nodes[:3]
	for _, node := range c.nodes {
		c.crashNode(node)
	}
	for _, node := range region {
		c.startNode(node)
	}
	for measureLongestGap(region[0]) < 3*time.Second {
		c.advance(time.Second)
		require.Less(t, c.now.Sub(startTime), 2*time.Minute, "the log has no gap")
	}
	expected := readFirstBatches(t, region[0])
	require.Greater(t, len(expected), 100)
	for _, node := range region {
		require.Positive(t, measureLongestGap(node))
		// An idle group may retain the segment with the batch's original entry.
		require.LessOrEqual(t, countCopiesInLogFiles(t, node, expected[10].Public), 2)
		c.crashNode(node)
		c.startNode(node)
	}
	c.advance(5 * time.Second)
	for _, node := range region {
		require.Equal(t, expected, readFirstBatches(t, node))
	}
}

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOpenSnapshotSurvivesTheRestartOfAnotherNode(t *testing.T) {
	t.Parallel()
	c := startTwoNodePurgeCluster(t, "eu")
	c.writer.query("INSERT INTO people (home, id, name, score) SELECT 'eu', n, 'name', 1 FROM generate_series(1, 50) AS n")
	reader := connect(t, c.Cluster, "eu-a-1")
	startedAt := time.Now()
	reader.query("BEGIN; SELECT count(*) FROM notes")
	connect(t, c.Cluster, "eu-a-2").query("UPDATE people SET score = 2")
	c.waitForTwoCheckpoints("eu-a-2")
	applyFault(t, c.Kill, "eu-a-2")
	applyFault(t, c.Start, "eu-a-2")
	waitUntilHealthy(t, c.GetNode("eu-a-2"))

	// The gateway returns to the restarted owner after a delay.
	for range 15 {
		rows, err := reader.tryQuery("SELECT sum(score) FROM people")
		require.NoError(t, err, "the snapshot's age is %v", time.Since(startedAt))
		require.Equal(t, "50", rows)
		time.Sleep(200 * time.Millisecond)
	}
}

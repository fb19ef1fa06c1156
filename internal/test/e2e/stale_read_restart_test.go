package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStaleReadInACutUsesTheVersionsOfAnotherZoneAfterARestart(t *testing.T) {
	t.Parallel()
	const query = "SELECT sum(score) FROM people"
	c := startPurgeCluster(t, "eu", "br")
	startedAt := time.Now()
	c.writer.query("UPDATE people SET score = 1")
	for _, zone := range euZones {
		connect(t, c.Cluster, zone).requireRows("1", query)
	}
	require.NoError(t, c.Cut(t.Context(), "eu", ""))
	waitUntil(t, "the cut is detected", func() bool {
		_, err := c.writer.tryQuery(query)
		return getCode(err) == "55R01"
	})
	c.writer.query("UPDATE people SET score = 2 WHERE home = 'eu' AND id = 0")
	c.waitForTwoCheckpoints("eu-b")
	applyFault(t, c.Kill, "eu-b")
	applyFault(t, c.Start, "eu-b")
	waitUntilHealthy(t, c.GetNode("eu-b"))

	reader := connect(t, c.Cluster, "eu-b")
	reader.query("SET domicile.read_mode = 'stale'")
	// A replica that is slow to answer counts as down, so the read is repeated while its snapshot exists.
	var rows string
	var err error
	for attemptCount := 0; attemptCount < 20 && rows == ""; attemptCount++ {
		rows, err = reader.tryQuery(query)
		time.Sleep(250 * time.Millisecond)
	}
	require.NoError(t, err, "the snapshot's age is %v", time.Since(startedAt))
	require.Equal(t, "1", rows)
}

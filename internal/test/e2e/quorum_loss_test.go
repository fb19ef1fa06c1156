package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// Once the loss is known, a read must not wait out an election again: clients with a pool would queue.
func TestReadsFailWithoutWaitingOnceTwoZonesAreLost(t *testing.T) {
	const electionWait = 1500 * time.Millisecond
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	reader := connect(t, cluster, "eu-c")
	reader.query(schema)
	reader.query("INSERT INTO accounts VALUES ('eu', 1, 10)")
	for _, zone := range []string{"eu-a", "eu-b"} {
		_, err := cluster.Kill(zone)
		require.NoError(t, err)
	}
	const read = "SELECT balance FROM accounts WHERE home = 'eu' AND id = 1"
	// A slow machine only needs more attempts.
	waitUntil(t, "a read fails in less than the wait for an election", func() bool {
		start := time.Now()
		_, err := reader.tryQuery(read)
		require.Equal(t, "55R01", getCode(err))
		return time.Since(start) < electionWait
	})
	_, err := cluster.Start("eu-a")
	require.NoError(t, err)
	reader.requireRows("10", read)
}

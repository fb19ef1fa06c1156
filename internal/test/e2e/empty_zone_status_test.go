package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestEmptyZoneDoesNotAnswerPending(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}}})
	writer, reader := connect(t, cluster, "us-b"), connect(t, cluster, "br")
	writer.query("CREATE TABLE global.fares (id serial PRIMARY KEY, price int)")
	require.NoError(t, cluster.Delay(t.Context(), "us", 200*time.Millisecond))
	writer.query("SET statement_timeout = 100")
	var ticket string
	waitUntil(t, "a write gets 40003 and commits", func() bool {
		_, err := writer.tryQuery("INSERT INTO global.fares VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET price = 1")
		ticket = getTicket(err)
		return ticket != "" && reader.awaitFinalStatus(ticket) == "committed"
	})
	require.NoError(t, cluster.Heal(t.Context()))
	_, err := cluster.Kill("us")
	require.NoError(t, err)
	_, err = cluster.Wipe("us-a")
	require.NoError(t, err)
	_, err = cluster.Start("us-a")
	require.NoError(t, err)
	for range 3 {
		if status, err := reader.tryQuery(buildStatusQuery(ticket)); getCode(err) != "55R01" {
			require.Equal(t, "committed", status, "error: %v", err)
		}
	}
}

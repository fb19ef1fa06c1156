package e2e

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// Both eu and the majority commit during a cut that outlasts every log's bound, with cross-border
// transactions in flight at its start. Each side then has to copy the other's rows.
func TestRegionRecoversFromACutPastRetention(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		RTT: devcluster.RTTZalenta, Capture: true, CheckpointInterval: time.Second, RegionRetentionMiB: 1,
	}})
	eu, us := connect(t, cluster, "eu"), connect(t, cluster, "us")
	eu.query(schema)
	eu.query("CREATE TABLE members (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	eu.query("INSERT INTO accounts SELECT 'eu', id, 0 FROM generate_series(1, 10000) id")
	us.continueSession(eu)
	us.query("INSERT INTO accounts SELECT 'us', id, 0 FROM generate_series(1, 10000) id")

	var counts [4]incrementCounts
	var clients sync.WaitGroup
	var isCut atomic.Bool
	for i := range counts {
		c := connect(t, cluster, "eu")
		c.continueSession(us)
		c.query("SET statement_timeout = '8s'")
		clients.Go(func() {
			time.Sleep(time.Duration(i) * 40 * time.Millisecond)
			counts[i].runIncrements(t, c, i+1, &isCut)
		})
	}
	for i := range counts {
		waitUntil(t, "every client has committed", func() bool { return counts[i].committed.Load() >= 2 })
	}
	require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
	isCut.Store(true)
	clients.Wait()
	for _, region := range []string{"eu", "us"} {
		node := cluster.GetNode(region)
		waitUntil(t, "the log has dropped batches that another region lacks", func() bool {
			return readMetric(t, node, "domicile_log_gap_seconds") > 2
		})
		c := connect(t, cluster, region)
		c.query(fmt.Sprintf("INSERT INTO members VALUES ('%s', 1, 'past-retention-canary-%[1]s')", region))
		c.query(fmt.Sprintf("DELETE FROM accounts WHERE home = '%s' AND id > 9000", region))
		c.query(fmt.Sprintf("UPDATE accounts SET balance = 7 WHERE home = '%s' AND id > 100", region))
	}
	applyFault(t, cluster.Kill, "eu")
	applyFault(t, cluster.Start, "eu")
	waitUntilHealthy(t, cluster.GetNode("eu"))

	require.NoError(t, cluster.Heal(t.Context()))
	healedAt, localCount := time.Now(), 0
	eu = connect(t, cluster, "eu")
	waitUntil(t, "eu and us have copied each other's rows", func() bool {
		localCount++
		eu.query(fmt.Sprintf("INSERT INTO tickets VALUES ('eu', %d)", localCount))
		return readMetric(t, cluster.GetNode("eu"), "domicile_awaited_homes") == 0 &&
			readMetric(t, cluster.GetNode("eu"), "domicile_home_transfers_total") > 0 && readMetric(t, cluster.GetNode("us"), "domicile_home_transfers_total") > 0
	})
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	t.Logf("all nodes were ready %v after the heal", time.Since(healedAt))

	eu.query("UPDATE accounts SET balance = balance WHERE home IN ('eu', 'us') AND id <= 4")
	us.continueSession(eu)
	us.requireRows(strconv.Itoa(localCount), "SELECT count(*) FROM tickets WHERE home = 'eu'")
	for _, c := range []client{eu, us} {
		c.requireRows(strconv.Itoa(2*8900*7), "SELECT sum(balance) FROM accounts WHERE home IN ('eu', 'us') AND id > 100")
	}
	for i := range counts {
		balance := eu.query(fmt.Sprintf("SELECT balance FROM accounts WHERE home = 'eu' AND id = %d", i+1))
		if committed := counts[i].committed.Load(); counts[i].lastCode != "40003" || balance != fmt.Sprint(committed+1) {
			require.Equal(t, fmt.Sprint(committed), balance, "client %d", i)
		}
		eu.requireRows(balance, fmt.Sprintf("SELECT balance FROM accounts WHERE home = 'us' AND id = %d", i+1))
	}
	eu.requireRows("past-retention-canary-eu", "SELECT name FROM members WHERE home = 'eu'")
	requireEqualDigests(t, cluster)

	require.NoError(t, cluster.Down())
	require.Empty(t, listFilesWith(t, cluster.CaptureDirectory(), "past-retention-canary"))
	for _, node := range cluster.ReadManifest().Nodes {
		for _, region := range []string{"eu", "us"} {
			matches := listFilesWith(t, node.DataDirectory, "past-retention-canary-"+region)
			require.Equal(t, node.Region == region, len(matches) > 0, "values of %s on %s", region, node.Name)
		}
	}
}

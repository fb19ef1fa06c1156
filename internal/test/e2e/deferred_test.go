package e2e

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const deferredSchema = schema + `
	CREATE PROCEDURE deposit(p_home region, p_id bigint, p_amount bigint) LANGUAGE plpgsql AS $$
	BEGIN
		INSERT INTO accounts VALUES (p_home, p_id, p_amount) ON CONFLICT (home, id) DO UPDATE SET balance = accounts.balance + p_amount;
	END $$;`

func (c client) awaitEmptyQueues() {
	c.t.Helper()
	waitUntil(c.t, "the deferred calls have run", func() bool {
		return c.query("SELECT count(*) FROM domicile.deferred_calls WHERE state = 'pending'") == "0"
	})
}

// sumMetric adds up a metric over all nodes.
func sumMetric(t testing.TB, cluster *devtest.Cluster, name string) (sum float64) {
	t.Helper()
	for _, node := range cluster.ReadManifest().Nodes {
		sum += readMetric(t, node, name)
	}
	return sum
}

func TestDeferredCalls(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{})
	setup := connect(t, cluster, "eu")
	setup.query(deferredSchema + `
		CREATE TABLE observations (home region, id int, seen text, PRIMARY KEY (home, id));
		CREATE FUNCTION observe(p_id int, p_at timestamptz) RETURNS void LANGUAGE plpgsql AS $$
		BEGIN INSERT INTO observations VALUES ('eu', p_id, p_at::text); END $$;
		CREATE PROCEDURE "Count Down"(OUT p_done boolean, INOUT p_count int) LANGUAGE plpgsql AS $$
		BEGIN
			INSERT INTO observations VALUES ('us', p_count, 'chained');
			IF p_count > 0 THEN CALL domicile.defer('"Count Down"', p_count - 1); END IF;
		END $$;
		CREATE PROCEDURE raise_conflict() LANGUAGE plpgsql AS $$ BEGIN RAISE 'no' USING ERRCODE = '40001'; END $$;
		CREATE PROCEDURE set_rate() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO global.rates VALUES ('tax', 1); END $$`)

	t.Run("a call runs only if its transaction commits", func(t *testing.T) {
		c := connect(t, cluster, "eu")
		c.query("BEGIN; CALL domicile.defer('observe', 1, NULL)")
		c.query("ROLLBACK")
		c.query("SET TimeZone = 'Asia/Tokyo'; BEGIN; CALL domicile.defer('observe', 2, '2026-01-01 09:00')")
		c.query(`CALL domicile.defer('"Count Down"', 1); COMMIT`)
		c.awaitEmptyQueues()
		c.requireRows("eu|2|2026-01-01 09:00:00+09;us|0|chained;us|1|chained", "SELECT * FROM observations ORDER BY home, id")
		c.requireRows("", "SELECT * FROM domicile.deferred_calls")
	})

	t.Run("a failure is listed and changes nothing", func(t *testing.T) {
		c := connect(t, cluster, "eu")
		c.query("CALL domicile.defer('deposit', 'us', 1, -5); CALL domicile.defer('raise_conflict'); CALL domicile.defer('set_rate')")
		c.awaitEmptyQueues()
		c.requireRows("deposit|'us', '1', '-5'|failed|23514;raise_conflict||failed|40001;set_rate||failed|0A000",
			"SELECT routine, arguments, state, error_code FROM domicile.deferred_calls WHERE failed_at >= queued_at ORDER BY routine")
		c.requireRows("0|0", "SELECT (SELECT count(*) FROM accounts), (SELECT count(*) FROM global.rates)")
	})

	t.Run("an idle cluster sequences nothing", func(t *testing.T) {
		// Other regions may still be replaying the earlier calls.
		waitUntil(t, "nothing has committed for a second", func() bool {
			before := sumMetric(t, cluster, "domicile_executed_commits_total")
			time.Sleep(time.Second)
			return before > 0 && sumMetric(t, cluster, "domicile_executed_commits_total") == before
		})
	})

	t.Run("an unreachable home and a dead zone delay no other call", func(t *testing.T) {
		const blockedCount = 600 // more than the slots of all three zones
		c := connect(t, cluster, "eu-b")
		_, err := cluster.Kill("eu-a")
		require.NoError(t, err)
		require.NoError(t, cluster.Cut(t.Context(), "br", ""))
		waitUntil(t, "the cut is detected", func() bool {
			// A read across the cut needs the other log to reach the session's newer local write.
			c.query("DELETE FROM tickets WHERE home = 'eu'")
			_, err := c.tryQuery("SELECT * FROM accounts WHERE home = 'br'")
			return getCode(err) == "55R01"
		})
		c.query(fmt.Sprintf("DO $$ BEGIN FOR i IN 1..%d LOOP CALL domicile.defer('deposit', 'br', 1, 1); END LOOP; END $$", blockedCount))
		c.query("DO $$ BEGIN FOR i IN 1..30 LOOP CALL domicile.defer('deposit', 'us', 1, 1); CALL domicile.defer('deposit', 'eu', 1, 1); END LOOP; END $$")
		waitUntil(t, "only the calls for br remain", func() bool {
			return c.query("SELECT awaited_home, count(*) FROM domicile.deferred_calls WHERE state = 'pending' GROUP BY 1") == fmt.Sprint("br|", blockedCount)
		})
		c.requireRows("30;30", "SELECT balance FROM accounts WHERE home IN ('eu', 'us')")

		require.NoError(t, cluster.Heal(t.Context()))
		c.awaitEmptyQueues()
		c.requireRows(fmt.Sprint(blockedCount), "SELECT balance FROM accounts WHERE home = 'br'")
	})
}

// Each transaction inserts a ticket at home and defers a deposit with the same ID in the other region. In
// the end there must be one deposit of 1 for each ticket, and a ticket for each acknowledged transaction.
func TestDeferredCallsRunOnceAcrossACutAndKills(t *testing.T) {
	regions := []string{"eu", "br"}
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		// The third region lets a fence settle the calls that the cut catches in flight.
		Regions: append(regions, "us"), NodesPerZone: 2, RTT: devcluster.RTTZalenta, CheckpointInterval: time.Second,
	}})
	setup := connect(t, cluster, "eu")
	setup.query(deferredSchema)
	connect(t, cluster, "br").continueSession(setup)
	var urls [2][]string
	for _, node := range cluster.ReadManifest().Nodes {
		if side := slices.Index(regions, node.Region); side >= 0 {
			urls[side] = append(urls[side], node.SQLURL)
		}
	}
	var acknowledged sync.Map
	runClientsDuring(4, func(id int) {
		side := id % 2
		text := fmt.Sprintf("SET statement_timeout = '1s'; INSERT INTO tickets VALUES ('%s', %d); CALL domicile.defer('deposit', '%s', %[2]d, 1)",
			regions[side], id, regions[1-side])
		if _, err := executeOnce(t.Context(), urls[side][id/2%len(urls[side])], text); err == nil {
			acknowledged.Store(id, true)
		}
	}, func() {
		time.Sleep(2 * time.Second)
		require.NoError(t, cluster.Cut(t.Context(), "br", ""))
		for _, zone := range []string{"eu-a", "br-b"} {
			time.Sleep(2 * time.Second)
			_, err := cluster.Kill(zone)
			require.NoError(t, err)
		}
		time.Sleep(time.Second)
		require.NoError(t, cluster.Heal(t.Context()))
		// The queues are draining now.
		time.Sleep(1200 * time.Millisecond)
		restartAllNodes(t, cluster)
	})

	eu, br := connect(t, cluster, "eu"), connect(t, cluster, "br")
	requireEqualDigests(t, cluster)
	eu.awaitEmptyQueues()
	br.awaitEmptyQueues()
	eu.continueSession(br)
	for _, c := range []client{eu, br} {
		c.requireRows("", "SELECT * FROM domicile.deferred_calls")
	}
	eu.requireRows(eu.query("SELECT id, 1 FROM tickets ORDER BY id"), "SELECT id, balance FROM accounts ORDER BY id")
	ticketIDs := ";" + eu.query("SELECT id FROM tickets") + ";"
	var counts [2]int
	for id := range acknowledged.Range {
		counts[id.(int)%2]++
		require.Contains(t, ticketIDs, fmt.Sprintf(";%d;", id))
	}
	require.Positive(t, min(counts[0], counts[1]))
	t.Logf("acknowledged %v; since the last restart %v calls completed and %v attempts lost a race", counts,
		sumMetric(t, cluster, `domicile_deferred_steps_total{outcome="completed"}`), sumMetric(t, cluster, `domicile_deferred_steps_total{outcome="duplicated"}`))
}

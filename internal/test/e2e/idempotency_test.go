package e2e

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// tryWithKey runs text with an idempotency key, again after 55R01, and returns its SQLSTATE or "<nil>".
func (c client) tryWithKey(key, text string) string {
	_, err := c.queryAvailable("SET domicile.idempotency_key = '" + key + "'; " + text)
	return getCode(err)
}

func TestIdempotencyKey(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "br"}, Capture: true}})
	setup := connect(t, cluster, "eu")
	setup.query(schema)
	setup.query("INSERT INTO accounts VALUES ('eu', 1, 10), ('br', 1, 10); INSERT INTO people VALUES ('eu', 1, 'Ada', NULL, 0)")

	t.Run("a duplicate of any kind of transaction changes nothing", func(t *testing.T) {
		first, second, br := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b"), connect(t, cluster, "br")
		br.continueSession(setup)
		texts := []string{
			// A duplicate that ran would violate the CHECK constraint.
			"UPDATE accounts SET balance = balance - 6 WHERE home = 'eu' AND id = 1",
			"UPDATE accounts SET balance = balance + 1 WHERE home = 'br' AND id = 1",
			"UPDATE accounts SET balance = balance + 1 WHERE home IN ('eu', 'br') AND id = 1",
			"CALL domicile.erase('people', 'eu', 1)",
			"INSERT INTO global.rates VALUES ('tax', 1) ON CONFLICT (name) DO UPDATE SET percent = rates.percent + 1",
			"CREATE TABLE created_once (id int PRIMARY KEY)",
		}
		for i, text := range texts {
			key := "key-canary-" + strconv.Itoa(i)
			require.Equal(t, "<nil>", first.tryWithKey(key, text), text)
			for _, duplicate := range texts {
				require.Equal(t, map[bool]string{true: "23505", false: "22023"}[duplicate == text], second.tryWithKey(key, duplicate), "%s after %s", duplicate, text)
			}
		}
		first.requireRows("br|12;eu|5", "SELECT home, balance FROM accounts ORDER BY home")
		first.requireRows("1", "SELECT percent FROM global.rates")
		require.Empty(t, listFilesWith(t, cluster.CaptureDirectory(), "key-canary"))
		require.NotEmpty(t, listFilesWith(t, cluster.CaptureDirectory(), "claim_key"), "the search must be able to find a program")
		require.Equal(t, "<nil>", br.tryWithKey("key-canary-0", texts[1]), "a key belongs to one region")
		require.Equal(t, "0A000", br.tryWithKey("foreign erasure", texts[3]))
	})

	t.Run("a key applies to one write transaction", func(t *testing.T) {
		first := connect(t, cluster, "eu")
		first.query("SET domicile.idempotency_key = 'next'")
		first.query("SELECT * FROM tickets")
		first.requireRows("next", "SHOW domicile.idempotency_key")
		_, err := first.tryQuery("INSERT INTO accounts VALUES ('eu', 2, -1)")
		require.Error(t, err)
		first.requireRows("", "SHOW domicile.idempotency_key")
		require.Equal(t, "<nil>", first.tryWithKey("next", "INSERT INTO tickets VALUES ('eu', 1); RESET domicile.idempotency_key"))
		first.requireRows("2", "INSERT INTO tickets VALUES ('eu', 2) RETURNING id")
		require.Equal(t, "23505", first.tryWithKey("next", "INSERT INTO tickets VALUES ('eu', 1)"))
		require.Equal(t, "25001", first.tryWithKey("a", "DELETE FROM tickets WHERE home = 'eu'; SET domicile.idempotency_key = 'b'"))
		first.requireRows("1;2", "SELECT id FROM tickets WHERE home = 'eu' ORDER BY id")
	})

	t.Run("an interactive duplicate fails at its first write or at commit", func(t *testing.T) {
		first, second := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
		const withdrawal = "UPDATE accounts SET balance = balance - 4 WHERE home = 'eu' AND id = 1"
		for _, c := range []client{first, second} {
			c.query("BEGIN; SET LOCAL domicile.idempotency_key = 'interactive'; " + withdrawal)
		}
		first.query("COMMIT")
		second.requireCode("23505", "COMMIT")
		second.requireCode("23505", "BEGIN; SET LOCAL domicile.idempotency_key = 'interactive'; "+withdrawal)
		second.query("ROLLBACK")
	})

	t.Run("one of several concurrent transactions commits", func(t *testing.T) {
		var clients []client
		for _, zone := range []string{"eu-a", "eu-b", "eu-c", "eu-a", "eu-b", "eu-c"} {
			clients = append(clients, connect(t, cluster, zone))
		}
		runConcurrently(clients, func(i int) string {
			return fmt.Sprintf("SET domicile.idempotency_key = 'race'; INSERT INTO tickets VALUES ('%s', %d)", []string{"eu", "br"}[i%2], 100+i)
		})
		clients[0].requireRows("1", "SELECT count(*) FROM tickets WHERE id >= 100")
	})
}

func TestExpiredIdempotencyKeysAreCollected(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, IdempotencyKeyLifetimeS: 2}})
	c := connect(t, cluster, "eu")
	c.query(schema)
	claimedAt := time.Now()
	require.Equal(t, "<nil>", c.tryWithKey("key", "INSERT INTO tickets VALUES ('eu', 1)"))
	waitUntil(t, "the key is deleted", func() bool { return sumMetric(t, cluster, "domicile_expired_rows_total") > 0 })
	require.Greater(t, time.Since(claimedAt), 2*time.Second)
	require.Equal(t, "<nil>", c.tryWithKey("key", "INSERT INTO tickets VALUES ('eu', 2)"))
}

// executeOnce runs text on a new connection, which survives no fault and so needs no recovery.
func executeOnce(ctx context.Context, url, text string) ([]*pgconn.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	connection, err := pgconn.Connect(ctx, url)
	if err != nil {
		return nil, err
	}
	defer connection.Close(ctx) //nolint:errcheck // the node may be dead
	return connection.Exec(ctx, text).ReadAll()
}

// runClientsDuring calls operate from clientCount goroutines, with distinct IDs, until injectFaults has
// returned. It returns the number of calls, which is also the highest ID.
func runClientsDuring(clientCount int, operate func(id int), injectFaults func()) int {
	var isStopped atomic.Bool
	var lastID atomic.Int64
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for ; !isStopped.Load(); time.Sleep(20 * time.Millisecond) {
				operate(int(lastID.Add(1)))
			}
		})
	}
	injectFaults()
	isStopped.Store(true)
	clients.Wait()
	return int(lastID.Load())
}

// injectCutAndKills cuts br off, kills a zone of eu during the cut, heals it, and kills every node.
func injectCutAndKills(t *testing.T, cluster *devtest.Cluster) {
	t.Helper()
	time.Sleep(time.Second)
	require.NoError(t, cluster.Cut(t.Context(), "br", ""))
	time.Sleep(2 * time.Second)
	_, err := cluster.Kill("eu-a")
	require.NoError(t, err)
	time.Sleep(2 * time.Second)
	require.NoError(t, cluster.Heal(t.Context()))
	time.Sleep(time.Second)
	restartAllNodes(t, cluster)
	time.Sleep(time.Second)
}

// Clients resend each increment through changing gateways until it succeeds or gets 23505.
func TestResendingWithAKeyAppliesOnceUnderFaults(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: []string{"eu", "br"}, RTT: devcluster.RTTZalenta, CheckpointInterval: time.Second,
	}})
	c := connect(t, cluster, "eu")
	c.query(schema)
	urls := []string{cluster.GetNode("eu-a").SQLURL, cluster.GetNode("eu-b").SQLURL, cluster.GetNode("eu-c").SQLURL}
	var duplicateCount atomic.Int64
	operationCount := runClientsDuring(12, func(id int) {
		text := fmt.Sprintf(`SET statement_timeout = '1s'; SET domicile.idempotency_key = '%d';
			INSERT INTO accounts VALUES ('%s', %[1]d, 1) ON CONFLICT (home, id) DO UPDATE SET balance = accounts.balance + 1`,
			id, []string{"eu", "eu", "br"}[id%3])
		for attempt, deadline := id/3, time.Now().Add(progressTimeout); assert.True(t, time.Now().Before(deadline)); attempt++ {
			_, err := executeOnce(t.Context(), urls[attempt%len(urls)], text)
			if getCode(err) == "23505" {
				duplicateCount.Add(1)
				return
			} else if err == nil {
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
	}, func() { injectCutAndKills(t, cluster) })

	connect(t, cluster, "eu").requireRows(fmt.Sprintf("%d|%[1]d", operationCount), "SELECT count(*), sum(balance) FROM accounts")
	t.Logf("%d operations, %d resent after they had committed", operationCount, duplicateCount.Load())
	requireEqualDigests(t, cluster)
}

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/tools/check"
)

func TestRoutineTakesRowAndAdvisoryLocksInItsOrder(t *testing.T) {
	t.Parallel()
	cluster := startAccountCluster(t)
	holder, waiter := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
	for name, policy := range map[string]string{"await_account": "", "skip_account": "SKIP LOCKED"} {
		holder.query(fmt.Sprintf(`CREATE FUNCTION %s() RETURNS text LANGUAGE plpgsql AS $$ DECLARE account record; BEGIN
			SELECT id, balance INTO account FROM accounts WHERE home = 'eu' ORDER BY id LIMIT 1 FOR UPDATE %s;
			BEGIN PERFORM pg_advisory_xact_lock(account.id); EXCEPTION WHEN OTHERS THEN RETURN 'caught'; END;
			UPDATE accounts SET balance = account.balance + 1 WHERE home = 'eu' AND id = account.id;
			RETURN account.id || ':' || account.balance; END $$`, name, policy))
	}
	holder.query("BEGIN;" + formatAccountQuery(1) + " FOR UPDATE")
	results := make(chan string, 1)
	go func() {
		rows, err := waiter.tryQuery("BEGIN; SELECT await_account()")
		results <- fmt.Sprint(rows, err)
	}()
	for start := time.Now(); time.Since(start) < 2*time.Second; {
		connect(t, cluster, "eu-c").requireRows("t", "SELECT pg_try_advisory_xact_lock_shared(1)")
	}
	holder.query("SELECT pg_advisory_xact_lock(1); UPDATE accounts SET balance = 5 WHERE home = 'eu' AND id = 1")
	holder.query("COMMIT")
	require.Equal(t, "1:5<nil>", <-results)

	holder.requireRows("2:0", "BEGIN; SELECT skip_account()")
	holder.query("COMMIT")
	waiter.query("COMMIT")
	holder.requireRows("6;1;0;0", "SELECT balance FROM accounts WHERE home = 'eu' ORDER BY id")
}

func TestOutdatedRowRequestsNoAdvisoryLock(t *testing.T) {
	t.Parallel()
	cluster := startAccountCluster(t)
	first, second := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
	first.query(`CREATE FUNCTION claim_account() RETURNS int LANGUAGE plpgsql AS $$ DECLARE claimed_id int; BEGIN
		SELECT id INTO claimed_id FROM accounts WHERE home = 'eu' AND balance = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
		PERFORM pg_advisory_xact_lock(claimed_id);
		UPDATE accounts SET balance = 1 WHERE home = 'eu' AND id = claimed_id;
		RETURN claimed_id; END $$`)
	second.query("BEGIN; SET LOCAL lock_timeout = '5s';" + formatAccountQuery(4))
	first.requireRows("1", "BEGIN; SELECT claim_account()")
	first.query("SELECT pg_advisory_lock(1)")
	first.query("COMMIT")
	// The snapshot of second has the first row as unclaimed, and first keeps the advisory lock of that row.
	second.requireRows("2", "SELECT claim_account()")
	second.query("COMMIT")
	second.requireRows("1;1;0;0", "SELECT balance FROM accounts WHERE home = 'eu' ORDER BY id")
}

func TestHeldAdvisoryLockRequestsNoRowLocks(t *testing.T) {
	t.Parallel()
	const rowCount = 1000
	cluster := startAccountCluster(t)
	connect(t, cluster, "eu").query(fmt.Sprintf("INSERT INTO accounts SELECT 'eu', id, 0 FROM generate_series(5, %d) id", rowCount))
	// At least one of the two gateways is not the leader.
	requestCount := 0.0
	for index, zone := range []string{"eu-a", "eu-b"} {
		c := connect(t, cluster, zone)
		c.query("BEGIN; SELECT id, pg_advisory_xact_lock_shared(7) FROM accounts WHERE home = 'eu' FOR UPDATE")
		c.query("COMMIT")
		count, _ := check.ReadMetric(t.Context(), cluster.GetNode(zone), fmt.Sprintf(`domicile_sent_messages_total{kind="%d",virtual_node="%d"}`, message.RowLockRequest, index+1))
		requestCount += count
	}
	require.Positive(t, requestCount)
	require.Less(t, requestCount, float64(rowCount/4))
}

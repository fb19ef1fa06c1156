package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestDeferredCallWaitsForItsAdvisoryLock(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, RTT: devcluster.RTTNone}})
	c := connect(t, cluster, "eu-a")
	c.query(`CREATE TABLE payouts (id int);
		CREATE PROCEDURE pay_out() LANGUAGE sql AS $$ SELECT pg_advisory_lock(2), pg_advisory_xact_lock(1); INSERT INTO payouts VALUES (1) $$`)
	c.query("SELECT pg_advisory_lock(1)")
	c.query("CALL domicile.defer('pay_out')")
	waitUntil(t, "an attempt has timed out on the lock", func() bool {
		c.requireRows("pending", "SELECT state FROM domicile.deferred_calls")
		retryCount := 0.0
		for _, node := range cluster.ReadManifest().Nodes {
			retryCount += readMetric(t, node, `domicile_deferred_steps_total{outcome="retried"}`)
		}
		return retryCount > 0
	})
	c.query("SELECT pg_advisory_unlock(1)")
	waitUntil(t, "the call has run", func() bool { return c.query("SELECT count(*) FROM payouts") == "1" })
	c.query("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
}

// The call outlasts the delay after which a second zone attempts it.
func TestDeferredCallDoesNotLoseItsLockToItsOwnAttempt(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, RTT: devcluster.RTTNone}})
	c := connect(t, cluster, "eu-a")
	c.query(`CREATE TABLE outcomes (key int, outcome text);
		CREATE PROCEDURE settle(p_key int) LANGUAGE plpgsql AS $$ BEGIN
			IF NOT pg_try_advisory_xact_lock(p_key) THEN INSERT INTO outcomes VALUES (p_key, 'skipped'); RETURN; END IF;
			PERFORM pg_sleep(4);
			INSERT INTO outcomes VALUES (p_key, 'settled');
		END $$`)
	c.query("SELECT pg_advisory_lock(2)")
	c.query("CALL domicile.defer('settle', 1); CALL domicile.defer('settle', 2)")
	waitUntil(t, "the calls have run", func() bool { return c.query("SELECT count(*) FROM outcomes") == "2" })
	c.requireRows("1|settled;2|skipped", "SELECT * FROM outcomes ORDER BY key")
}

// A second zone attempts the first call after 2 s, and so reaches the lock after the first attempt has committed.
func TestDuplicateAttemptKeepsNoLockFromLaterCalls(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, RTT: devcluster.RTTNone}})
	c := connect(t, cluster, "eu-a")
	c.query(`CREATE TABLE outcomes (id int);
		CREATE PROCEDURE run_job() LANGUAGE plpgsql AS $$ BEGIN
			PERFORM pg_sleep(3);
			IF pg_try_advisory_xact_lock(1) THEN PERFORM pg_sleep(1.8); INSERT INTO outcomes VALUES (1); END IF;
		END $$`)
	c.query("CALL domicile.defer('run_job')")
	waitUntil(t, "the call has run", func() bool { return c.query("SELECT count(*) FROM outcomes") == "1" })
	// The wait ends once the committed attempt has released the lock.
	c.query("SELECT pg_advisory_xact_lock(1)")
	refusalCount := 0
	for range 20 {
		if c.query("SELECT pg_try_advisory_xact_lock(1)") == "f" {
			refusalCount++
		}
		time.Sleep(200 * time.Millisecond)
	}
	// A duplicate that races the commit may hold the lock for one round trip, but never for its sleep.
	require.Less(t, refusalCount, 4)
}

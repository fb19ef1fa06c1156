package e2e

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// The calls that one node starts together need far more than their timeout on its one processor.
func TestExpensiveDeferredCallsMakeProgress(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}, Environment: []string{"GOMAXPROCS=1"}})
	c := connect(t, cluster, "eu")
	c.query(`CREATE TABLE results (id int PRIMARY KEY, total bigint);
		CREATE PROCEDURE compute_sum(p_id int) LANGUAGE plpgsql AS $$
		DECLARE v_total bigint := 0;
		BEGIN
			FOR i IN 1..3000000 LOOP v_total := v_total + i % 7; END LOOP;
			INSERT INTO results VALUES (p_id, v_total);
		END $$;
		CREATE PROCEDURE add_result() LANGUAGE sql AS 'INSERT INTO results VALUES (0, 0)';
		CREATE PROCEDURE exceed_timeout() LANGUAGE sql AS 'SELECT pg_sleep(3600)'`)
	c.query("CALL domicile.defer('exceed_timeout')")
	c.query("DO $$ BEGIN FOR i IN 1..600 LOOP CALL domicile.defer('compute_sum', i); END LOOP; END $$")
	c.query("CALL domicile.defer('add_result')")

	const failures = "SELECT routine, error_code FROM domicile.deferred_calls WHERE state = 'failed'"
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(time.Second) {
		completedCount, err := strconv.Atoi(c.query("SELECT count(*) FROM results"))
		require.NoError(t, err)
		if completedCount >= 10 && c.query(failures) != "" {
			break
		}
		require.True(t, time.Now().Before(deadline), "%d calls have completed, and the failures are %q", completedCount, c.query(failures))
	}
	c.requireRows("exceed_timeout|57014", failures)
	c.requireRows("0", "SELECT id FROM results WHERE total = 0") // a cheap call overtakes the backlog
}

// Each lock takes a round trip between the regions, so the call exceeds its first timeout without computing.
func TestDeferredCallWithManyRoundTripsCompletes(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, RTT: devcluster.RTTZalenta}})
	c := connect(t, cluster, "eu")
	c.query(`CREATE TABLE results (home region, id int);
		CREATE PROCEDURE acquire_locks() LANGUAGE plpgsql AS $$BEGIN
			FOR i IN 1..100 LOOP PERFORM pg_advisory_xact_lock(i); END LOOP;
			INSERT INTO results VALUES ('eu', 1);
		END$$`)
	c.query("CALL domicile.defer('acquire_locks')")
	for deadline := time.Now().Add(4 * time.Minute); c.query("SELECT state FROM domicile.deferred_calls") == "pending"; time.Sleep(time.Second) {
		require.True(t, time.Now().Before(deadline), "the call is still pending")
	}
	c.requireRows("1", "SELECT id FROM results")
}

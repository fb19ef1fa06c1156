package e2e

import (
	"testing"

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

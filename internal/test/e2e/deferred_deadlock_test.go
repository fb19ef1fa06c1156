package e2e

import (
	"testing"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestDeadlockedDeferredCallsComplete(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	session := connect(t, cluster, "eu-a")
	session.query(`CREATE TABLE transfers (source int);
		CREATE PROCEDURE transfer(source int, target int) LANGUAGE plpgsql AS $$ BEGIN
			PERFORM pg_advisory_xact_lock(source), pg_sleep(0.5), pg_advisory_xact_lock(target);
			INSERT INTO transfers VALUES (source);
		END $$`)
	session.query(`DO $$ BEGIN FOR id IN 1..3 LOOP
		CALL domicile.defer('transfer', id, -id); CALL domicile.defer('transfer', -id, id);
	END LOOP; END $$`)
	session.awaitEmptyQueues()
	session.requireRows("6|6", "SELECT count(*), count(DISTINCT source) FROM transfers")

	// The session gets 40P01 only if the call has waited first, and long enough for its wait to be recorded.
	session.query("SELECT pg_advisory_lock(-9)")
	session.query("CALL domicile.defer('transfer', 9, -9)")
	waitUntil(t, "a deadlock with a deferred call is detected", func() bool {
		_, err := session.tryQuery("SELECT pg_sleep(1.5), pg_advisory_xact_lock(9)")
		return getCode(err) == "40P01"
	})
	session.query("SELECT pg_advisory_unlock(-9)")
	session.awaitEmptyQueues()
	session.requireRows("7", "SELECT count(*) FROM transfers")
}

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// The holder gets the lock that the migration has unlocked, but cannot see its setval. So the migration must follow the holder.
func TestMigrationReleasesAnUnlockedLockBeforeAWait(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	migrator, holder := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
	holder.query("CREATE SEQUENCE numbers; CREATE TABLE draws (number bigint)")
	holder.query("SELECT pg_advisory_lock(2)")
	failures := make(chan error, 1)
	go func() {
		_, err := migrator.tryQuery(`CREATE TABLE tickets (number bigint); INSERT INTO tickets VALUES (0);
			SELECT pg_advisory_lock(1); SELECT setval('numbers', 500 + (SELECT count(*) FROM draws)); SELECT pg_advisory_unlock(1);
			SELECT pg_advisory_xact_lock(3); SELECT pg_advisory_xact_lock(2); INSERT INTO tickets VALUES (nextval('numbers'))`)
		failures <- err
	}()
	waitUntil(t, "the migration has its third lock", func() bool { return holder.query("SELECT pg_try_advisory_xact_lock(3)") == "f" })
	holder.requireRows("1", "SELECT pg_advisory_xact_lock(1); INSERT INTO draws VALUES (nextval('numbers')) RETURNING number")
	holder.query("SELECT pg_advisory_unlock(2)")
	require.NoError(t, <-failures)
	holder.requireRows("0;502", "SELECT number FROM tickets ORDER BY number")
	holder.requireRows("t|t|t", "SELECT pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock(2), pg_try_advisory_xact_lock(3)")
}

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestLockPassesAfterItsHoldersMigrationIsPublished(t *testing.T) {
	t.Parallel()
	const routineFormat = "CREATE OR REPLACE FUNCTION get_version() RETURNS int LANGUAGE sql AS 'SELECT %d';"
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, RTT: devcluster.RTTZalenta}})
	holder, successor, prober := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b"), connect(t, cluster, "eu-a")
	holder.query(fmt.Sprintf(routineFormat, 0) + "CREATE TABLE versions (version int); INSERT INTO versions VALUES (0)")
	prober.query("SET lock_timeout = 1")
	successor.query("SET statement_timeout = '60s'")

	// The cancel must follow the submission of the homed record, and the pause must outlast the wait for its outcome.
	for version := 1; version <= 3; version++ {
		holder.query("SELECT pg_advisory_lock(1)")
		outcomes := startMigration(t, holder, prober, fmt.Sprintf(routineFormat+"UPDATE versions SET version = %[1]d", version), "SELECT FROM versions")
		time.Sleep(time.Duration(version-1) * 30 * time.Millisecond)
		_, err := cluster.Pause("us")
		require.NoError(t, err)
		time.Sleep(50 * time.Millisecond)
		require.NoError(t, holder.PgConn().CancelRequest(t.Context()))
		t.Logf("version %d: %v", version, <-outcomes)
		_, err = cluster.Resume("us")
		require.NoError(t, err)
		require.NoError(t, holder.Close(t.Context()))
		successor.query("SELECT pg_advisory_lock(1)")
		successor.requireRows(successor.query("SELECT get_version()"), "SELECT version FROM versions")
		successor.query("SELECT pg_advisory_unlock(1)")
		holder = connect(t, cluster, "eu-a")
	}
}

// startMigration returns once prober, whose lock_timeout is short, finds a table of probe locked, or the migration has ended.
func startMigration(t *testing.T, migrator, prober client, migration, probe string) <-chan error {
	outcomes := make(chan error, 1)
	go func() {
		_, err := migrator.tryQuery(migration)
		outcomes <- err
	}()
	waitUntil(t, "the migration has locked its table, or has ended", func() bool {
		_, err := prober.tryQuery(probe)
		return getCode(err) == "55P03" || len(outcomes) > 0
	})
	return outcomes
}

func TestStaleReadOfAHomeThatWasCutDuringAMigration(t *testing.T) {
	t.Parallel()
	const read = "SELECT balance FROM wallets WHERE home IN ('eu', 'br')"
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}, RTT: devcluster.RTTZalenta}})
	migrator, prober := connect(t, cluster, "eu-a"), connect(t, cluster, "br-a")
	migrator.query("CREATE TABLE wallets (home region, id int, balance int, PRIMARY KEY (home, id))")
	migrator.query("INSERT INTO wallets VALUES ('eu', 1, 5), ('br', 1, 5)")
	prober.continueSession(migrator)
	prober.query("SET lock_timeout = 1")
	outcomes := startMigration(t, migrator, prober, "UPDATE wallets SET balance = 6 WHERE home = 'eu'; CREATE TABLE audits (id int)", "SELECT FROM wallets WHERE home = 'br'")
	time.Sleep(250 * time.Millisecond) // for br's log to reach eu in the staged era
	require.NoError(t, cluster.Cut(t.Context(), "br", ""))
	t.Logf("the migration returned %v", <-outcomes)
	waitUntil(t, "the change has ended, and br is unavailable", func() bool {
		_, ownError := migrator.tryQuery("SELECT FROM wallets WHERE home = 'eu'")
		_, err := migrator.tryQuery(read)
		return ownError == nil && getCode(err) == "55R01"
	})
	// On a slow machine the publication precedes the cut.
	require.Contains(t, []string{"5;5", "5;6"}, migrator.query("SET domicile.read_mode = stale;"+read+" ORDER BY balance"))
}

package e2e

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const slotNamesQuery = "SELECT slot_name FROM pg_replication_slots ORDER BY 1"

func TestSlotFunctionActsOnlyInAnExecutionThatCounts(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, RTT: devcluster.RTTNone}})
	c := connect(t, cluster, "eu")
	c.query("CREATE TABLE consumers (slot_name text PRIMARY KEY)")
	c.query("SELECT pg_create_logical_replication_slot('a', 'pgoutput'); INSERT INTO consumers VALUES ('a')")
	c.query("CREATE PUBLICATION everything FOR ALL TABLES; SELECT pg_create_logical_replication_slot('b', 'pgoutput')")

	const conditionalCreation = `DO $$ BEGIN
		IF NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = 'c') THEN
			PERFORM pg_create_logical_replication_slot('c', 'pgoutput');
			INSERT INTO consumers VALUES ('c');
		END IF;
	END $$`
	c.requireCode("0A000", conditionalCreation)
	c.query("BEGIN")
	c.requireCode("0A000", conditionalCreation)
	c.query("ROLLBACK")
	c.requireCode("0A000", "SELECT pg_drop_replication_slot(slot_name::name) FROM consumers; DELETE FROM consumers")
	c.requireRows("a;b", slotNamesQuery)
	c.requireRows("a", "SELECT * FROM consumers")

	// An interactive block has no guessed rows, and its commit repeats no call.
	for _, text := range []string{"BEGIN", "SELECT pg_drop_replication_slot(slot_name::name) FROM consumers", "DELETE FROM consumers", "COMMIT"} {
		c.query(text)
	}
	c.requireRows("b", slotNamesQuery)
	c.requireRows("", "SELECT * FROM consumers")
	c.query("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	c.requireRows("", slotNamesQuery)
}

// The timeout is below the round trip of a write to the global log.
func TestInterruptedSlotFunctionReportsATrueOutcome(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "au"}, RTT: devcluster.RTTZalenta}})
	c, interrupted := connect(t, cluster, "eu"), connect(t, cluster, "eu")
	c.query("SELECT pg_create_logical_replication_slot('old', 'pgoutput')")
	interrupted.query("SET statement_timeout = 100")

	interrupted.requireCode("57014", "SELECT pg_create_logical_replication_slot('new', 'pgoutput')")
	var failure *pgconn.PgError
	waitUntil(t, "the drop is submitted", func() bool {
		c.query("CREATE TABLE IF NOT EXISTS markers (id int); DROP TABLE markers") // it follows the submitted global records
		c.requireRows("old", slotNamesQuery)
		_, err := interrupted.tryQuery("SELECT pg_drop_replication_slot('old')")
		require.True(t, errors.As(err, &failure), "%v", err)
		return failure.Code != "57014"
	})
	require.Equal(t, "40003", failure.Code)
	var status string
	waitUntil(t, "the status is final", func() bool {
		status = c.query("SELECT domicile.transaction_status('" + failure.Detail + "')")
		return status != "pending"
	})
	require.Equal(t, "aborted", status)

	c.query("SELECT pg_create_logical_replication_slot('new', 'pgoutput')")
	c.requireRows("reserved", "SELECT wal_status FROM pg_replication_slots WHERE slot_name = 'new'")
}

func TestEffectsAndImportsNeedCurrentPrivileges(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, RTT: devcluster.RTTNone}})
	admin, victim := connect(t, cluster, "eu"), connect(t, cluster, "eu")
	admin.query(`CREATE TABLE riders (id int PRIMARY KEY, name personal.text); GRANT SELECT ON riders TO PUBLIC; CREATE SEQUENCE numbers;
		CREATE USER warehouse REPLICATION IN ROLE domicile_read_personal`)
	admin.query("INSERT INTO riders VALUES (1, 'import-canary')")
	admin.query("SELECT pg_create_logical_replication_slot('kept', 'pgoutput')")

	calls := []string{
		"SELECT pg_drop_replication_slot('kept')", "SELECT pg_create_logical_replication_slot('added', 'pgoutput')", "SELECT setval('numbers', 500)",
		"SELECT pg_terminate_backend(" + victim.query("SELECT pg_backend_pid()") + ")", "SELECT pg_stat_statements_reset()", "SELECT domicile.backup_command('{}')",
	}
	for _, test := range []struct {
		change, code string
		calls        []string
	}{
		{"DROP ROLE former", "42501", append(calls, "SELECT nextval('numbers')", "SELECT pg_advisory_lock(1)")},
		{"ALTER ROLE former NOSUPERUSER", "40001", calls},
	} {
		admin.query("CREATE USER former SUPERUSER")
		var sessions []client
		for range test.calls {
			session := connectWithOptions(t, cluster, "&user=former")
			session.query("BEGIN")
			session.query("SELECT id FROM riders")
			sessions = append(sessions, session)
		}
		admin.query(test.change)
		for index, call := range test.calls {
			sessions[index].requireCode(test.code, call)
		}
	}
	victim.requireRows("kept", slotNamesQuery)
	victim.requireRows("1", "SELECT nextval('numbers')")

	importSnapshot := "BEGIN; SET TRANSACTION SNAPSHOT '" + admin.query("SHOW domicile.session_token") + "'; "
	warehouse := connectWithOptions(t, cluster, "&user=warehouse")
	admin.query("CREATE TABLE unrelated (id int); DROP ROLE former")
	warehouse.requireRows("import-canary", importSnapshot+"SELECT name FROM riders")
	warehouse.query("ROLLBACK")
	for _, change := range []string{"REVOKE domicile_read_personal FROM warehouse", "GRANT domicile_read_personal TO warehouse; REVOKE SELECT ON riders FROM PUBLIC"} {
		admin.query(change)
		warehouse.requireCode("42501", importSnapshot+"SELECT name FROM riders")
		warehouse.query("ROLLBACK")
	}
}

func connectWithOptions(t *testing.T, cluster *devtest.Cluster, urlSuffix string) client {
	connection, err := pgx.Connect(t.Context(), cluster.GetNode("eu").SQLURL+"&statement_timeout=120000"+urlSuffix)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.PgConn().Conn().Close() })
	return client{t: t, Conn: connection}
}

func TestTransactionKeepsAndSeesItsOwnSlotChanges(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, RTT: devcluster.RTTNone}})
	c := connect(t, cluster, "eu")
	c.query("CREATE TABLE consumers (slot_name text PRIMARY KEY)")
	const creation, removal = "PERFORM pg_create_logical_replication_slot('a', 'pgoutput');", "PERFORM pg_drop_replication_slot('a');"

	// The lock starts a second attempt, in which the drop would find the slot of the first.
	c.query("DO $$ BEGIN BEGIN " + removal + " EXCEPTION WHEN undefined_object THEN NULL; END; " + creation +
		" INSERT INTO consumers VALUES ('a'); PERFORM pg_advisory_xact_lock(1); END $$")
	c.requireRows("a", slotNamesQuery)

	const existence = "EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = 'a')"
	c.query("DO $$ BEGIN IF " + existence + " THEN " + removal + " END IF; IF NOT " + existence + " THEN " + creation + " END IF; END $$")
	c.requireRows("a", slotNamesQuery)

	for _, text := range []string{
		"BEGIN", "SELECT pg_create_logical_replication_slot('b', 'pgoutput')", "DELETE FROM consumers", "INSERT INTO consumers SELECT slot_name FROM pg_replication_slots", "COMMIT",
	} {
		c.query(text)
	}
	c.requireRows("a;b", "SELECT * FROM consumers ORDER BY 1")
}

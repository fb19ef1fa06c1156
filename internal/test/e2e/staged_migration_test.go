package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestStagedMigrationIsOneTransaction(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}, RTT: devcluster.RTTNone}})
	for _, step := range []struct {
		name string
		run  func(*testing.T, *devtest.Cluster)
	}{
		{"concurrent global rows are indexed and validated", testConcurrentGlobalRows},
		{"deferred calls follow the DDL", testDeferredCallsOfAMigration},
		{"existing rows are evaluated in the statement's session", testSessionOfExistingRows},
		{"existing rows draw before later statements", testOrderOfDraws},
		{"a later statement discards the drawn values", testDiscardedDraws},
		{"a resend is acknowledged after the publication", testResendOfAMigration},
		{"the status is committed after the publication", testStatusOfAMigration},
		{"the majority settles the migration of a cut-off region", testCutOffMigration},
	} {
		t.Run(step.name, func(t *testing.T) { step.run(t, cluster) })
	}
}

func testConcurrentGlobalRows(t *testing.T, cluster *devtest.Cluster) {
	migrator, other := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
	migrator.query("CREATE TABLE trips (id int PRIMARY KEY, state text)")
	for i, c := range []struct{ statements, expectedCode string }{
		{"ALTER TABLE %s ADD PRIMARY KEY (id)", "40001"},
		{"CREATE INDEX ON %s (fare)", "40001"},
		{"ALTER TABLE %s ADD CHECK (fare > 5)", "40001"},
		{"ALTER TABLE %s ADD CHECK (fare = 5)", "<nil>"},
		{"SELECT count(*) FROM %s", "40001"},
		{"DROP TABLE %s", "40001"},
	} {
		table := fmt.Sprintf("global.fares_%d", i)
		migrator.query("CREATE TABLE " + table + " (id int, fare int)")
		migrator.query("BEGIN; CREATE INDEX ON trips (state); " + fmt.Sprintf(c.statements, table))
		other.query("INSERT INTO " + table + " VALUES (1, 5)")
		migrator.requireCode(c.expectedCode, "COMMIT")
		migrator.requireRows("1", "SELECT id FROM "+table+" WHERE fare = 5")
	}
	migrator.requireCode("0A000", "CREATE INDEX ON trips (state); UPDATE global.fares_0 SET fare = 6 WHERE id = 2")
}

// delayPublications makes the time between the commit of a migration's rows and its publication outlast a poll.
func delayPublications(t *testing.T, cluster *devtest.Cluster) (heal func()) {
	require.NoError(t, cluster.Delay(t.Context(), "us", 100*time.Millisecond))
	require.NoError(t, cluster.Delay(t.Context(), "br", 100*time.Millisecond))
	return func() { require.NoError(t, cluster.Heal(t.Context())) }
}

func testDeferredCallsOfAMigration(t *testing.T, cluster *devtest.Cluster) {
	const definition = "CREATE OR REPLACE PROCEDURE record_version() LANGUAGE sql AS $$ INSERT INTO recorded_versions VALUES (%d) $$"
	migrator := connect(t, cluster, "eu-a")
	migrator.query("CREATE TABLE recorded_versions (version int)")
	defer delayPublications(t, cluster)()
	for version := range 3 {
		migrator.query(fmt.Sprintf(definition, version) + "; CALL domicile.defer('record_version')")
		waitUntil(t, "the call has run", func() bool {
			return migrator.query("SELECT count(*) FROM domicile.deferred_calls WHERE state = 'pending'") == "0"
		})
	}
	migrator.requireRows("0;1;2", "SELECT version FROM recorded_versions ORDER BY version")
}

func testSessionOfExistingRows(t *testing.T, cluster *devtest.Cluster) {
	c := connect(t, cluster, "eu-a")
	c.query("SET TimeZone = 'Asia/Tokyo'; SET application_name = 'billing'")
	c.query(`CREATE TABLE invoices (home region, id int, created_at timestamptz, PRIMARY KEY (home, id));
		INSERT INTO invoices VALUES ('eu', 1, '2024-01-02 03:00'), ('us', 1, '2024-01-02 03:00')`)
	c.requireCode("23514", "ALTER TABLE invoices ADD CHECK (created_at::date = '2024-01-01')")
	c.query(`ALTER TABLE invoices ADD CHECK (created_at::date = '2024-01-02'),
		ADD COLUMN author text DEFAULT current_user || ' ' || to_timestamp(0)::timestamp || left(random()::text, 0),
		ADD COLUMN migrated_at timestamptz DEFAULT now() + random() * interval '0'`)
	c.requireRows("t|1", "SELECT bool_and(author = current_user || ' 1970-01-01 09:00:00'), count(DISTINCT migrated_at) FROM invoices")
	c.query("ALTER TABLE invoices ADD COLUMN application text DEFAULT current_setting('application_name', true)")
	c.requireRows("billing;billing", "SELECT application FROM invoices")
}

func testOrderOfDraws(t *testing.T, cluster *devtest.Cluster) {
	c := connect(t, cluster, "eu-a")
	for _, step := range []struct{ statement, expected string }{
		{"ALTER SEQUENCE orders_number_seq RESTART 1000", "1;2;1000"},
		{"SELECT setval('orders_number_seq', 999)", "1;2;1000"},
		{"INSERT INTO refunds VALUES (nextval('orders_number_seq'))", "1;2;4"},
		{"ALTER TABLE refunds ADD COLUMN number int DEFAULT nextval('orders_number_seq')", "1;2;4"},
		{"DROP SEQUENCE orders_number_seq CASCADE; ALTER TABLE orders ALTER number SET DEFAULT 9", "1;2;9"},
	} {
		for _, format := range []string{"%s; %s", "BEGIN; SAVEPOINT s; %s; %s; RELEASE s; COMMIT"} {
			c.query(`DROP TABLE IF EXISTS refunds, orders; CREATE TABLE refunds (id int); CREATE TABLE orders (id int PRIMARY KEY);
				INSERT INTO refunds VALUES (0); INSERT INTO orders VALUES (1), (2)`)
			migration := fmt.Sprintf(format, "ALTER TABLE orders ADD COLUMN number serial", step.statement)
			c.query(migration)
			require.Equal(t, step.expected, c.query("INSERT INTO orders VALUES (3); SELECT number FROM orders ORDER BY id"), migration)
		}
	}
}

func testDiscardedDraws(t *testing.T, cluster *devtest.Cluster) {
	c := connect(t, cluster, "eu-a")
	c.query("CREATE TABLE drafts (id int PRIMARY KEY); INSERT INTO drafts VALUES (1)")
	c.query("BEGIN; ALTER TABLE drafts ADD COLUMN number serial; ALTER TABLE drafts DROP COLUMN number")
	c.query("COMMIT")
	c.query("ALTER TABLE drafts ADD COLUMN number serial; TRUNCATE drafts")
	c.requireRows("2|2", "INSERT INTO drafts VALUES (2); SELECT * FROM drafts")
}

func testResendOfAMigration(t *testing.T, cluster *devtest.Cluster) {
	migrator, other := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
	migrator.query("CREATE TABLE keyed_versions (version int)")
	defer delayPublications(t, cluster)()
	codes := make(chan string, 1)
	go func() {
		codes <- migrator.tryWithKey("migration", "CREATE TABLE keyed (id int); INSERT INTO keyed_versions VALUES (1)")
	}()
	waitUntil(t, "the key is claimed", func() bool {
		defer other.query("ROLLBACK")
		other.query("BEGIN")
		return other.tryWithKey("migration", "CREATE TABLE keyed (id int)") == "23505"
	})
	other.query("SELECT * FROM keyed")
	require.Equal(t, "<nil>", <-codes)
}

func testStatusOfAMigration(t *testing.T, cluster *devtest.Cluster) {
	migrator, other := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
	migrator.query("CREATE PROCEDURE fail_call() LANGUAGE sql AS $$ SELECT 1 / 0 $$")
	defer delayPublications(t, cluster)()
	outcomes := make(chan error, 1)
	go func() {
		_, err := migrator.queryAvailable("CREATE TABLE canceled (id int); CALL domicile.defer('fail_call')")
		outcomes <- err
	}()
	waitUntil(t, "the migration's call is queued", func() bool { return other.query("SELECT count(*) FROM domicile.deferred_calls") != "0" })
	require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
	require.NoError(t, migrator.PgConn().CancelRequest(t.Context()))
	// On a slow machine the publication precedes the cut.
	if failure, isUnknown := errors.AsType[*pgconn.PgError](<-outcomes); isUnknown {
		require.Equal(t, "40003", failure.Code)
		isCommitted := func() bool {
			return other.query("SELECT domicile.transaction_status('"+failure.Detail+"')") == "committed"
		}
		if !isCommitted() {
			require.NoError(t, cluster.Heal(t.Context()))
			waitUntil(t, "the migration is committed", isCommitted)
		}
	}
	other.query("SELECT * FROM canceled")
}

func testCutOffMigration(t *testing.T, cluster *devtest.Cluster) {
	migrator, other := connect(t, cluster, "eu-a"), connect(t, cluster, "us-a")
	other.query("CREATE TABLE settings (id int PRIMARY KEY); INSERT INTO settings VALUES (1)")
	migrator.continueSession(other)
	migrator.query("CREATE TABLE events (id int PRIMARY KEY, kind int); INSERT INTO events SELECT n, n FROM generate_series(1, 30000) n")
	other.continueSession(migrator)
	other.query("SET lock_timeout = 1")
	outcomes := make(chan error, 1)
	go func() {
		_, err := migrator.queryAvailable("ALTER TABLE settings ADD COLUMN level int; UPDATE settings SET level = 2; CREATE INDEX ON events (kind)")
		outcomes <- err
	}()
	waitUntil(t, "the migration has locked its table, or has ended", func() bool {
		_, err := other.tryQuery("SELECT id FROM settings")
		return getCode(err) == "55P03" || len(outcomes) > 0
	})
	require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
	waitUntil(t, "the majority runs DDL", func() bool {
		_, err := other.tryQuery("CREATE TABLE IF NOT EXISTS unrelated (id int)")
		return err == nil
	})
	require.Contains(t, []string{"1", "1|2"}, other.query("UPDATE settings SET id = 1 RETURNING *"))
	require.NoError(t, cluster.Heal(t.Context()))
}

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestStatisticsViewsCoverTheRegion(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	a, b, us := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b"), connect(t, cluster, "us-a")
	a.query("CREATE EXTENSION pg_stat_statements; CREATE TABLE people (home region, id bigint, name personal.text, n int, PRIMARY KEY (home, id))")
	a.query("CREATE USER alice; CREATE USER bob; CREATE USER operator IN ROLE pg_monitor, pg_signal_backend")
	b.continueSession(a)
	checkStatementCounters(t, a, b)
	us.requireRows("0", "SELECT count(*) FROM pg_stat_statements WHERE query LIKE '%people%'")
	checkStatisticsHoldNoValue(t, a, b)
	checkSignals(t, cluster, a)
	checkStatisticsPrivileges(t, cluster, a)

	applyFault(t, cluster.Kill, "eu-b")
	a.requireRows("1", "SELECT count(*) FROM pg_stat_activity WHERE pid IN (pg_backend_pid(), "+fmt.Sprint(b.PgConn().PID())+")")
	_, err := a.tryQuery(formatSignal("cancel", b))
	require.Equal(t, "55R01", getCode(err))
}

func formatSignal(action string, target client) string {
	return fmt.Sprintf("SELECT pg_%s_backend(%d)", action, target.PgConn().PID())
}

func formatActivityQuery(columns string, target client) string {
	return fmt.Sprintf("SELECT %s FROM pg_stat_activity WHERE pid = %d", columns, target.PgConn().PID())
}

func checkStatementCounters(t *testing.T, a, b client) {
	a.query("INSERT INTO people VALUES ('eu', 1, 'Ada', 0), ('eu', 2, 'Grace', 0)")
	b.query("INSERT INTO people /* other literals */ VALUES ('eu', 3, 'Alan', 0), ('eu', 4, 'Edsger', 0)")
	b.requireCode("23505", "INSERT INTO people VALUES ('eu', 5, 'Tony', 0), ('eu', 1, 'Ada', 0)")
	a.requireRows("INSERT INTO people VALUES ($1, $2, $3, $4), ($5, $6, $7, $8)|3|4|1",
		"SELECT query, calls, rows, errors FROM public.pg_stat_statements WHERE query LIKE 'INSERT%'")

	// In a request of several statements the slow one gets the time.
	b.query("SELECT count(*) FROM people; SELECT pg_sleep(1)")
	a.requireRows("SELECT pg_sleep($1)|t", `SELECT query, min_exec_time >= 1000 AND max_exec_time = mean_exec_time AND stddev_exec_time = 0
		FROM pg_stat_statements WHERE query ~ '^SELECT (count|pg_sleep)' ORDER BY total_exec_time DESC LIMIT 1`)

	// A prepared statement keeps counting after a reset.
	update := func() {
		_, err := b.Exec(t.Context(), "UPDATE people SET n = $1 WHERE home = 'eu'", 1)
		require.NoError(t, err)
	}
	update()
	update()
	a.query("SELECT pg_stat_statements_reset(0, 0, queryid) FROM pg_stat_statements WHERE query LIKE 'UPDATE%'")
	update()
	a.requireRows("4|8", "SELECT sum(calls), sum(rows) FROM pg_stat_statements WHERE query ~ '^(INSERT|UPDATE)'")
	a.query("SELECT pg_stat_statements_reset()")
	require.NoError(t, b.copyRows("people", strings.NewReader("eu,6,canary a,0\neu,7,canary b,0\n")))
	a.requireRows("1|2", "SELECT sum(calls), sum(rows) FROM pg_stat_statements WHERE query LIKE '%people%'")

	// Every replica stores the rows that the gateway has read.
	a.query("BEGIN")
	a.query("SELECT count(*) FROM pg_stat_activity")
	a.query("UPDATE people SET n = (SELECT pid FROM pg_stat_activity WHERE pid = pg_backend_pid()) WHERE home = 'eu'")
	a.query("COMMIT")
	a.query("INSERT INTO people SELECT 'us', 1, NULL, pid FROM pg_stat_activity WHERE pid = pg_backend_pid()")
	a.requireRows(fmt.Sprint(a.PgConn().PID()), "SELECT DISTINCT n FROM people")
	a.requireCode("0A000", "UPDATE people SET n = 0 WHERE home = 'eu'; "+formatSignal("terminate", b))
}

func checkStatisticsHoldNoValue(t *testing.T, a, b client) {
	readViews := func() string {
		return a.query("SELECT query FROM pg_stat_activity UNION ALL SELECT query FROM pg_stat_statements")
	}
	for _, text := range []string{
		"UPDATE people SET name = 'canary' WHERE home = 'eu' AND id = 4711", "SELECT id FROM people WHERE home = 'eu' AND name = $$canary$$ -- canary",
		`UPDATE people SET name = "canary"`, "SELECT 1 ORDER BY 'canary'", "SELECT extract($x$canary$x$ FROM now())", "SELECT canary canary canary",
		"DO $$ BEGIN UPDATE people SET name = 'canary'; END $$", "DO $$ BEGIN PERFORM 'canary'; END $$", "EXPLAIN SELECT 'canary'",
		"ALTER TABLE people ALTER name SET DEFAULT 'canary'", "ALTER TABLE people ADD age personal.int8 DEFAULT 4711", "COMMENT ON TABLE people IS $$canary$$",
		"ALTER USER bob PASSWORD 'canary'", "SET domicile.idempotency_key = canary", "RESET ALL", "COPY (SELECT 'canary') TO STDOUT",
		"BEGIN; DECLARE c CURSOR FOR SELECT 'canary'; FETCH c; SAVEPOINT canary", "ROLLBACK", "NOTIFY channel, 'canary'",
	} {
		_, _ = b.tryQuery(text)
		require.NotRegexp(t, "canary|4711|SCRAM", readViews(), text)
	}
	_, err := b.Exec(t.Context(), "UPDATE people SET name = $1 WHERE home = 'eu'", "canary")
	require.NoError(t, err)
	require.NotContains(t, readViews(), "canary")
	require.Contains(t, readViews(), "ALTER TABLE people ADD age personal.int8 DEFAULT ...")
}

// startSleep returns once observer sees that sleeper is active. The channel receives the SQLSTATE that ends its statement.
func startSleep(t *testing.T, sleeper, observer client) <-chan string {
	codes := make(chan string, 1)
	sleeper.query("SET statement_timeout = 0")
	go func() {
		_, err := sleeper.tryQuery("SELECT pg_sleep(1000)")
		codes <- getCode(err)
	}()
	waitUntil(t, "the session is active", func() bool {
		return observer.query(formatActivityQuery("state, query", sleeper)) == "active|SELECT pg_sleep($1)"
	})
	return codes
}

func checkSignals(t *testing.T, cluster *devtest.Cluster, a client) {
	target := connect(t, cluster, "eu-c")
	codes := startSleep(t, target, a)
	a.requireRows("t", formatSignal("cancel", target))
	require.Equal(t, "57014", <-codes)
	target.query("SET application_name = 'report'; BEGIN")
	a.requireRows("idle in transaction|BEGIN|report|127.0.0.1|t",
		formatActivityQuery("state, query, application_name, client_addr, backend_start < xact_start AND xact_start <= state_change", target))
	target.requireCode("22012", "SELECT 1 / 0")
	a.requireRows("idle in transaction (aborted)", formatActivityQuery("state", target))
	target.query("ROLLBACK")
	a.requireRows("idle|t", formatActivityQuery("state, xact_start IS NULL", target))
	codes = startSleep(t, target, a)
	a.requireRows("t", formatSignal("terminate", target))
	require.Equal(t, "57P01", <-codes)

	// An idle session loses its transaction and its locks.
	target = connect(t, cluster, "eu-c")
	target.query("BEGIN; SELECT pg_advisory_lock(1); DELETE FROM people WHERE home = 'eu'")
	a.requireRows("t", formatActivityQuery("pg_terminate_backend(pid, 9000)", target))
	_, err := target.tryQuery("COMMIT")
	require.Error(t, err)
	a.query("SELECT pg_advisory_lock(1)")
	a.requireRows("6", "SELECT count(*) FROM people WHERE home = 'eu'")
	a.requireRows("f", formatSignal("cancel", target))
	a.requireRows("f|f|f", "SELECT pg_terminate_backend(0), pg_terminate_backend(-1), pg_terminate_backend(2147483647)")
}

func checkStatisticsPrivileges(t *testing.T, cluster *devtest.Cluster, superuser client) {
	node := cluster.GetNode("eu-c")
	alice, secondAlice, bob, operator := logIn(t, node, "alice", ""), logIn(t, node, "alice", ""), logIn(t, node, "bob", ""), logIn(t, node, "operator", "")
	alice.query("SELECT 1 AS own")
	const statementQuery = "SELECT query FROM pg_stat_statements JOIN pg_roles ON oid = userid WHERE rolname = 'alice'"
	for reader, expected := range map[client]string{bob: "<insufficient privilege>", operator: "SELECT $1 AS own"} {
		reader.requireRows(expected, statementQuery)
		reader.requireRows("alice|"+expected, formatActivityQuery("usename, query", alice))
	}
	secondAlice.requireRows("SELECT $1 AS own", formatActivityQuery("query", alice))
	bob.requireRows("t", formatActivityQuery("state IS NULL AND client_addr IS NULL AND query_id IS NULL", alice))
	bob.requireCode("42501", formatSignal("cancel", alice))
	operator.requireCode("42501", formatSignal("terminate", superuser))
	operator.requireCode("42501", "SELECT pg_stat_statements_reset()")
	secondAlice.requireRows("t", formatSignal("cancel", alice))
	alice.query("SELECT 1") // an idle session ignores a cancel
	operator.requireRows("t", formatSignal("terminate", alice))
}

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// getErrorCode returns the SQLSTATE of text, or "<nil>".
func (c client) getErrorCode(text string) string {
	_, err := c.tryQuery(text)
	return getCode(err)
}

func TestTransactionFormsGetOnlyTheirErrors(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	t.Run("sent whole", func(t *testing.T) { checkWholeTransactions(t, cluster) })
	t.Run("timeouts", func(t *testing.T) { checkStatementTimeouts(t, cluster) })
	t.Run("concurrent DDL", func(t *testing.T) { checkBlocksAcrossDDL(t, cluster) })
	t.Run("undone global writes", func(t *testing.T) { checkUndoneGlobalWrites(t, cluster) })
}

func checkWholeTransactions(t *testing.T, cluster *devtest.Cluster) {
	const update = "UPDATE counters SET n = n + 1 RETURNING n"
	connect(t, cluster, "eu-a").query("CREATE TABLE counters (id int PRIMARY KEY, n int, note text); INSERT INTO counters VALUES (1)")
	for rest, expected := range map[string]string{
		"SELECT pg_sleep(0); SHOW timezone": "2|",
		"UPDATE counters SET note = current_setting('application_name'); SET application_name = b; " +
			"UPDATE counters SET note = note || current_setting('application_name'); RESET ALL": "2|ab",
		"CREATE TABLE events (at timestamptz); SET timezone = 'Asia/Tokyo'; INSERT INTO events VALUES ('2020-01-01 09:00'); RESET timezone; " +
			"UPDATE counters SET note = (SELECT at::text FROM events)": "2|2020-01-01 00:00:00+00",
		"COPY counters TO STDOUT; SET lock_timeout = 1; SELECT 1": "2|",
	} {
		t.Run(rest[:15], func(t *testing.T) {
			c := connect(t, cluster, "eu-b")
			c.query("SET application_name = a; UPDATE counters SET n = 0, note = ''")
			_, err := c.queryAcrossWrite(cluster, update+"; "+barrierStatement+"; "+rest, update)
			require.NoError(t, err)
			c.requireRows(expected, "SELECT n, note FROM counters")
		})
	}

	t.Run("a fill uses the settings of its DDL", func(t *testing.T) {
		c := connect(t, cluster, "eu-a")
		c.query("SET application_name = earlier; CREATE TABLE trips (id int PRIMARY KEY); INSERT INTO trips VALUES (1)")
		c.query(`UPDATE counters SET n = 0; SET application_name = migration; ALTER TABLE trips ADD source text DEFAULT current_setting('application_name');
			SET application_name = later; INSERT INTO trips VALUES (2)`)
		c.requireRows("migration,later", "SELECT string_agg(source, ',' ORDER BY id) FROM trips")
	})

	t.Run("set_config beside DDL", func(t *testing.T) {
		const call = "PERFORM set_config('application_name', 'changed', false)"
		for _, text := range []string{
			"CREATE PROCEDURE rename_client() LANGUAGE plpgsql AS $$ BEGIN " + call + "; END $$; CALL rename_client()",
			"DROP TABLE IF EXISTS missing; CALL rename_client(); DROP PROCEDURE rename_client",
			"DROP TABLE IF EXISTS missing; DO $$ BEGIN " + call + "; END $$",
		} {
			connect(t, cluster, "eu-a").requireRows("changed", text+"; SHOW application_name")
		}
	})
}

func checkStatementTimeouts(t *testing.T, cluster *devtest.Cluster) {
	connect(t, cluster, "eu-a").query("CREATE TABLE samples (id int); SELECT pg_advisory_lock(7)")
	const insert = "INSERT INTO samples VALUES (1); "
	for text, expectedCode := range map[string]string{
		"SET statement_timeout = '1s'; COPY samples TO STDOUT; SELECT pg_sleep(5)":     "57014",
		"SET statement_timeout = '1s'; COPY samples FROM STDIN; SELECT pg_sleep(5)":    "57014",
		insert + "SET statement_timeout = 100; SELECT pg_sleep(5)":                     "57014",
		insert + "SET lock_timeout = 100; SELECT pg_advisory_lock(7)":                  "55P03",
		insert + "SET statement_timeout = '1s'; COPY (SELECT pg_sleep(1.5)) TO STDOUT": "",
	} {
		t.Run(text, func(t *testing.T) {
			require.Equal(t, expectedCode, connect(t, cluster, "eu-a").copyAcrossMigration(text, "1\n", func() {}))
		})
	}
}

func checkBlocksAcrossDDL(t *testing.T, cluster *devtest.Cluster) {
	const (
		load      = "TRUNCATE branches; INSERT INTO branches (size) SELECT size FROM sizes RETURNING *"
		unrelated = "CREATE TABLE unrelated (id int PRIMARY KEY); INSERT INTO unrelated VALUES (9)"
	)
	for _, test := range []struct{ name, block, concurrent, expectedCode, expectedRows string }{
		{"unrelated", load, unrelated, "<nil>", "2|5"},
		{"a later index", load + "; CREATE UNIQUE INDEX ON branches (size)", unrelated, "<nil>", "2|5"},
		{"an idempotency key", "SET domicile.idempotency_key = 'load'; " + load, unrelated, "<nil>", "2|5"},
		{"a changed result", load, unrelated + "; UPDATE sizes SET size = 6", "40001", "1|0"},
		{"a changed table", load, unrelated + "; ALTER TABLE sizes ADD note text", "40001", "1|0"},
		{"a changed catalog query", load + "; SELECT count(*) FROM pg_class", unrelated, "40001", "1|0"},
		{"a taken name", load + "; CREATE TABLE unrelated (name text)", unrelated, "40001", "1|0"},
	} {
		t.Run(test.name, func(t *testing.T) {
			c, other := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
			c.query(`DROP TABLE IF EXISTS branches, sizes, unrelated; CREATE TABLE branches (id serial PRIMARY KEY, size int); CREATE TABLE sizes (size int)`)
			c.query("INSERT INTO branches (size) VALUES (0); INSERT INTO sizes VALUES (5)")
			c.query("BEGIN; " + test.block)
			other.query(test.concurrent)
			require.Equal(t, test.expectedCode, c.getErrorCode("COMMIT"))
			other.requireRows(test.expectedRows, "SELECT * FROM branches")
			other.requireRows("9", "SELECT * FROM unrelated")
			c.requireRows("2", "SELECT lastval()")
		})
	}
}

func checkUndoneGlobalWrites(t *testing.T, cluster *devtest.Cluster) {
	const write, insert = "INSERT INTO global.fees VALUES (2, 0); UPDATE global.fees SET amount = amount + 1; SELECT * FROM global.fees; ", "INSERT INTO entries VALUES (1)"
	connect(t, cluster, "eu-a").query("CREATE TABLE entries (id int PRIMARY KEY); CREATE TABLE global.fees (id int PRIMARY KEY, amount int)")
	for _, test := range []struct{ name, block, concurrent, expectedCode, expectedRows string }{
		{"a homed write", write + "ROLLBACK TO a; SELECT * FROM global.fees; " + insert, "", "<nil>", "1|5"},
		{"a released savepoint", "SAVEPOINT b; " + write + "RELEASE b; ROLLBACK TO a; " + insert, "", "<nil>", "1|5"},
		{"no other write", write + "ROLLBACK TO a", "", "<nil>", "0|5"},
		{"another global write", write + "ROLLBACK TO a; " + write, "", "<nil>", "0|7"},
		{"a changed result", write + "ROLLBACK TO a; " + insert, "UPDATE global.fees SET amount = 9", "40001", "0|9"},
		{"a kept write", write + "RELEASE a; SAVEPOINT b; ROLLBACK TO b; " + insert, "", "0A000", "0|5"},
	} {
		t.Run(test.name, func(t *testing.T) {
			c, other := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
			c.query("DELETE FROM entries")
			c.query("DELETE FROM global.fees; INSERT INTO global.fees VALUES (1, 5)")
			code := c.getErrorCode("BEGIN; SAVEPOINT a; " + test.block)
			if other.query(test.concurrent); code == "<nil>" {
				code = c.getErrorCode("COMMIT")
			}
			require.Equal(t, test.expectedCode, code)
			other.requireRows(test.expectedRows, "SELECT (SELECT count(*) FROM entries), sum(amount) FROM global.fees")
		})
	}
}

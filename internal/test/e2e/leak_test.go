package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const leakSchema = `
	CREATE TABLE riders (home region, id bigint, name personal.text, phone personal.text, age personal.int8, note text,
		balance bigint CHECK (balance >= 0), PRIMARY KEY (home, id), UNIQUE (home, phone));
	CREATE TABLE trips (home region, rider_id bigint, id bigint, address personal.text, PRIMARY KEY (home, rider_id, id),
		FOREIGN KEY (home, rider_id) REFERENCES riders (home, id));
	CREATE PROCEDURE rename_and_fail(p personal.text) LANGUAGE plpgsql AS $$
		BEGIN UPDATE riders SET name = p WHERE home = 'eu' AND id = 1; RAISE 'failed'; END $$;
	CREATE FUNCTION is_named(p personal.text) RETURNS boolean LANGUAGE sql AS $$ SELECT EXISTS (SELECT FROM riders WHERE home = 'eu' AND name = p) $$;
	CREATE FUNCTION get_initial() RETURNS text LANGUAGE sql AS $$ SELECT left(domicile.disclose(name), 1) FROM riders WHERE home = 'eu' AND id = 1 $$`

// leakPath is a statement in which each @ becomes a canary that names the path.
type leakPath struct {
	name, region, text string
	// code is the expected SQLSTATE, or "".
	code string
	// isStored means that the canary must be found on the disks of eu, which shows that the search works.
	isStored bool
}

var leakPaths = []leakPath{
	{"literal", "eu", `INSERT INTO riders VALUES ('eu', 1, '@', 'canary-taken', 30, 'shared-control', 0), ('us', 2, NULL, NULL, NULL, NULL, 0)`, "", true},
	{"escaped-literal", "eu", `INSERT INTO trips VALUES ('eu', 1, 1, E'@' || $$@$$ || U&'@') /* @ */ -- @`, "", false},
	{"cross-border", "eu", `INSERT INTO trips VALUES ('eu', 1, 2, '@'), ('us', 2, 2, NULL) RETURNING address`, "", true},
	{"interactive", "eu", `BEGIN; INSERT INTO trips VALUES ('eu', 1, 3, '@'); SELECT address FROM trips WHERE home = 'eu'; UPDATE riders SET balance = 1; COMMIT`, "", true},
	{"rolled-back", "eu", `BEGIN; UPDATE riders SET name = '@' WHERE home = 'eu'; SELECT 1; ROLLBACK`, "", false},
	{"predicate", "eu", `UPDATE riders SET balance = 2 WHERE home = 'eu' AND (name LIKE '@%' OR is_named('@'))`, "", false},
	{"uniqueness-check", "eu", `INSERT INTO riders (home, id, name, phone) VALUES ('eu', 3, '@', 'canary-taken')`, "23505", false},
	{"index-entry", "eu", `INSERT INTO riders (home, id, phone) VALUES ('eu', 4, '@')`, "", true},
	{"index-build", "us", `CREATE INDEX ON riders (name)`, "42501", false},
	{"range-boundary", "eu", `CREATE TABLE keyed (home region, name personal.text, PRIMARY KEY (home, name))`, "42501", false},
	{"check-violation", "eu", `INSERT INTO riders (home, id, name, balance) VALUES ('eu', 5, '@', -1)`, "23514", false},
	{"foreign-key-violation", "eu", `INSERT INTO trips VALUES ('eu', 99, 1, '@')`, "23503", false},
	{"failed-cast", "eu", `UPDATE riders SET age = (name || '@')::bigint WHERE home = 'eu' AND id = 1`, "22P02", false},
	{"invalid-literal", "eu", `UPDATE riders SET age = '@' WHERE home = 'eu'`, "22P02", false},
	{"malformed", "eu", `UPDATE riders SET name = '@' WHERE WHERE`, "42601", false},
	{"unknown-column", "eu", `UPDATE riders SET nickname = '@'`, "42703", false},
	{"raise-after-write", "eu", `CALL rename_and_fail('@')`, "P0001", false},
	{"raise-value", "eu", `DO $$ BEGIN RAISE '%', (SELECT name FROM riders WHERE home = 'eu' AND id = 1); END $$`, "42501", false},
	{"routine-body", "eu", `CREATE PROCEDURE leak() LANGUAGE sql AS $$ UPDATE riders SET name = '@' $$`, "42501", false},
	{"default", "eu", `CREATE TABLE leak (id bigint PRIMARY KEY, name personal.text DEFAULT '@')`, "42501", false},
	{"deferred-call", "eu", `CALL domicile.defer('rename_and_fail', '@')`, "42501", false},
	{"shared-column", "eu", `UPDATE riders SET note = name || '@' WHERE home = 'eu'`, "42501", false},
	{"other-subject", "eu", `UPDATE riders SET name = (SELECT name FROM riders WHERE home = 'eu' AND id = 1) WHERE home = 'eu' AND id = 4`, "42501", false},
	{"home-world", "eu", `INSERT INTO riders (home, id, name) VALUES ('world', 1, '@')`, "42501", false},
	{"explain", "eu", `EXPLAIN UPDATE riders SET name = '@' WHERE home = 'eu' AND phone = '@'`, "", false},
	{"forwarded-write", "us", `UPDATE riders SET name = '@' WHERE home = 'eu' AND id = 1`, "42501", false},
	{"forwarded-comparison", "us", `DELETE FROM riders WHERE home = 'eu' AND phone = '@'`, "42501", false},
	{"forwarded-copy", "us", `UPDATE trips SET address = (SELECT name FROM riders WHERE home = 'eu' AND id = 1) WHERE home = 'eu' AND rider_id = 1 AND id = 1 RETURNING address`, "", false},
	{"repeated-in-shared-column", "eu", `INSERT INTO riders (home, id, name, note) VALUES ('eu', 6, '@', right('@', 4))`, "42501", false},
	{"repeated-in-shared-text", "eu", `UPDATE riders SET note = 'renamed to @'; UPDATE riders SET name = '@' WHERE home = 'eu' AND id = 1`, "42501", false},
	{"repeated-in-null-test", "eu", `UPDATE riders SET balance = 3 WHERE home = 'eu' AND ('@' IS NULL OR name = '@')`, "", false},
	{"repeated-before-write", "eu", `BEGIN; SELECT '@', count(*) FROM riders WHERE home = 'eu' AND (phone = '@' OR note = '@'); UPDATE riders SET balance = 4; COMMIT`, "", false},
	{"repeated-disclosed-part", "eu", `INSERT INTO riders (home, id, name, note) VALUES ('eu', 6, '@', domicile.disclose(right('@', 4)))`, "", true},
	{"password", "eu", `CREATE USER app PASSWORD '@'`, "", false},
}

// Every path runs on one cluster with captured links. No canary may reach a link, a foreign disk, a
// foreign client, an error, a log file or the HTTP port. Each of those searches has a positive control.
func TestNoPathLeaksAPersonalValue(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: []string{"eu", "us"}, Capture: true, CheckpointInterval: 500 * time.Millisecond, LogRetention: time.Second,
	}, Environment: []string{"DOMICILE_LOG_LEVEL=debug"}})
	clients := map[string]client{"eu": connect(t, cluster, "eu"), "us": connect(t, cluster, "us")}
	eu, us := clients["eu"], clients["us"]
	eu.query(leakSchema)
	storedCanaries := []string{"canary-copy-in"}
	for _, path := range leakPaths {
		c := clients[path.region]
		us.continueSession(eu)
		rows, err := c.queryAvailable(strings.ReplaceAll(path.text, "@", "canary-"+path.name))
		if path.code == "" {
			require.NoError(t, err, path.name)
		} else {
			require.Equal(t, path.code, getCode(err), "%s: %v", path.name, err)
			require.NotContains(t, fmt.Sprintf("%#v", err), "canary", path.name)
		}
		if path.region == "us" || path.name == "explain" {
			require.NotContains(t, rows, "canary", path.name)
		}
		if path.isStored {
			storedCanaries = append(storedCanaries, "canary-"+path.name)
		}
		eu.continueSession(us)
	}
	_, err := eu.tryQuery(`UPDATE riders SET balance = 'shared-control'`)
	require.Contains(t, fmt.Sprintf("%#v", err), "shared-control")
	checkCopyPaths(t, eu, us)
	checkPersonalInterface(eu, us)
	// Without authentication a role has its own privileges, and any other user is a superuser.
	logIn(t, cluster.GetNode("eu"), "app", "").requireCode("42501", "SELECT name FROM riders")
	logIn(t, cluster.GetNode("eu"), "postgres", "").requireRows("postgres|canary-copy-in", "SELECT current_user, name FROM riders WHERE home = 'eu' AND id = 10")
	checkRepeatedValues(t, eu)
	checkSharedComparisons(eu, logIn(t, cluster.GetNode("eu"), "app", ""))
	// The planted leak: a disclosure must be found wherever a canary is searched for.
	eu.query(`UPDATE riders SET name = 'planted-leak' WHERE home = 'eu' AND id = 4; UPDATE riders SET note = domicile.disclose(name) WHERE home = 'eu' AND id = 4`)

	// Repair must respect placement: each empty node gets a snapshot, with values only in eu.
	waitForCheckpoints(t, cluster, 4)
	for _, name := range []string{"eu-c-1", "us-c-1"} {
		_, err := cluster.Wipe(name)
		require.NoError(t, err)
	}
	require.NoError(t, cluster.Up(t.Context()))
	requireEqualDigests(t, cluster)
	waitForCheckpoints(t, cluster, 2)
	checkHTTPPages(t, cluster.GetNode("eu"))

	// SIGQUIT ends a node with the stack dump of a panic.
	crashed := cluster.GetNode("eu")
	require.NoError(t, syscall.Kill(crashed.PID, syscall.SIGQUIT))
	waitUntil(t, "the node has exited", func() bool { return cluster.GetNode("eu").PID == 0 })
	require.NoError(t, cluster.Down())
	require.NotEmpty(t, listFilesWith(t, crashed.LogFile, "goroutine "))
	require.NotEmpty(t, listFilesWith(t, crashed.LogFile, "level=DEBUG"))

	require.NotEmpty(t, listFilesWith(t, cluster.CaptureDirectory(), "planted-leak"))
	require.Empty(t, listFilesWith(t, cluster.CaptureDirectory(), "canary"))
	for _, node := range cluster.ReadManifest().Nodes {
		require.Empty(t, listFilesWith(t, node.LogFile, "canary"), node.Name)
		require.NotEmpty(t, listFilesWith(t, node.DataDirectory, "planted-leak"), node.Name)
		require.Empty(t, listFilesWith(t, node.DataDirectory, "canary-password"), node.Name)
		require.Empty(t, listFilesWith(t, node.DataDirectory, "canary-forwarded"), node.Name)
		if node.Region != "eu" {
			require.Empty(t, listFilesWith(t, node.DataDirectory, "canary"), node.Name)
		}
	}
	for _, canary := range storedCanaries {
		require.NotEmpty(t, listFilesWith(t, cluster.GetNode("eu-c-1").DataDirectory, canary), canary)
	}
}

func checkCopyPaths(t *testing.T, eu, us client) {
	copyIn := func(c client, input string) error {
		_, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader(input), "COPY riders (home, id, name, age) FROM STDIN")
		require.NotContains(t, fmt.Sprintf("%#v", err), "canary")
		return err
	}
	require.NoError(t, copyIn(eu, "eu\t10\tcanary-copy-in\t1\n"))
	require.Equal(t, "22P02", getCode(copyIn(eu, "eu\t11\tcanary-copy-invalid\tcanary-copy-invalid\n")))
	require.Equal(t, "22P04", getCode(copyIn(eu, "eu\t11\tcanary-copy-malformed\n")))
	require.Equal(t, "42501", getCode(copyIn(us, "eu\t12\tcanary-forwarded-copy-in\t1\n")))
	_, err := eu.Exec(t.Context(), "UPDATE riders SET age = $1 WHERE home = 'eu'", pgx.QueryExecModeExec, "canary-parameter")
	require.Equal(t, "22P02", getCode(err))
	require.NotContains(t, fmt.Sprintf("%#v", err), "canary")

	us.continueSession(eu)
	for c, isHome := range map[client]bool{eu: true, us: false} {
		var output bytes.Buffer
		_, err := c.PgConn().CopyTo(t.Context(), &output, "COPY riders (name) TO STDOUT")
		require.NoError(t, err)
		require.Equal(t, isHome, strings.Contains(output.String(), "canary-copy-in"))
		require.Equal(t, !isHome, strings.Contains(output.String(), "ref:eu:"))
	}
}

// checkRepeatedValues sends each statement on its own, so the client sees results before a value is known to be personal.
func checkRepeatedValues(t *testing.T, eu client) {
	const row = " WHERE home = 'eu' AND id = 1"
	eu.query("BEGIN")
	eu.requireRows("canary-later", "SELECT 'canary-later'")
	eu.query("SAVEPOINT s")
	eu.requireCode("22P02", "SELECT 'canary-later'::text::int")
	eu.query("ROLLBACK TO s")
	_, err := eu.Exec(t.Context(), "UPDATE riders SET name = $1"+row+" AND $2::text IS NOT NULL", "canary-later", "canary-later")
	require.NoError(t, err)
	eu.query("COMMIT")

	eu.query("BEGIN")
	eu.requireRows("canary-later", "SELECT name FROM riders"+row)
	eu.query("UPDATE riders SET note = 'canary-later'" + row)
	eu.requireCode("42501", "COMMIT")

	_, err = eu.PgConn().CopyFrom(t.Context(), strings.NewReader("eu\t13\tcanary-copied-twice\tcanary-copied-twice\n"), "COPY riders (home, id, name, note) FROM STDIN")
	require.Equal(t, "42501", getCode(err))
}

// checkSharedComparisons tries to copy a name letter by letter, as a role without domicile_disclose.
func checkSharedComparisons(eu, app client) {
	eu.query(`CREATE TABLE global.letters (code int PRIMARY KEY, letter text); INSERT INTO global.letters SELECT n, substr('acnryz', n, 1) FROM generate_series(1, 6) n;
		GRANT ALL ON riders, global.letters TO app; GRANT domicile_read_personal TO app`)
	const copiedName = `(SELECT string_agg(l.letter, '' ORDER BY i.code) FROM global.letters i, global.letters l WHERE substr(name, i.code, 1) LIKE l.letter)`
	const row = " WHERE home = 'eu' AND id = 1"
	app.requireCode("42501", "UPDATE riders SET note = "+copiedName+row)
	app.query("BEGIN")
	app.requireRows("canary", "SELECT "+copiedName+" FROM riders"+row)
	app.requireCode("42501", "UPDATE riders SET balance = 5"+row)
	app.query("ROLLBACK")
}

// checkPersonalInterface covers what each kind of gateway may do with references.
func checkPersonalInterface(eu, us client) {
	const row = " WHERE home = 'eu' AND id = 20"
	eu.query("INSERT INTO riders (home, id, name, phone, age) VALUES ('eu', 20, 'canary-a', 'canary-b', 41)")
	us.continueSession(eu)
	us.requireCode("42501", "SELECT age FROM riders"+row)
	us.requireCode("42501", "SELECT domicile.disclose(age) FROM riders"+row)
	us.requireRows("f", "SELECT age IS NULL FROM riders"+row)
	resolveAge := "SELECT domicile.resolve('" + us.query("SELECT domicile.ref(age) FROM riders"+row) + "')"
	resolveName := "SELECT domicile.resolve('" + us.query("SELECT name FROM riders"+row) + "')"
	us.requireCode("42501", resolveAge)
	eu.requireRows("41", resolveAge)
	eu.query("UPDATE riders SET age = age + 1" + row)
	eu.requireRows("NULL", resolveAge)
	us.query("UPDATE riders SET phone = NULL" + row)
	eu.requireRows("canary-a", resolveName)
	us.query("CALL domicile.erase('riders', 'eu', 20)")
	eu.requireRows("NULL", resolveName)
	eu.requireCode("0A000", "CALL domicile.erase('riders', 'eu', 20); UPDATE riders SET balance = 3 WHERE home = 'us' AND id = 2")
	us.requireRows("get_initial|t|f;is_named|f|t", "SELECT * FROM domicile.disclosures")
}

// checkHTTPPages searches the statistics, and everything that a debug bundle would collect.
func checkHTTPPages(t *testing.T, node devcluster.Node) {
	for path, control := range map[string]string{
		"/metrics": "domicile_", "/digests": "eu", "/debug/pprof/goroutine?debug=2": "pgwire", "/debug/pprof/heap?debug=1": "HeapAlloc",
	} {
		response, err := http.Get(node.HTTPURL + path)
		require.NoError(t, err)
		page, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.True(t, bytes.Contains(page, []byte(control)), path)
		require.False(t, bytes.Contains(page, []byte("canary")), path)
	}
}

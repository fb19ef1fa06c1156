package frameworks

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/pgtest"
	"github.com/domicile-db/domicile/internal/tools/audit"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// checkForeignCopies stops cluster, after us has applied all that eu has committed. It compares whether us and the links hold each
// text of isExpected.
func checkForeignCopies(t *testing.T, cluster *devtest.Cluster, isExpected map[string]bool) {
	token := runScript(t, cluster.GetNode("eu").SQLURL, "CREATE TABLE barrier (id int); INSERT INTO barrier VALUES (1); SHOW domicile.session_token")
	runScript(t, cluster.GetNode("us").SQLURL, "SET domicile.session_token = '"+strings.TrimSpace(token)+"'; SELECT FROM barrier")
	require.NoError(t, cluster.Down())
	for text, isForeign := range isExpected {
		for _, directory := range []string{cluster.GetNode("us").DataDirectory, cluster.CaptureDirectory()} {
			paths, err := audit.ListFilesWith(directory, text)
			require.NoError(t, err)
			require.Equal(t, isForeign, len(paths) > 0, "%s in %s: %v", text, directory, paths)
		}
	}
}

func TestLoadOfADumpSharesOnlyWhatWasShared(t *testing.T) {
	t.Parallel()
	postgresURL, cluster := pgtest.Start(t).CreateEmptyDatabase(), startRegions(t, "eu", "us")
	databaseURL := cluster.GetNode("eu").SQLURL
	requireRefusal := func(script string, options ...string) {
		output, err := tryProgram(t, script, "psql", append(options, listScriptArguments(databaseURL)...)...)
		require.Error(t, err)
		require.Regexp(t, "personal elsewhere in the transaction|a literal in a definition", output)
	}

	// The owner of a dump of PostgreSQL makes a column personal, and overlooks a copy and a literal.
	runScript(t, postgresURL, `CREATE TABLE riders (id int, name text, greeting text, city text);
		INSERT INTO riders VALUES (1, 'Wordcanary', 'Wordcanary', 'Rome'), (2, NULL, NULL, 'Oslo'), (3, 'Florence', 'Florence', 'Florence');
		CREATE PROCEDURE rename_rider() LANGUAGE sql AS $$ UPDATE public.riders SET name = 'Literalcanary' $$`)
	dumpPostgres := func(options ...string) string {
		dump := runProgram(t, "", "pg_dump", append(options, "--no-owner", postgresURL)...)
		return strings.NewReplacer("id integer,", "id integer PRIMARY KEY,", "name text", "name personal.text").Replace(dump)
	}
	requireRefusal(dumpPostgres("--schema-only"), "--single-transaction", "--file=-")
	requireRefusal(dumpPostgres("--table=riders"))
	runScript(t, postgresURL, "UPDATE riders SET greeting = NULL, name = replace(name, 'Word', 'Name')")
	runScript(t, databaseURL, dumpPostgres("--table=riders", "--data-only"))
	requireRefusal("CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.name := NEW.id || 'Fieldcanary'; RETURN NEW; END $$")
	require.Equal(t, "3\n", runScript(t, cluster.GetNode("eu").SQLURL, "SELECT count(*) FROM riders"))

	// A dump of Domicile restores its disclosed copies.
	runScript(t, databaseURL, "INSERT INTO riders VALUES (4, 'Ada Disclosedcontrol'); UPDATE riders SET greeting = domicile.disclose(name) WHERE id = 4")
	for _, option := range []string{"--no-owner", "--inserts"} {
		dump := runProgram(t, "", "pg_dump", option, "--table=riders", databaseURL)
		require.Equal(t, "Ada Disclosedcontrol\n", runScript(t, databaseURL, "DROP TABLE riders; \\o /dev/null\n"+dump+"\\o\nSELECT greeting FROM riders WHERE id = 4"))
	}
	checkForeignCopies(t, cluster, map[string]bool{"Wordcanary": false, "Namecanary": false, "Literalcanary": false, "Fieldcanary": false, "Disclosedcontrol": true})
}

func TestWriteLogsOnlyTheStatisticsThatItReads(t *testing.T) {
	t.Parallel()
	cluster := startRegions(t, "eu", "us")
	output := runScript(t, cluster.GetNode("eu").SQLURL, `CREATE TABLE samples (home region, id int, n bigint, PRIMARY KEY (home, id));
		CREATE ROLE clerk; GRANT ALL ON samples TO clerk;
		SET application_name = 'application-canary'; SELECT 1 AS statement_canary;
		INSERT INTO samples SELECT 'us', 1, count(*) FROM pg_stat_activity WHERE state = 'active' AND client_port > 0 RETURNING n;
		INSERT INTO samples SELECT 'us', 2, sum(calls) FROM pg_stat_statements RETURNING n > 3;
		SET ROLE clerk; INSERT INTO samples SELECT 'us', 3, count(*) FROM pg_stat_statements WHERE query LIKE 'SELECT%' RETURNING n; RESET ROLE;
		SET application_name = 'application-control';
		INSERT INTO samples SELECT 'us', 4, max(length(application_name)) FROM pg_stat_activity RETURNING n`)
	require.Equal(t, "1\n1\nt\n0\n19\n", output)
	checkForeignCopies(t, cluster, map[string]bool{"application-canary": false, "statement_canary": false, "application-control": true})
}

func TestWriteLogsNoStatisticsThatAStarOnlyCopies(t *testing.T) {
	t.Parallel()
	cluster := startRegions(t, "eu", "us")
	output := runScript(t, cluster.GetNode("eu").SQLURL, `CREATE TABLE samples (home region, id int, n bigint, PRIMARY KEY (home, id));
		CREATE VIEW sessions AS SELECT * FROM pg_stat_activity;
		CREATE VIEW active_sessions AS SELECT * FROM sessions WHERE state = 'active';
		SET application_name = 'application-canary';
		INSERT INTO samples SELECT 'us', 1, 1 WHERE EXISTS (SELECT * FROM pg_stat_activity WHERE state = 'active') RETURNING n;
		INSERT INTO samples SELECT 'us', 2, count(*) FROM (SELECT * FROM active_sessions ORDER BY pid LIMIT 5) s WHERE client_port > 0 RETURNING n;
		WITH s AS (SELECT * FROM sessions) INSERT INTO samples SELECT 'us', 3, count(*) FROM s a JOIN s b USING (pid) WHERE b.state = 'active' RETURNING n;
		SET application_name = 'application-control';
		WITH s AS (SELECT * FROM active_sessions) INSERT INTO samples SELECT 'us', 4, length(b.application_name) FROM s a, s b RETURNING n;
		INSERT INTO samples SELECT 'us', 5, length(to_jsonb(s) ->> 'application_name') FROM active_sessions s RETURNING n;
		INSERT INTO samples SELECT 'us', 6, count(*) FROM (SELECT DISTINCT x FROM sessions, LATERAL (VALUES (application_name), ('')) v (x)) s RETURNING n`)
	require.Equal(t, "1\n1\n1\n19\n19\n2\n", output)
	checkForeignCopies(t, cluster, map[string]bool{"application-canary": false, "application-control": true})
}

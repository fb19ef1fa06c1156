package frameworks

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/pgtest"
	"github.com/domicile-db/domicile/internal/tools/audit"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// restrictionPattern matches the lines of a dump that hold a random key.
var restrictionPattern = regexp.MustCompile(`(?m)^\\(un)?restrict .*$`)

// tryProgram returns the standard output and the standard error of a client of PostgreSQL, interleaved.
func tryProgram(t *testing.T, input, program string, arguments ...string) (string, error) {
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stdin, command.Env = strings.NewReader(input), append(command.Environ(), "PGCLIENTENCODING=UTF8")
	output, err := command.CombinedOutput()
	return restrictionPattern.ReplaceAllString(string(output), ""), err
}

func runProgram(t *testing.T, input, program string, arguments ...string) string {
	t.Helper()
	output, err := tryProgram(t, input, program, arguments...)
	require.NoError(t, err, output)
	return output
}

func listScriptArguments(databaseURL string) []string {
	return []string{"--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=on", databaseURL}
}

func runScript(t *testing.T, databaseURL, script string) string {
	t.Helper()
	return runProgram(t, script, "psql", listScriptArguments(databaseURL)...)
}

func readScript(t *testing.T, name string) string {
	script, err := os.ReadFile(filepath.Join("testdata", "pg_dump", name))
	require.NoError(t, err)
	return string(script)
}

func startRegions(t *testing.T, regions ...string) *devtest.Cluster {
	return devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: regions, Capture: true}})
}

func TestDumpOfPostgresLoadsAndReturnsToPostgres(t *testing.T) {
	t.Parallel()
	postgres, domicileURL := pgtest.Start(t), startRegions(t, "eu").GetNode("eu").SQLURL
	originalURL, returnedURL := postgres.CreateEmptyDatabase(), postgres.CreateEmptyDatabase()
	runScript(t, originalURL, "CREATE ROLE clerk; CREATE ROLE domicile SUPERUSER;"+readScript(t, "shop.sql"))

	runScript(t, domicileURL, "CREATE ROLE clerk; CREATE ROLE postgres SUPERUSER;"+runProgram(t, "", "pg_dump", originalURL))
	runScript(t, returnedURL, runProgram(t, "", "pg_dump", domicileURL))

	queries := readScript(t, "shop_queries.sql")
	expected := runScript(t, originalURL, queries)
	require.Equal(t, expected, runScript(t, domicileURL, queries))
	require.Equal(t, expected, runScript(t, returnedURL, queries))

	output, err := tryProgram(t, "ALTER TABLE users OWNER TO clerk", "psql", listScriptArguments(domicileURL)...)
	require.Error(t, err)
	require.Contains(t, output, "--no-owner")
}

func TestDumpGrantsNothingInPostgres(t *testing.T) {
	t.Parallel()
	postgresURL, domicileURL := pgtest.Start(t).CreateEmptyDatabase(), startRegions(t, "eu").GetNode("eu").SQLURL
	runScript(t, domicileURL, `CREATE FUNCTION definer() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT 1';
		CREATE FUNCTION invoker() RETURNS int LANGUAGE sql AS 'SELECT 1'`)
	runScript(t, postgresURL, "CREATE ROLE guest; CREATE ROLE domicile SUPERUSER;"+runProgram(t, "", "pg_dump", "--no-owner", domicileURL))
	require.Equal(t, "f|t\n", runScript(t, postgresURL, "SELECT has_function_privilege('guest', 'definer()', 'EXECUTE'), has_function_privilege('guest', 'invoker()', 'EXECUTE')"))
}

func TestDumpKeepsHomesAndPersonalTypes(t *testing.T) {
	t.Parallel()
	original, restored := startRegions(t, "eu", "us"), startRegions(t, "us", "eu")
	originalURL, restoredURL := original.GetNode("eu").SQLURL, restored.GetNode("eu").SQLURL
	runScript(t, originalURL, readScript(t, "rides.sql"))
	archivePath := filepath.Join(t.TempDir(), "rides.dump")
	runProgram(t, "", "pg_dump", "--format=custom", "--file", archivePath, originalURL)
	runProgram(t, "", "pg_restore", "--exit-on-error", "--dbname", restoredURL, archivePath)

	const queries = `SELECT * FROM domicile.columns ORDER BY 1, 2, 4; SELECT * FROM domicile.export_subject('riders', 'eu', 1);
		SELECT * FROM all_journeys ORDER BY 1; SELECT rider, label FROM active_names ORDER BY 1; TABLE staff; TABLE us_ledger; TABLE global.fare_rules;
		SELECT pubname, tablename FROM pg_publication_tables; SELECT proname, proacl FROM pg_proc WHERE proname = 'rename_rider';
		INSERT INTO riders (home, pause) VALUES ('eu', '90') RETURNING id, pause, level; SELECT rename_rider('eu', 2, 'canary-new');
		CREATE ROLE guest; SET ROLE guest;
		\set ON_ERROR_STOP off
		SELECT count_riders();
		RESET ROLE; CALL domicile.erase('riders', 'eu', 1); SELECT latitude, details FROM addresses; SELECT number FROM cards;`
	expected := runScript(t, originalURL, queries)
	require.Contains(t, expected, "canary-card")
	require.Contains(t, expected, "public|us_ledger|us|cents")
	require.Equal(t, expected, runScript(t, restoredURL, queries))
	require.NotContains(t, runProgram(t, "", "pg_dump", "--schema-only", originalURL), "COPY")

	// A gateway abroad has only references, and neither dumps nor stores one as a value.
	foreignURL := original.GetNode("us").SQLURL
	runScript(t, foreignURL, "SET domicile.session_token = '"+strings.TrimSpace(runScript(t, originalURL, "SELECT FROM riders; SHOW domicile.session_token"))+"'; SELECT FROM riders")
	for _, option := range []string{"--table=staff", "--inserts"} {
		output, err := tryProgram(t, "", "pg_dump", option, foreignURL)
		require.Error(t, err)
		require.Contains(t, output, `of home "eu", which cannot be dumped in region "us"`)
		require.NotContains(t, output, "ref:")
	}
	references := runScript(t, foreignURL, "COPY (SELECT 2, name FROM staff) TO STDOUT")
	output, err := tryProgram(t, "COPY staff FROM STDIN;\n"+references, "psql", listScriptArguments(restoredURL)...)
	require.Error(t, err)
	require.Contains(t, output, "a reference cannot be stored as the value")

	require.NoError(t, restored.Down())
	for directory, isHome := range map[string]bool{restored.GetNode("eu").DataDirectory: true, restored.GetNode("us").DataDirectory: false, restored.CaptureDirectory(): false} {
		paths, err := audit.ListFilesWith(directory, "canary")
		require.NoError(t, err)
		require.Equal(t, isHome, len(paths) > 0, "%s: %v", directory, paths)
	}
}

func TestDumpRefusesWhatItCannotReproduce(t *testing.T) {
	t.Parallel()
	databaseURL := startRegions(t, "eu").GetNode("eu").SQLURL
	runScript(t, databaseURL, `CREATE TABLE events (id int PRIMARY KEY, kind text);
		CREATE VIEW kinds AS SELECT s::text FROM (SELECT * FROM events a FULL JOIN events b USING (id), events c) s; ALTER TABLE events ADD note text`)
	output, err := tryProgram(t, "", "pg_dump", databaseURL)
	require.Error(t, err)
	require.Contains(t, output, `dumping view "kinds", which predates a column, is not supported`)

	runScript(t, databaseURL, `DROP VIEW kinds; CREATE VIEW offers AS SELECT '2024-01-01' BETWEEN now() AND 'z'::text`)
	output, err = tryProgram(t, "", "pg_dump", databaseURL)
	require.Error(t, err)
	require.Contains(t, output, "a literal is read both as")
}

// The restoring sessions have a third time zone.
func TestDumpKeepsTheMeaningOfDefinitions(t *testing.T) {
	t.Parallel()
	originalURL, restoredURL := startRegions(t, "eu").GetNode("eu").SQLURL, startRegions(t, "eu").GetNode("eu").SQLURL
	postgresURL := pgtest.Start(t).CreateEmptyDatabase()
	runScript(t, originalURL, readScript(t, "definitions.sql"))
	dump, queries := "SET TIME ZONE 'America/Lima';\n"+runProgram(t, "", "pg_dump", "--no-owner", originalURL), readScript(t, "definitions_queries.sql")
	expected := runScript(t, originalURL, queries)
	for _, databaseURL := range []string{restoredURL, postgresURL} {
		runScript(t, databaseURL, dump)
		require.Equal(t, expected, runScript(t, databaseURL, queries))
	}
}

func TestCopyLoadsATableWithoutColumns(t *testing.T) {
	t.Parallel()
	databaseURL := startRegions(t, "eu").GetNode("eu").SQLURL
	runScript(t, databaseURL, "CREATE TABLE marks (id int); INSERT INTO marks VALUES (1), (2); ALTER TABLE marks DROP id")
	runScript(t, databaseURL, runProgram(t, "", "pg_dump", "--data-only", databaseURL))
	runScript(t, databaseURL, "COPY marks FROM STDIN (FORMAT csv, HEADER match);\n\n\n\\.\n")
	output, err := tryProgram(t, "COPY marks FROM STDIN;\n\n1\n\\.\n", "psql", listScriptArguments(databaseURL)...)
	require.Error(t, err)
	require.Contains(t, output, "row has 1 fields, expected 0")
	require.Equal(t, "5\n", runScript(t, databaseURL, "SELECT count(*) FROM marks"))
}

func TestDumpRestoresErasedRowsCyclesAndPublications(t *testing.T) {
	t.Parallel()
	originalURL, restoredURL := startRegions(t, "eu").GetNode("eu").SQLURL, startRegions(t, "eu").GetNode("eu").SQLURL
	// pg_dump breaks a cycle by the hashed OIDs of its tables.
	for number := range 10 {
		runScript(t, originalURL, strings.ReplaceAll(`
			CREATE TABLE riders_# (home region, id int, name personal.text NOT NULL, address_id int, PRIMARY KEY (home, id));
			CREATE TABLE addresses_# (home region, rider_id int, id int, street personal.text, PRIMARY KEY (home, rider_id, id), FOREIGN KEY (home, rider_id) REFERENCES riders_#);
			ALTER TABLE riders_# ADD FOREIGN KEY (home, id, address_id) REFERENCES addresses_#;
			INSERT INTO riders_# VALUES ('eu', 1, 'Ada'), ('eu', 2, 'off'), ('eu', 3, ''); INSERT INTO addresses_# VALUES ('eu', 1, 1, 'Main Street');
			UPDATE riders_# SET address_id = 1 WHERE id = 1`, "#", strconv.Itoa(number)))
	}
	runScript(t, originalURL, `CALL domicile.erase('riders_0', 'eu', 1);
		CREATE PUBLICATION half FOR ALL TABLES WITH (slice = '2/2', copy_data); COMMENT ON PUBLICATION half IS 'For the warehouse';
		CREATE PUBLICATION copied FOR TABLE riders_0 WITH (copy_data); CREATE PUBLICATION plain FOR ALL TABLES`)
	dump := runProgram(t, "", "pg_dump", originalURL)
	require.NotContains(t, dump, "circular")
	require.Contains(t, dump, "slice = 2/2, copy_data = true\nFor the warehouse'")
	runScript(t, restoredURL, dump)
	require.Equal(t, dump, runProgram(t, "", "pg_dump", restoredURL))

	runScript(t, restoredURL, "ALTER PUBLICATION half SET (slice = '2/2')") // another slice would be refused
	output, err := tryProgram(t, "INSERT INTO riders_0 VALUES ('eu', 4, NULL)", "psql", listScriptArguments(restoredURL)...)
	require.Error(t, err)
	require.Contains(t, output, "violates not-null constraint")
}

func TestParallelRestoreAddsTablesAfterTheirPublication(t *testing.T) {
	t.Parallel()
	originalURL, restoredURL := startRegions(t, "eu").GetNode("eu").SQLURL, startRegions(t, "eu").GetNode("eu").SQLURL
	for number := range 4 {
		runScript(t, originalURL, strings.ReplaceAll(`CREATE TABLE users_# (id int PRIMARY KEY, name personal.text); INSERT INTO users_# VALUES (1, 'Ada');
			CREATE PUBLICATION changes_# FOR TABLE users_# WITH (copy_data)`, "#", strconv.Itoa(number)))
	}
	archivePath := filepath.Join(t.TempDir(), "users.dump")
	runProgram(t, "", "pg_dump", "--format=custom", "--file", archivePath, originalURL)
	require.Regexp(t, `PUBLICATION TABLE public changes_0 users_0 \w+\n;\tdepends on: \d+ \d+\n`, runProgram(t, "", "pg_restore", "--list", "--verbose", archivePath))
	runProgram(t, "", "pg_restore", "--jobs=4", "--exit-on-error", "--dbname", restoredURL, archivePath)
	require.Equal(t, runProgram(t, "", "pg_dump", originalURL), runProgram(t, "", "pg_dump", restoredURL))
}

func TestDumpFailsForARowWithoutItsSubject(t *testing.T) {
	t.Parallel()
	databaseURL := startRegions(t, "eu").GetNode("eu").SQLURL
	runScript(t, databaseURL, `CREATE TABLE riders (home region, id int, name personal.text, PRIMARY KEY (home, id));
		CREATE TABLE parent (home region, "Rider" int, id int, PRIMARY KEY (home, "Rider", id));
		INSERT INTO riders VALUES ('eu', 1, 'Ada'); INSERT INTO parent VALUES ('eu', 1, 1), ('eu', 9, 2);
		ALTER TABLE parent ADD FOREIGN KEY (home, "Rider") REFERENCES riders NOT VALID; ALTER TABLE parent ADD token personal.text`)
	for _, option := range []string{"--table=parent", "--inserts"} {
		output, err := tryProgram(t, "", "pg_dump", option, databaseURL)
		require.Error(t, err, option)
		require.Contains(t, output, `"no restore could load a row without its data subject`)
	}
	runProgram(t, "", "pg_dump", "--schema-only", databaseURL)
	runScript(t, databaseURL, "DELETE FROM parent WHERE id = 2")
	runScript(t, databaseURL, "DROP TABLE parent, riders;"+runProgram(t, "", "pg_dump", databaseURL))
	require.Equal(t, "eu|1|1|\n", runScript(t, databaseURL, "TABLE parent"))
}

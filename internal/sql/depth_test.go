package sql

import (
	"fmt"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
)

// limitStack makes the process end if a stack needs over 128 MiB, a quarter of what a node allows. t must not be parallel.
func limitStack(t *testing.T) {
	previous := debug.SetMaxStack(128 << 20)
	t.Cleanup(func() { debug.SetMaxStack(previous) })
}

// nestedForms each return a query with the column a, which reads that of the relation input through about 200 levels.
var nestedForms = map[string]func(input string) string{
	"scalar subqueries": func(input string) string { return nest("SELECT (%s) a", "SELECT a FROM "+input, 200) },
	"derived tables":    func(input string) string { return nest("SELECT a FROM (%s) s ORDER BY 1", "SELECT a FROM "+input, 100) },
	"groups":            func(input string) string { return nest("SELECT max(a) a FROM (%s) s", "SELECT a FROM "+input, 100) },
	"operators": func(input string) string {
		return "SELECT (SELECT a FROM " + input + ")" + strings.Repeat(" + 0", 900) + " a"
	},
	"functions": func(input string) string {
		return "SELECT " + nest("length(concat(%s))", "(SELECT a FROM "+input+")", 200) + " a"
	},
}

func nest(format, innermost string, count int) string {
	for range count {
		innermost = fmt.Sprintf(format, innermost)
	}
	return innermost
}

// chainQueries returns a query that reads first through queryCount WITH queries of form.
func chainQueries(first string, form func(string) string, queryCount int) string {
	queries := []string{"q0 AS (" + first + ")"}
	for index := range queryCount {
		queries = append(queries, fmt.Sprintf("q%d AS (%s)", index+1, form(fmt.Sprint("q", index))))
	}
	return fmt.Sprintf("WITH %s SELECT a FROM q%d", strings.Join(queries, ", "), queryCount)
}

// createRecursion creates descend(n), which calls itself n times through queryCount queries of form.
func (d *testDatabase) createRecursion(form func(string) string, queryCount int) {
	d.mustExecute("CREATE FUNCTION descend(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (" +
		chainQueries("SELECT max(descend(n - 1)) a FROM generate_series(1, least(n, 1))", form, queryCount) + "); END $$")
}

func TestGatewayRefusesDeepRecursion(t *testing.T) {
	limitStack(t)
	for name, form := range nestedForms {
		for _, version := range []clusterversion.Version{4, 5} {
			d := newTestDatabaseAt(t, version)
			d.createRecursion(form, 20)
			require.NoError(t, d.startTransaction("SELECT descend(3)", ReadOnly).err, name)
			for _, mode := range []RunMode{ReadOnly, Reconnaissance} {
				require.ErrorContains(t, d.startTransaction("SELECT descend(250)", mode).err, "nested more than 200000 levels", name)
			}
		}
	}
}

func TestRecursionThroughLoopsAndTriggersIsBounded(t *testing.T) {
	limitStack(t)
	d := newTestDatabase(t)
	deepQuery := chainQueries("SELECT n a", nestedForms["derived tables"], 20)
	d.mustExecute(`CREATE FUNCTION iterate(n int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
		FOR r IN SELECT iterate(a - 1) FROM (` + deepQuery + `) s WHERE a > 0 LOOP END LOOP; RETURN 0; END $$`)
	require.Contains(t, d.executeScript("SELECT iterate(250)"), "ERROR 54000: the running queries")
	d.mustExecute(`CREATE TABLE t (id int);
		CREATE FUNCTION insert_row(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO t VALUES (n) RETURNING id';
		CREATE FUNCTION repeat_insert() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE n int := NEW.id; BEGIN
			PERFORM insert_row(a - 1) FROM (` + deepQuery + `) s WHERE a > 0; RETURN NEW; END $$;
		CREATE TRIGGER repeat_insert AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION repeat_insert()`)
	require.ErrorContains(t, d.startTransaction("INSERT INTO t VALUES (100)", Reconnaissance).err, "the running queries")
}

// The column that bounds the recursion grows between reconnaissance and replay.
func TestOnlyTheReplayRecursesDeeply(t *testing.T) {
	limitStack(t)
	for version, expectsCommit := range map[clusterversion.Version]bool{4: true, 5: false} {
		d := newTestDatabaseAt(t, version)
		d.createRecursion(nestedForms["scalar subqueries"], 20)
		d.mustExecute("CREATE TABLE jobs (n int, result int)")
		d.mustExecute("INSERT INTO jobs VALUES (0, 0)")
		run := d.startTransaction("DO $$ BEGIN FOR i IN 1..200000 LOOP END LOOP; UPDATE jobs SET result = descend(n); END $$", Reconnaissance)
		require.NoError(t, run.err)
		d.mustExecute("UPDATE jobs SET n = 150")
		encoded, isCommit, err := d.replica.Replay(d.loadCatalog(), d.cloneStore(kvtest.NoGateway), run.EncodeProgram(run.calls), true)
		require.NoError(t, err)
		require.Equal(t, expectsCommit, isCommit)
		if _, err = run.DecodeResults(run.calls, encoded); !expectsCommit {
			require.ErrorContains(t, err, "nested more than 200000 levels")
		}
	}
}

// Neither the views nor the functions reach the limit alone.
func TestDeepCompilationIsRefusedFromVersion5(t *testing.T) {
	limitStack(t)
	d, form := newTestDatabaseAt(t, 4), nestedForms["operators"]
	definitions := []string{"CREATE VIEW v0 AS SELECT 1 a"}
	for index := range 6 {
		definitions = append(definitions, fmt.Sprintf("CREATE VIEW v%d AS %s", index+1, form(fmt.Sprint("v", index))))
	}
	definitions = append(definitions, "CREATE FUNCTION f0() RETURNS int LANGUAGE sql AS 'TABLE v6'")
	for index := range 6 {
		definitions = append(definitions, fmt.Sprintf("CREATE FUNCTION f%d() RETURNS int LANGUAGE sql AS '%s'", index+1, form(fmt.Sprintf("f%d() a", index))))
	}
	run := d.startTransaction(strings.Join(definitions, ";"), Reconnaissance)
	require.NoError(t, run.err)
	d.store = run.store // a replay would compile each again
	require.Equal(t, "f6:int4\n> 1\nSELECT 1", d.sequenceScript("SELECT f6()"))
	d.raiseClusterVersion(5)
	require.Contains(t, d.executeScript("SELECT f6()"), "ERROR 54000: statement, with its views and routines, is nested")
	d.mustExecute("SELECT f4()")
	d.mustExecute("DROP FUNCTION f6")
}

func TestDeepPlanIsRefusedFromVersion5(t *testing.T) {
	limitStack(t)
	query := chainQueries("SELECT true a", func(input string) string {
		return "SELECT " + strings.Repeat("NOT ", 110) + "(SELECT a FROM " + input + ") a"
	}, 900)
	require.Equal(t, "a:bool\n> t\nSELECT 1", newTestDatabaseAt(t, 4).executeScript(query))
	require.Contains(t, newTestDatabase(t).executeScript(query), "has a plan of more than")
}

func TestBranchesOfATriggerResultTakeNoStack(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(16 << 20))
	d := newTestDatabase(t)
	d.mustExecute(`CREATE TABLE t (id int);
		CREATE FUNCTION insert_row(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO t VALUES (n) RETURNING id';
		CREATE FUNCTION repeat_insert() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			RETURN CASE ` + strings.Repeat("WHEN false THEN OLD ", 10_000) + `WHEN NEW.id = 0 THEN NEW WHEN insert_row(NEW.id - 1) >= 0 THEN NEW END; END $$;
		CREATE TRIGGER repeat_insert BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION repeat_insert()`)
	require.NoError(t, d.startTransaction("INSERT INTO t VALUES (120)", Reconnaissance).err)
}

func TestWideStatementIsNotDeep(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE FUNCTION descend(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN IF n = 0 THEN RETURN 0; END IF; " +
		"RETURN greatest(" + strings.Repeat("(SELECT n), ", 1000) + "descend(n - 1)); END $$")
	require.Equal(t, "descend:int4\n> 250\nSELECT 1", d.executeScript("SELECT descend(250)"))
}

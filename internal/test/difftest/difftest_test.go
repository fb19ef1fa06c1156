package difftest

import (
	"flag"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/pgtest"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

var (
	seed  = flag.Uint64("seed", 1, "seed of the generated statements")
	scale = flag.Int("scale", 1, "multiplies the number of generated statements")
)

// suites use disjoint table and routine names, so they share one cluster.
var suites = map[string]func(*comparison){
	"rides":           compareRides,
	"statements":      compareStatements,
	"expressions":     compareEdgeCases,
	"routines":        compareRoutines,
	"constructs":      compareConstructs,
	"evaluation":      compareEvaluation,
	"unfetched rows":  compareUnfetchedRows,
	"set functions":   compareSetFunctions,
	"cursors":         compareCursors,
	"settings":        compareSettings,
	"literals":        compareRepeatedLiterals,
	"protocol":        compareProtocolDetails,
	"rewrites":        compareRewrites,
	"migrations":      compareMigrations,
	"schema changes":  compareSchemaChanges,
	"key conditions":  compareKeyConditions,
	"indexes":         newScriptSuite("version6/indexes.sql"),
	"guards":          newScriptSuite("version6/guarded_conditions.sql"),
	"types":           newScriptSuite("types.sql"),
	"json":            newScriptSuite("json.sql"),
	"reports":         newScriptSuite("reports.sql"),
	"objects":         newScriptSuite("objects.sql"),
	"triggers":        newScriptSuite("triggers.sql"),
	"trigger order":   newScriptSuite("trigger_order.sql"),
	"validation":      newScriptSuite("validation.sql"),
	"definitions":     newScriptSuite("definitions.sql"),
	"one-time filter": newScriptSuite("one_time_filter.sql"),
	"conversions":     newScriptSuite("conversions.sql"),
	"unicode":         newScriptSuite("unicode.sql"),
}

func TestDomicileMatchesPostgres(t *testing.T) {
	t.Parallel()
	postgres := pgtest.Start(t)
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: regions, NodesPerZone: 2, Partitions: 2, RTT: devcluster.RTTNone}})
	for name, runSuite := range suites {
		referenceURL := postgres.CreateDatabase()
		t.Run(name, func(t *testing.T) {
			// A block with both DDL and rows conflicts with all other DDL, so those suites run alone.
			if !slices.Contains([]string{"migrations", "schema changes", "objects", "triggers", "trigger order", "definitions", "conversions", "evaluation"}, name) {
				t.Parallel()
			}
			runSuite(newComparison(t, referenceURL, func(region string) string { return cluster.GetNode(region).SQLURL }, true))
		})
	}
}

func newPostgresComparison(t *testing.T, postgres *pgtest.Server) *comparison {
	t.Helper()
	subjectURL := postgres.CreateDatabase()
	return newComparison(t, postgres.CreateDatabase(), func(string) string { return subjectURL }, false)
}

// The two sessions use different scan, join and aggregation methods, so a result that depends on the plan differs.
func TestGeneratorsAreDeterministic(t *testing.T) {
	t.Parallel()
	postgres := pgtest.Start(t)
	for name, runSuite := range suites {
		t.Run(name, func(t *testing.T) {
			c := newPostgresComparison(t, postgres)
			c.requireSuccess(c.reference, "SET enable_indexscan = off; SET enable_indexonlyscan = off; SET enable_bitmapscan = off; SET enable_nestloop = off")
			for _, subject := range c.subjects {
				c.requireSuccess(subject, "SET enable_seqscan = off; SET enable_hashagg = off; SET enable_hashjoin = off")
			}
			runSuite(c)
		})
	}
}

// Each case defines the view or function probe differently on the two servers.
func TestComparisonDetectsDifferences(t *testing.T) {
	t.Parallel()
	c := newPostgresComparison(t, pgtest.Start(t))
	defineView := func(query string) string { return "CREATE VIEW probe AS " + query }
	defineFunction := func(body string) string {
		return "CREATE FUNCTION probe() RETURNS int LANGUAGE plpgsql AS $$ BEGIN " + body + "; RETURN 1; END $$"
	}
	const readView, callFunction = "SELECT * FROM probe", "SELECT probe()"
	cases := map[string]struct {
		reference, subject, sql string
		isOrdered               bool
	}{
		"value":         {defineView("SELECT 1.0 AS a"), defineView("SELECT 1.00 AS a"), readView, false},
		"null":          {defineView("SELECT NULL::text AS a"), defineView("SELECT ''::text AS a"), readView, false},
		"column name":   {defineView("SELECT 1 AS a WHERE false"), defineView("SELECT 1 AS b WHERE false"), readView, false},
		"column type":   {defineView("SELECT 1::int4 AS a"), defineView("SELECT 1::int8 AS a"), readView, false},
		"duplicate row": {defineView("VALUES (1), (1), (2)"), defineView("VALUES (1), (2), (2)"), readView, false},
		"row order":     {defineView("VALUES (1), (2)"), defineView("VALUES (2), (1)"), readView, true},
		"tag":           {"CREATE TABLE probe AS SELECT 1", "CREATE TABLE probe AS SELECT 1 WHERE false", "DELETE FROM probe", false},
		"error":         {defineFunction("NULL"), defineFunction("PERFORM 1 / 0"), callFunction, false},
		"SQLSTATE":      {defineFunction("PERFORM 'x'::int"), defineFunction("PERFORM 1 / 0"), callFunction, false},
		"message":       {defineFunction("RAISE 'raised a'"), defineFunction("RAISE 'raised b'"), callFunction, false},
		"notice":        {defineFunction("RAISE NOTICE 'raised a'"), defineFunction("NULL"), callFunction, false},
	}
	subject := c.subjects[c.region]
	for name, testCase := range cases {
		for protocol := range preparedBinary + 1 {
			for server, definition := range map[*client]string{c.reference: testCase.reference, subject: testCase.subject} {
				c.requireSuccess(server, "DEALLOCATE ALL; BEGIN; "+definition)
				clear(server.statementNames)
			}
			_, difference := c.findDifference(request{protocol, []statement{{sql: testCase.sql, isOrdered: testCase.isOrdered}}})
			require.NotEmpty(t, difference, "%s, %s", name, protocolNames[protocol])
			c.runSetup("ROLLBACK")
		}
	}
}

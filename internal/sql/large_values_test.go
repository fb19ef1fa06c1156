package sql

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// superlinearOperations each do over 50,000 steps of work within one call.
var superlinearOperations = []struct{ name, declarations, query string }{
	{"containment", objectArrays, "a @> b"},
	{"path", "j jsonb := '[' || repeat('1,', 20000) || '1]';", "jsonb_path_exists(j, '$[*]' || repeat('[0]', 20))"},
	{"mode", "j text := '[' || repeat('1,', 500);", "mode() WITHIN GROUP (ORDER BY (j || g % 7 || ']')::jsonb) FROM generate_series(1, 100) g"},
	{"ANY", documentAndArray, "j = ANY(a)"},
	{"IN", documentAndArray, "j IN (" + strings.Repeat("a[1], ", 200) + "a[2])"},
	{"array position", documentAndArray, "array_position(a, j)"},
	{"array removal", documentAndArray, "array_remove(a, j)"},
	{"array overlap", documentAndArray, "a && ARRAY[j]"},
	{"greatest", documentAndArray, "greatest(j, " + strings.Repeat("a[1], ", 200) + "a[2])"},
	{"ILIKE ANY", "s text := repeat('a', 100000); p text[] := (SELECT array_agg(g::text) FROM generate_series(1, 200) g);", "s ILIKE ANY(p)"},
}

const (
	objectArrays = `a jsonb := (SELECT jsonb_agg(jsonb_build_object('id', g, 'n', 1)) FROM generate_series(1, 700) g);
		b jsonb := (SELECT jsonb_agg(jsonb_build_object('id', g)) FROM generate_series(1, 700) g);`
	skewedRows       = "(SELECT ('[' || repeat('1,', 1000) || '1]')::jsonb j) s, generate_series(1, 256) g"
	documentAndArray = "j jsonb := '[' || repeat('1,', 1000) || '1]'; a jsonb[] := (SELECT array_agg(to_jsonb(g)) FROM generate_series(1, 200) g);"
)

func TestWorkWithinACallIsChargedFromVersion5(t *testing.T) {
	earlier, later := newTestDatabaseAt(t, 4), newTestDatabase(t)
	// These are the counts of release v0.4.
	earlierCounts := []int{13384, 16477, 22556, 1103, 1011, 1103, 1178, 1151, 1432, 1256}
	for index, operation := range superlinearOperations {
		script := formatLoop(operation.declarations, operation.query, 1)
		require.Equal(t, earlierCounts[index], earlier.countSteps(script), operation.name)
		require.Greater(t, later.countSteps(script), earlierCounts[index]+50_000, operation.name)
	}
}

// countPolls returns the calls of Interrupt during script.
func (d *testDatabase) countPolls(script string) (count int) {
	run := d.runStatements(script, ReadOnly)
	run.environment.Interrupt = func() error { count++; return nil }
	_, err := run.Run(d.loadCatalog(), run.store, run.calls[0], ReadOnly)
	require.NoError(d.t, err)
	return count
}

func TestWorkWithinACallPollsTheInterrupt(t *testing.T) {
	for _, d := range []*testDatabase{newTestDatabaseAt(t, 4), newTestDatabase(t)} {
		for _, operation := range append(superlinearOperations, struct{ name, declarations, query string }{
			"json path", "j json := repeat('[', 30) || repeat('1,', 5000) || '1' || repeat(']', 30);", "j #> string_to_array(repeat('0,', 29) || '0', ',')",
		}) {
			extraCount := d.countPolls(formatLoop(operation.declarations, operation.query, 1)) - d.countPolls(formatLoop(operation.declarations, "1", 1))
			require.Greater(t, extraCount, 15, operation.name)
		}
	}
}

func TestSortChargesForOneLargeKeyFromVersion5(t *testing.T) {
	const key = "CASE g WHEN 1 THEN j ELSE to_jsonb(g % 3) END"
	for _, query := range []string{
		"SELECT array_agg(g ORDER BY " + key + ") FROM " + skewedRows,
		"SELECT ARRAY(SELECT g FROM " + skewedRows + " ORDER BY " + key + ")",
	} {
		earlier, later := newTestDatabaseAt(t, 4), newTestDatabase(t)
		require.Less(t, earlier.countSteps(query), 5000, query)
		require.Greater(t, later.countSteps(query), 30_000, query)
		require.Contains(t, later.executeScript(query), "> {3,6,9,", query)
		require.Contains(t, later.executeScript(query), ",254,1}", query)
		require.Equal(t, earlier.executeScript(query), later.executeScript(query))
	}
}

func TestAggregateChargesForALargeStateFromVersion5(t *testing.T) {
	for _, call := range []string{"max(n)", "sum(n)", "variance(n)", "avg(n) OVER ()"} {
		query := "SELECT " + call + " FROM (SELECT CASE g WHEN 1 THEN round(1e6, 4000) ELSE g END n FROM generate_series(1, 300) g) s"
		require.Greater(t, newTestDatabase(t).countSteps(query), newTestDatabaseAt(t, 4).countSteps(query)+10_000, call)
	}
}

// The flag that selects a quadratic call is set between reconnaissance and replay.
func TestReplayAbortsWithinACall(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE carts (items jsonb, required jsonb, is_final bool, is_complete bool)")
	d.mustExecute(`INSERT INTO carts SELECT jsonb_agg(jsonb_build_object('id', g, 'n', 1)), jsonb_agg(jsonb_build_object('id', g)), false
		FROM generate_series(1, 3000) g`)
	run := d.startTransaction("UPDATE carts SET is_complete = CASE WHEN is_final THEN items @> required END", Reconnaissance)
	d.mustExecute("UPDATE carts SET is_final = true")
	_, _, err := d.replayRun(run)
	require.ErrorIs(t, err, kv.ErrStaleGuess)
}

func TestCostlyCallOnConstantsIsLeftToRunTime(t *testing.T) {
	formatArray := func(format string) string {
		return "'[" + strings.ReplaceAll(joinStatements(700, format), ";", ",") + "]'::jsonb"
	}
	script := formatLoop("", formatArray(`{"id": %d, "n": 1}`)+" @> "+formatArray(`{"id": %d}`), 1)
	require.Less(t, newTestDatabaseAt(t, 4).countSteps(script), 5000)
	require.Greater(t, newTestDatabase(t).countSteps(script), 50_000)
}

func readMemoryStatistics() (statistics runtime.MemStats) {
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics
}

func TestBuildersFailBeforeTheyHoldAllMembers(t *testing.T) {
	repeat := func(text string, count int) string { return text + strings.Repeat(", "+text, count-1) }
	const text, document = "repeat('x', 5000000)", "('[' || repeat('1,', 150000) || '1]')::jsonb"
	for query, member := range map[string]string{
		"row_to_json(ROW(" + repeat("v", 300) + "))":                                            text,
		"json_build_array(" + repeat("v", 100) + ")":                                            text,
		"jsonb_build_array(" + repeat("v", 100) + ")":                                           document,
		"to_jsonb(ARRAY[" + repeat("v", 100) + "])":                                             document,
		"jsonb_build_object(" + strings.ReplaceAll(joinStatements(50, "%d, v"), ";", ",") + ")": document,
	} {
		before := readMemoryStatistics()
		err := newTestDatabaseAt(t, 4).startTransaction(fmt.Sprintf("SELECT %s FROM (SELECT %s AS v OFFSET 0) s", query, member), ReadOnly).err
		require.True(t, sqlerr.HasCode(err, sqlerr.ProgramLimitExceeded), "%.20s: %v", query, err)
		require.Less(t, readMemoryStatistics().TotalAlloc-before.TotalAlloc, uint64(1<<30), "%.20s", query)
	}
}

func TestBuffersOfRepeatedValuesAreRefusedEarly(t *testing.T) {
	const source = "(SELECT repeat('x', 20000000) AS v, ARRAY[repeat('x', 20000000)] AS a OFFSET 0) s"
	d, texts := newTestDatabase(t), "v"+strings.Repeat(", v", 299)
	d.mustExecute("CREATE TABLE wide (id int PRIMARY KEY, " + strings.ReplaceAll(joinStatements(300, "c%d text"), ";", ",") + "); INSERT INTO wide VALUES (1)")
	for _, statement := range []string{
		"INSERT INTO wide SELECT 2, " + texts + " FROM " + source,
		"UPDATE wide SET " + strings.ReplaceAll(joinStatements(300, "c%d = v"), ";", ",") + " FROM " + source + " WHERE id = 1",
		"SELECT count(*) FROM (SELECT " + texts + " FROM " + source + " UNION SELECT " + texts + " FROM " + source + ") u",
		"SELECT count(*) FROM " + source + ", unnest(a" + strings.Repeat(", a", 299) + ")",
	} {
		before := readMemoryStatistics()
		err := d.startTransaction(statement, Reconnaissance).err
		require.True(t, sqlerr.HasCode(err, sqlerr.ProgramLimitExceeded), "%.30s: %v", statement, err)
		require.Less(t, readMemoryStatistics().TotalAlloc-before.TotalAlloc, uint64(4<<30), "%.30s", statement)
	}
}

func TestOverlapWithALongListCostsAboutAsMuchAsBefore(t *testing.T) {
	for _, operator := range []string{"&&", "<@"} {
		script := formatLoop("list int[] := (SELECT array_agg(g) FROM generate_series(1, 1000) g);", "ARRAY[i, 0] "+operator+" list", 100)
		require.Less(t, newTestDatabase(t).countSteps(script), 2*newTestDatabaseAt(t, 4).countSteps(script), operator)
	}
	require.Contains(t, newTestDatabase(t).executeScript(`SELECT concat(a <@ '{5,3,1,1,NULL}', a @> '{1}', a && '{NULL,7,7,7,7}', a || 2 <@ '{5,3,1,1,7}', a || NULL::int <@ '{5,3,1,1,NULL}')
		FROM (SELECT ARRAY[1, 3, 1] a OFFSET 0) s`), "ttfff")
}

func TestBuiltJSONHasTheLimitsOfAnInputFromVersion5(t *testing.T) {
	for _, call := range []string{"json_build_array(j)", "json_build_object('a', j)", "row_to_json(s)", "to_json(ARRAY[j])"} {
		query := "SELECT length(" + call + "::text) FROM (SELECT (repeat('[', 1000) || '1' || repeat(']', 1000))::json j OFFSET 0) s"
		require.True(t, sqlerr.HasCode(newTestDatabase(t).startTransaction(query, ReadOnly).err, sqlerr.ProgramLimitExceeded), call)
	}
	require.NoError(t, newTestDatabaseAt(t, 4).startTransaction("SELECT json_build_array((repeat('[', 1000) || '1' || repeat(']', 1000))::json) IS NULL", ReadOnly).err)
}

func TestPartOfAValueDoesNotRetainIt(t *testing.T) {
	const document = `('{"a": "b", "c": "' || repeat('x', 2000000 + g) || '"}')::json`
	const array = "ARRAY['b', repeat('x', 2000000 + g)]"
	for _, query := range []string{
		"SELECT json_object_keys(" + document + ") FROM generate_series(1, 50) g",
		"SELECT e.value FROM generate_series(1, 50) g, json_each(" + document + ") e WHERE key = 'a'",
		"SELECT e FROM generate_series(1, 50) g, unnest(" + array + ") e WHERE e = 'b'",
		"SELECT (" + array + ")[1] FROM generate_series(1, 50) g",
	} {
		before := readMemoryStatistics()
		run := newTestDatabase(t).startTransaction(query, ReadOnly)
		require.NoError(t, run.err)
		require.Less(t, readMemoryStatistics().HeapAlloc, before.HeapAlloc+40<<20, query)
		require.GreaterOrEqual(t, len(run.results[0].Rows), 50)
	}
}

func TestViewsCountAsPartOfAPlan(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE t (n int); CREATE VIEW wide AS SELECT n FROM t WHERE n = 0" + strings.Repeat(" OR n = 1", 100) + " OR length('" + strings.Repeat("x", 200_000) + "') = n")
	d.mustExecute("CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM wide'")
	for _, format := range []string{"SELECT n AS a%d FROM wide", "SELECT count_rows() AS a%d"} {
		var statements []*Prepared
		for index := range 40 {
			statements = append(statements, d.prepareWithOIDs(fmt.Sprintf(format, index)))
		}
		require.Greater(t, statements[0].ListPlanMemory()[0].ByteCount, 400*planBytesPerToken)
		cachedCount := 0
		for _, statement := range statements {
			if _, isCached := d.gateway.statements.GetBytes(statement.source.descriptor.withFingerprint(0)); isCached {
				cachedCount++
			}
		}
		require.LessOrEqual(t, cachedCount, statementCacheCapacity/200_000)
	}
	d.mustExecute("CREATE FUNCTION read_often() RETURNS void LANGUAGE sql AS '" + strings.Repeat("TABLE wide;", 30) + "'")
	require.Contains(t, d.executeScript("SELECT read_often(), "+strings.Repeat("(TABLE wide), ", 20)+"1"), "ERROR 54000: statement expands views")
}

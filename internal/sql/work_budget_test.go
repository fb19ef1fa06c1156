package sql

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// costlyOperations each take at least 50 µs. BenchmarkStepDuration reports the time of their steps.
var costlyOperations = []struct{ name, declarations, query string }{
	{"integer power", "", "power(1.0001, 10000 + i)"},
	{"huge power", "", "power(1.5, 200000 + i)"},
	{"fractional power", "", "power(1.5 + i, 0.37), power(2.5 + i, 0.37)"},
	{"precise logarithm", "n numeric := round(2.0, 900);", "ln(n + i)"},
	{"exponential", "", "exp(5000.5 + i)"},
	{"square root", "n numeric := power(7.0, 50000);", "sqrt(n)"},
	{"multiplication", "n numeric := power(7.0, 50000);", "n * n"},
	{"division", "n numeric := power(7.0, 50000); m numeric := power(3.0, 40000);", "n / m"},
	{"numeric to text", "n numeric := power(7.0, 50000);", "n::text"},
	{"text to numeric", "s text := repeat('7', 100000);", "s::numeric"},
	{"rounding", "", "round(i::numeric, -100000)"},
	{"numeric comparison", "n numeric := round(1.0, 16000);", "n > i"},
	{"numeric sum", "n numeric := round(1.0, 16000);", "sum(CASE WHEN g % 2 = 0 THEN n ELSE 1 END) FROM generate_series(1, 20) g"},
	{"like", "s text := repeat('a', 3000); p text := '%' || repeat('a', 500) || 'b';", "s LIKE p"},
	{"regexp", "s text := repeat('ab', 400);", "s ~ '(a|b){50}c'"},
	{"regexp compilation", "", "'x' ~ ('(a|bc){200}' || i || random())"},
	{"regexp replacement", "s text := repeat('a', 800);", "regexp_replace(s, 'a*b|a', 'x', 'g')"},
	{"text comparison", "s text := repeat('a', 9000000); t text := repeat('a', 9000000);", "s < t"},
	{"text sort", "s text := repeat('a', 100000);", "g FROM generate_series(1, 50) g ORDER BY s || g"},
	{"text grouping", "s text := repeat('a', 1000000);", "count(DISTINCT s) FROM generate_series(1, 5)"},
	{"text mapping", "s text := repeat('é', 100000);", "upper(s), reverse(s), btrim(s, 'é')"},
	{"jsonb", "j jsonb := '[' || repeat('1,', 20000) || '1]';", "j -> 7, j = j"},
	{"array", "a int[] := (SELECT array_agg(g) FROM generate_series(1, 20000) g);", "a @> a"},
	{"long expression", "", "i IN (" + strings.Repeat("i + 1, ", 10000) + "0)"},
}

func formatLoop(declarations, query string, iterationCount int) string {
	return fmt.Sprintf("DO $$ DECLARE %s BEGIN FOR i IN 1..%d LOOP PERFORM %s; END LOOP; END $$", declarations, iterationCount, query)
}

func (d *testDatabase) countSteps(script string) int {
	run := d.startTransaction(script, Reconnaissance)
	require.NoError(d.t, run.err)
	return run.attempt.budget.StepCount
}

func TestCostlyOperationsAreCharged(t *testing.T) {
	d := newTestDatabase(t)
	for _, operation := range costlyOperations {
		stepCount := d.countSteps(formatLoop(operation.declarations, operation.query, 2)) -
			d.countSteps(formatLoop(operation.declarations, operation.query, 1))
		assert.Greater(t, stepCount, 200, operation.name)
	}
	const array = "a int[] := (SELECT array_agg(g) FROM generate_series(1, 20000) g);"
	const cheapQuery = "a[i + 1], cardinality(a), i * 1.5, 'abc' LIKE 'a%'"
	require.Less(t, d.countSteps(formatLoop(array, cheapQuery, 2))-d.countSteps(formatLoop(array, cheapQuery, 1)), 5)
}

func BenchmarkStepDuration(b *testing.B) {
	for _, operation := range costlyOperations {
		b.Run(operation.name, func(b *testing.B) {
			d, stepCount := newTestDatabase(b), 0
			for b.Loop() {
				stepCount += d.countSteps(formatLoop(operation.declarations, operation.query, 4))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(stepCount), "ns/step")
		})
	}
}

// The row that bounds a loop grows between reconnaissance and replay.
func TestReplayAbortsFarPastTheCostOfReconnaissance(t *testing.T) {
	d := newTestDatabase(t)
	d.executeScript(`CREATE TABLE jobs (id int PRIMARY KEY, iteration_count int, total numeric)`)
	d.executeScript(`CREATE PROCEDURE run_job() LANGUAGE plpgsql AS $$ DECLARE s numeric := 0; BEGIN
		FOR i IN 1..(SELECT iteration_count FROM jobs WHERE id = 1) LOOP s := s + power(1.0001, 10000 + i); END LOOP;
		UPDATE jobs SET total = s WHERE id = 1; END $$`)
	d.executeScript(`INSERT INTO jobs VALUES (1, 50, 0)`)
	run := d.startTransaction(`CALL run_job()`, Reconnaissance)
	require.NoError(t, run.err)

	d.executeScript(`UPDATE jobs SET iteration_count = 90`)
	_, _, err := d.replayRun(run)
	require.NoError(t, err)

	d.executeScript(`UPDATE jobs SET iteration_count = 5000000`)
	_, _, err = d.replayRun(run)
	require.ErrorIs(t, err, kv.ErrStaleGuess)
}

func TestReconnaissanceRefusesWorkPastTheLimit(t *testing.T) {
	run := newTestDatabase(t).startTransaction(formatLoop("", "round(i::numeric, -100000)", 5_000_000), Reconnaissance)
	require.True(t, sqlerr.HasCode(run.err, sqlerr.ProgramLimitExceeded), run.err)
}

func TestVariablesAndOperandsCountAsMemory(t *testing.T) {
	for name, body := range map[string]string{
		"arguments": `RETURN descend(s || 'x', depth - 1);`,
		"operands":  `RETURN (repeat('y', 15000000) = descend('', depth - 1)::text)::int;`,
		"variables": `DECLARE v text := repeat('y', 15000000); BEGIN RETURN descend('', depth - 1); END;`,
	} {
		d := newTestDatabase(t)
		d.executeScript(`CREATE FUNCTION descend(s text, depth int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
			IF depth = 0 THEN RETURN 0; END IF; ` + body + ` END $$`)
		for _, mode := range []RunMode{ReadOnly, Reconnaissance} {
			err := d.startTransaction(`SELECT descend(repeat('x', 15000000), 200)`, mode).err
			require.ErrorContains(t, err, "in memory", name)
		}
	}
}

func TestSubstringDoesNotRetainItsArgument(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run := newTestDatabase(t).startTransaction(`SELECT left(repeat('x', 10000000 + g), 1) FROM generate_series(1, 50) g`, ReadOnly)
	require.NoError(t, run.err)
	runtime.GC()
	runtime.ReadMemStats(&after)
	require.Less(t, after.HeapAlloc, before.HeapAlloc+200<<20)
	require.Len(t, run.results[0].Rows, 50)
}

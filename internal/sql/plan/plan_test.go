package plan_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func TestUnsupportedStatements(t *testing.T) {
	d := newDatabase(t, readTestFile(t, "schema.sql"))
	for _, text := range []string{
		"SELECT sum(n) OVER (ORDER BY n GROUPS 1 PRECEDING) FROM k",
		"SELECT ARRAY[[1]]",
		"SELECT n FROM k GROUP BY ROLLUP (n)",
		"SELECT (SELECT max(k.n)) FROM k",
		"SELECT generate_series(1, generate_series(1, 3))",
		"SELECT id FROM k ORDER BY n FETCH FIRST ROW WITH TIES",
		"WITH RECURSIVE t(n) AS (SELECT 1) CYCLE n SET c USING p SELECT 1",
		"WITH t AS (DELETE FROM k RETURNING id) SELECT 1",
		"UPDATE a SET home = 'us'",
	} {
		d.checkOutcomes(text, "0A000")
	}
}

// A routine that writes the table that its caller scans must not disturb the scan.
func TestStatementDoesNotSeeItsRoutinesWrites(t *testing.T) {
	d := newDatabase(t, "CREATE TABLE t (id integer PRIMARY KEY, n integer); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
	integer := value.NewType(value.Int4)
	writes := []*statement{
		d.mustCompile("INSERT INTO t SELECT min(id) - 1, 0 FROM t UNION ALL SELECT max(id) + 1, 0 FROM t"),
		d.mustCompile("UPDATE t SET n = n + 1 WHERE id = 2"),
		d.mustCompile("DELETE FROM t WHERE id = 3"),
	}
	d.resolveRoutine = func(plan.RoutineCall) (*plan.Routine, error) {
		return &plan.Routine{Result: integer, Effects: plan.Effects{WritesHomed: true}, Call: func(c *eval.Context, _ []value.Value) (value.Value, error) {
			for _, write := range writes {
				c.Slots = write.arguments
				if _, err := write.Run(c, nil); err != nil {
					return value.Null, err
				}
			}
			return value.NewInt(0), nil
		}}, nil
	}
	d.checkOutcomes(
		`SELECT id + write_rows(), (SELECT n FROM t WHERE id = 2 + x.n), (SELECT string_agg(id::text, '') FROM t WHERE id >= x.id),
		     (SELECT string_agg(id::text, '') FROM (SELECT id FROM t WHERE id <= x.id ORDER BY id DESC LIMIT 2) y) FROM t x`,
		"1|0|123|1; 2|0|23|21; 3|0|3|32",
		"SELECT count(*), sum(n) FROM t", "8|3",
		"SELECT write_rows() FROM t ORDER BY -id LIMIT 1", "0",
		"SELECT count(*), sum(n) FROM t", "10|4",
	)
	update, c := d.mustCompile("UPDATE t SET n = write_rows() WHERE id = 2"), d.newContext(d.store, eval.Replay, nil)
	c.Slots = update.arguments
	_, err := update.Run(c, nil)
	assert.True(t, sqlerr.HasCode(err, sqlerr.TriggeredDataChangeViolation), err)
}

func TestViewAndSharedPlan(t *testing.T) {
	d := newDatabase(t, readTestFile(t, "schema.sql"))
	view := &plan.Routine{Columns: []plan.Column{{Name: "n", Type: value.NewType(value.Int4)}}, Rows: func(*eval.Context, []value.Value) ([][]value.Value, error) {
		return [][]value.Value{{value.NewInt(1)}, {value.NewInt(2)}}, nil
	}}
	node, err := parser.ParseTree("SELECT n, count(*) FROM system.numbers JOIN a USING (n) WHERE id IN (SELECT id FROM k) GROUP BY n ORDER BY n DESC LIMIT 1")
	require.NoError(t, err)
	shared, err := plan.Compile(&plan.Scope{Catalog: d.catalog, ProgramVersion: d.getProgramVersion(), ResolveView: func(string, string) (*plan.Routine, error) { return view, nil }}, node)
	require.NoError(t, err)
	var group sync.WaitGroup
	for range 4 {
		c := d.newContext(d.beginStore(homeEU), eval.ReadOnly, nil)
		group.Go(func() {
			rows, _, err := shared.Collect(c)
			assert.NoError(t, err)
			assert.Equal(t, [][]value.Value{{value.NewInt(2), value.NewInt(5)}}, rows)
		})
	}
	group.Wait()
}

func TestEmitStopsOnlyTheResult(t *testing.T) {
	d := newDatabase(t, readTestFile(t, "schema.sql"))
	for text, expectedCount := range map[string]int64{"SELECT id FROM k": 1, "DELETE FROM k RETURNING id": 7} {
		emitCount := 0
		rowCount, err := d.mustCompile(text).Run(d.newContext(d.beginStore(homeEU), eval.Replay, nil), func([]value.Value) error {
			emitCount++
			return plan.ErrStop
		})
		require.NoError(t, err)
		assert.Equal(t, 1, emitCount, text)
		assert.Equal(t, expectedCount, rowCount, text)
	}
}

func TestBudgets(t *testing.T) {
	d := newDatabase(t, readTestFile(t, "schema.sql"))
	run := func(text string, c *eval.Context) error {
		s := d.mustCompile(text)
		c.Slots = s.arguments
		_, err := s.Run(c, nil)
		return err
	}
	const initialBytes = eval.MaxMemoryBytes - 500_000
	for text, exceedsMemory := range map[string]bool{
		"SELECT i FROM %s ORDER BY -i":                     true,
		"SELECT i FROM %s ORDER BY -i LIMIT 5":             false,
		"SELECT DISTINCT i FROM %s":                        true,
		"SELECT count(*) FROM %s GROUP BY i":               true,
		"SELECT count(*) FROM %s GROUP BY i > 5":           false,
		"SELECT 1 FROM k FULL JOIN %s ON i = id":           true,
		"SELECT 1 FROM k WHERE n IN (SELECT i FROM %s)":    true,
		"SELECT string_agg('0123456789', 'abcde') FROM %s": true,
	} {
		c := d.newContext(d.store, eval.ReadOnly, nil)
		c.MemoryBytes = initialBytes
		err := run(fmt.Sprintf(text, "generate_series(1, 50000) i"), c)
		assert.True(t, exceedsMemory && sqlerr.HasCode(err, sqlerr.ProgramLimitExceeded) || !exceedsMemory && err == nil, "%s: %v", text, err)
		assert.Equal(t, initialBytes, c.MemoryBytes, text)
	}

	const endless = "SELECT count(*) FROM generate_series(1, 1000000) x, generate_series(1, 1000000) y"
	c := d.newContext(d.store, eval.Replay, nil)
	c.StepCount = eval.MaxStepCount - 1_500_000
	assert.True(t, sqlerr.HasCode(run(endless, c), sqlerr.ProgramLimitExceeded))

	errCanceled := errors.New("canceled")
	c = d.newContext(d.store, eval.ReadOnly, nil)
	c.Interrupt = func() error { return errCanceled }
	assert.ErrorIs(t, run(endless, c), errCanceled)

	const depth = 30
	d.checkOutcomes("SELECT "+strings.Repeat("(", depth)+"ok"+strings.Repeat(" BETWEEN ok AND ok)", depth)+" FROM a", "54000")
}

func TestValidateTable(t *testing.T) {
	d := newDatabase(t, "")
	for column, expected := range map[string]sqlerr.Code{
		"n integer DEFAULT id":              sqlerr.FeatureNotSupported,
		"n integer DEFAULT (SELECT 1)":      sqlerr.FeatureNotSupported,
		"n integer DEFAULT true":            sqlerr.DatatypeMismatch,
		"n integer DEFAULT 'x'":             sqlerr.InvalidTextRepresentation,
		"n integer CHECK (n)":               sqlerr.DatatypeMismatch,
		"n integer CHECK (missing > 0)":     sqlerr.UndefinedColumn,
		"n integer CHECK (count(*) > 0)":    sqlerr.GroupingError,
		"n integer CHECK (n IN (SELECT 1))": sqlerr.FeatureNotSupported,
	} {
		err := d.define("CREATE TABLE t (id integer PRIMARY KEY, " + column + ")")
		assert.True(t, sqlerr.HasCode(err, expected), "%s: %v", column, err)
	}
}

func BenchmarkRun(b *testing.B) {
	d := newDatabase(b, personalSchema+"; CREATE TABLE t (id bigint PRIMARY KEY, n bigint CHECK (n >= 0)); INSERT INTO t SELECT i, i FROM generate_series(1, 1000) i")
	for _, test := range [][2]string{
		{"point select", "SELECT n FROM t WHERE id = 5"},
		{"range select", "SELECT id, n FROM t WHERE id > 5 ORDER BY id LIMIT 10"},
		{"point update", "UPDATE people SET note = 'w' WHERE home = 'eu' AND id = 1"},
		{"bounded add", "UPDATE t SET n = n + 1 WHERE id = 5 AND n >= 1"},
		{"sum of 1000 rows", "SELECT sum(n) FROM t WHERE n > 10"},
	} {
		b.Run(test[0], func(b *testing.B) {
			store := d.beginStore(homeEU)
			store.IsRecording = false
			s, c := d.mustCompile(test[1]), d.newContext(store, eval.Replay, nil)
			c.Slots = s.arguments
			b.ReportAllocs()
			for b.Loop() {
				c.Budget = eval.Budget{}
				if _, err := s.Run(c, nil); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

package sql

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A replica answers any program with an outcome, and a gateway any results with values or an error.
func FuzzProgramAndResults(f *testing.F) {
	d := newRidesDatabase(f)
	run := d.startTransaction(requestTripQuery+"; UPDATE riders SET name = upper(name) RETURNING id, name", Reconnaissance)
	program, c := run.EncodeProgram(run.calls), d.loadCatalog()
	results, _, _ := d.replica.Replay(c, d.cloneStore(kvtest.NoGateway), program, true)
	f.Add(program)
	f.Add(results)
	f.Fuzz(func(t *testing.T, data []byte) {
		d.t = t
		first, second := d.cloneStore(kvtest.NoGateway), d.cloneStore(kvtest.NoGateway)
		_, firstCommits, _ := d.replica.Replay(c, first, data, true)
		_, secondCommits, _ := d.gateway.Replay(c, second, data, false)
		require.True(t, firstCommits == secondCommits && first.HasEqualRows(second), "replicas diverge")
		_, _ = run.DecodeResults(run.calls, data)
	})
}

// No statement or PL/pgSQL body makes the compiler or the evaluator panic, which XX000 would report.
func FuzzStatement(f *testing.F) {
	d := newRidesDatabase(f)
	for _, seed := range []string{
		"SELECT id, rank() OVER (ORDER BY balance), regexp_match('ab', '(a|ab)(.?)'), to_char(now(), 'YYYY') FROM accounts a WHERE id = ANY ('{1,2}')",
		"WITH w AS (SELECT * FROM unnest(ARRAY[1, 2]) n) UPDATE riders SET name = format('%s', name) FROM w WHERE id = n RETURNING domicile.ref(name)",
		"DO $$ <<a>> DECLARE n int := 1; r record; BEGIN FOR r IN SELECT 1 AS x LOOP CASE n WHEN 1 THEN EXIT a; ELSE RAISE 'x %', r.x; END CASE; END LOOP; " +
			"EXCEPTION WHEN others THEN GET STACKED DIAGNOSTICS n = returned_sqlstate; END $$",
		"CREATE TABLE t (a serial PRIMARY KEY, b numeric(3, 1) DEFAULT 1 CHECK (b > 0)); ALTER TABLE t ADD c text UNIQUE; SELECT 't'::regclass",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, script string) {
		d.t = t
		if statements, err := parser.Parse(script); err != nil || slices.ContainsFunc(statements, func(s *parser.Statement) bool {
			return s.ParameterCount > 0 || s.Kind != parser.Query && s.Kind != parser.DDL && s.Kind != parser.Explain
		}) {
			return
		}
		run := d.startTransaction(script, Reconnaissance)
		require.False(t, sqlerr.HasCode(run.err, sqlerr.InternalError), "%v", run.err)
	})
}

// No text makes domicile.resolve panic.
func FuzzReference(f *testing.F) {
	d := newRidesDatabase(f)
	f.Add(d.startTransaction("SELECT domicile.ref(name) FROM riders", ReadOnly).results[0].Rows[0][0].GetText())
	f.Fuzz(func(t *testing.T, text string) {
		d.t = t
		if _, err := value.ParseText(value.NewType(value.Text), text, nil); err == nil {
			run := d.startTransaction("SELECT domicile.resolve($1)", ReadOnly, text)
			require.False(t, sqlerr.HasCode(run.err, sqlerr.InternalError), "%v", run.err)
		}
	})
}

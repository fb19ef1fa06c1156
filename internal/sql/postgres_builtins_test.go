package sql

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/pgtest"
)

// builtinCallsQuery lists a call of each function of PostgreSQL, apart from those that only implement an
// operator, a type, an aggregate or an index.
const builtinCallsQuery = `
	SELECT DISTINCT format('SELECT %I(%s)', proname, array_to_string(array_fill('NULL'::text, ARRAY[pronargs::int]), ', '))
	FROM pg_proc
	WHERE pronamespace = 'pg_catalog'::regnamespace
		AND NOT (prorettype || proargtypes::oid[])::regtype[] && '{internal, cstring, trigger}'::regtype[]
		AND coalesce(obj_description(oid, 'pg_proc'), '') !~ '^(implementation of|I/O|aggregate .*function|deprecated|hash$|less-equal-greater|(larger|smaller) of two|window RANGE|for use by pg_upgrade)'
	ORDER BY 1`

func TestMissingFunctionsAreUnsupported(t *testing.T) {
	connection, err := pgx.Connect(t.Context(), pgtest.Start(t).CreateEmptyDatabase())
	require.NoError(t, err)
	defer func() { assert.NoError(t, connection.Close(t.Context())) }()
	rows, err := connection.Query(t.Context(), builtinCallsQuery)
	require.NoError(t, err)
	calls, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(t, err)
	require.Greater(t, len(calls), 500)
	d := newTestDatabase(t)
	require.Contains(t, d.executeScript("SELECT missing(NULL)"), "ERROR 42883")
	for _, call := range calls {
		assert.NotContains(t, d.executeScript(call), "ERROR 42883", call)
	}
}

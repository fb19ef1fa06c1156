package sql

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/pgtest"
)

// builtinCallsQuery lists a use of each function, type, system relation and system column of PostgreSQL.
const builtinCallsQuery = `
	SELECT format('SELECT %I(%s)', proname, array_to_string(array_fill('NULL'::text, ARRAY[pronargs::int]), ', '))
	FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace
	UNION SELECT format('SELECT NULL::%I', typname) FROM pg_type WHERE typnamespace = 'pg_catalog'::regnamespace
	UNION SELECT format('SELECT %I FROM %s LIMIT 0', attname, attrelid::regclass)
	FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE attnum > 0 AND relkind IN ('r', 'v')
	ORDER BY 1`

func TestMissingBuiltinsAreUnsupported(t *testing.T) {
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
		assert.NotRegexp(t, "ERROR (42883|42704|42703|42P01)", d.executeScript(call), call)
	}
}

package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/pgtest"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// protocolQueries are simple queries, or with a prefix "prepare NAME " and "execute NAME" extended ones.
var protocolQueries = []string{
	"CREATE TABLE items (id serial PRIMARY KEY, label varchar(5), price numeric, sold timestamptz, tags text[], details jsonb)",
	// Parameter types are inferred.
	"prepare a INSERT INTO items VALUES ($1, $2, $3, $4, $5, $6) RETURNING *",
	"prepare b SELECT $1, $2::int2 + 1, id FROM items WHERE id = ANY ($3) AND label LIKE $4 AND sold > now() - $5::interval LIMIT $6 OFFSET $7",
	"prepare c UPDATE items SET price = coalesce($1, price), tags = tags || $2 WHERE id IN ($3, $4) AND price BETWEEN $5 AND 2 AND details @> $6",
	"prepare d SELECT CASE WHEN $1 THEN $2 ELSE id END, lower($3), $4 = 1.5 FROM items",
	"prepare f SELECT $1 + $2",
	// A prepared statement survives DDL unless its result type changes.
	"prepare star SELECT * FROM items", "prepare key SELECT id FROM items", "ALTER TABLE items ADD extra int", "execute key", "execute star",
	"DEALLOCATE ALL", "execute key",
	// The results before an error are sent, and then rolled back.
	"INSERT INTO items (label) VALUES ('a') RETURNING id; SELECT missing FROM items",
	"SELECT 1; INSERT INTO items (label) VALUES ('b') RETURNING id; INSERT INTO items (id) VALUES ('x')",
	"SELECT 1; INSERT INTO items (label) VALUES ('c') RETURNING id; INSERT INTO items (label) VALUES ('too long')",
	"INSERT INTO items (label) VALUES ('d') RETURNING label; SELECT 1 / (id - id) FROM items",
	"SELECT count(*) FROM items; SELECT 2; SELECT missing", "SELECT 1; CREATE TABLE items (id int)",
	"BEGIN READ ONLY; SELECT 1; DELETE FROM items; COMMIT", "SELECT 1", "ROLLBACK",
	"SELECT count(*), nextval('items_id_seq') > 4 FROM items",
	// Functions read and change settings, transactionally.
	"SET application_name = 'a'; SELECT current_setting('application_name'), current_setting('DateStyle'), current_setting('a.b', true)",
	"SELECT current_setting('a.b')", "SELECT set_config('lock_timeout', 'x', false)", "SELECT set_config('server_version', '1', false)",
	"BEGIN; SELECT set_config('lock_timeout', '2000', true)", "SHOW lock_timeout; COMMIT; SHOW lock_timeout",
	"SELECT set_config('application_name', 'b', false); SELECT 1 / 0", "SHOW application_name",
	"INSERT INTO items (id, label) VALUES (9, set_config('application_name', 'c', false)) RETURNING label, current_setting('application_name')",
	"SHOW application_name; RESET ALL; SHOW application_name",
	// A transaction that writes may change its time zone.
	"BEGIN; INSERT INTO items (id, sold) VALUES (20, '2024-01-01') RETURNING sold::text",
	"SET LOCAL TIME ZONE 'Asia/Tokyo'; INSERT INTO items (id, sold) VALUES (21, '2024-01-01') RETURNING sold::text, current_setting('TimeZone')",
	"SET LOCAL TIME ZONE 'UTC'; UPDATE items SET tags = ARRAY[sold::text] WHERE id >= 20; COMMIT; SELECT sold, tags FROM items WHERE id >= 20 ORDER BY id",
	// A cursor survives the rollback of a later savepoint only.
	"BEGIN; DECLARE early CURSOR FOR SELECT generate_series(1, 5) AS n; SAVEPOINT s; DECLARE late CURSOR FOR SELECT 1; FETCH 2 early; SELECT 1 / 0",
	"FETCH early", "ROLLBACK TO s; FETCH early; FETCH late", "ROLLBACK", "DROP TABLE items",
}

// runProtocolQuery returns all that the client learns from query.
func runProtocolQuery(t *testing.T, connection *pgconn.PgConn, query string) string {
	var report strings.Builder
	var err error
	switch words := strings.SplitN(query, " ", 3); words[0] {
	case "prepare":
		var description *pgconn.StatementDescription
		if description, err = connection.Prepare(t.Context(), words[1], words[2], nil); err == nil {
			fmt.Fprintln(&report, description.ParamOIDs)
			for _, field := range description.Fields {
				fmt.Fprintln(&report, field.Name, field.DataTypeOID, field.TypeModifier)
			}
		}
	case "execute":
		err = connection.ExecPrepared(t.Context(), words[1], nil, nil, nil).Read().Err
	default:
		var results []*pgconn.Result
		results, err = connection.Exec(t.Context(), query).ReadAll()
		for _, result := range results {
			if result.Err == nil {
				fmt.Fprintf(&report, "%s %q\n", result.CommandTag, result.Rows)
			}
		}
	}
	if prepareError, isPrepareError := errors.AsType[*pgconn.PrepareError](err); isPrepareError {
		err = prepareError.Unwrap()
	}
	return fmt.Sprintf("%serror %s, status %c", &report, getCode(err), connection.TxStatus())
}

// testProtocolDetails compares with PostgreSQL what package pgwire cannot test without a real gateway.
func testProtocolDetails(t *testing.T, cluster *devtest.Cluster) {
	postgres, err := pgconn.Connect(t.Context(), pgtest.Start(t).CreateEmptyDatabase())
	require.NoError(t, err)
	defer func() { _ = postgres.Close(t.Context()) }()
	domicile := connect(t, cluster, "eu").PgConn()
	for _, query := range protocolQueries {
		if expected, actual := runProtocolQuery(t, postgres, query), runProtocolQuery(t, domicile, query); expected != actual {
			t.Errorf("%s\nPostgreSQL:\n%s\nDomicile:\n%s", query, expected, actual)
		}
	}
}

func testOversizedStatements(t *testing.T, cluster *devtest.Cluster) {
	const count = 100_000
	nest := func(opening, core, closing string) string {
		return strings.Repeat(opening, count) + core + strings.Repeat(closing, count)
	}
	c := connect(t, cluster, "eu")
	for name, text := range map[string]string{
		"length":      "SELECT '" + strings.Repeat("x", 9<<20) + "'",
		"parentheses": "SELECT " + nest("(", "1", ")"),
		"operators":   "SELECT " + nest("", "1", "+1"),
		"casts":       "SELECT " + nest("", "1", "::int"),
		"negations":   "SELECT " + nest("NOT ", "true", ""),
		"subqueries":  nest("SELECT (", "SELECT 1", ")"),
		"unions":      nest("", "SELECT 1", " UNION SELECT 1"),
		"joins":       "SELECT 1 FROM " + nest("", "pg_am", " CROSS JOIN pg_am"),
		"case":        "SELECT " + nest("CASE WHEN true THEN ", "1", " END"),
		"blocks":      "DO $$ " + nest("BEGIN ", "NULL;", " END;") + " $$",
		"cursor":      "DECLARE c CURSOR FOR SELECT " + nest("", "1", "+1"),
		"value":       "SELECT repeat(repeat('x', 100000), 100000)",
	} {
		_, err := c.tryQuery(text)
		require.Equal(t, "54000", getCode(err), name)
		c.requireRows("1", "SELECT 1")
	}
}

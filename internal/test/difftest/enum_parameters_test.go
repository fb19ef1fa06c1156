package difftest

import (
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// enumParameterUses give $1 the type e_state, and enumParameterTests use it and $2 without a type from their context.
var (
	enumParameterUses = []string{
		"state = $1", "$1 <= state", "state BETWEEN $1 AND $2", "state IN ($1, $2)", "$1 = ANY(history)", "$1::e_state IS NOT NULL",
		"$1 IN (SELECT state FROM e_trips)", "coalesce(state, $1) IS NOT NULL", "(state, id) > ($1, 0)", "e_rank($1) > 0",
	}
	enumParameterTests = []string{
		"$1 < $2", "$1 < 'accepted' AND $2 > $1", "greatest($1, $2) = 'completed'", "least($1, $2)::text = 'requested'", "$1::text > $2::text",
		"ARRAY[$1] < ARRAY[coalesce($2, $1)]", "CASE $1 WHEN $2 THEN false ELSE $1 < 'completed' END", "$1 = $2 OR $1 = label", "$1 = $2 OR $1 = other",
		"$1 = $2 OR $1 = 'missing'", "$1 = $2 OR length($1) > 0", "(SELECT max(s) FROM (VALUES ($1), ($2)) v (s)) = 'completed'",
	}
)

// compareEnumParameters compares the described types and the results of statements whose parameters are enums or their arrays.
func compareEnumParameters(c *comparison) {
	c.runSetup(`CREATE TYPE e_state AS ENUM ('requested', 'accepted', 'completed'); CREATE TYPE e_other AS ENUM ('completed', 'requested');
		CREATE TABLE e_trips (id int PRIMARY KEY, state e_state, history e_state[], other e_other, label text);
		CREATE TABLE e_states (state e_state PRIMARY KEY); CREATE INDEX ON e_trips (state);
		CREATE FUNCTION e_rank(s e_state) RETURNS int LANGUAGE sql AS $$ SELECT CASE WHEN s < 'completed' THEN 1 ELSE 2 END $$;
		CREATE PROCEDURE e_store(INOUT s e_state, h e_state[]) LANGUAGE sql AS $$ UPDATE e_trips SET history = h WHERE state = s RETURNING state $$;
		CREATE FUNCTION e_list() RETURNS SETOF e_other LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT state FROM e_trips; END $$`)
	c.runSetup("INSERT INTO e_trips VALUES (1, 'requested', '{requested}', 'requested', 'x'), (2, 'completed', '{requested,completed}', NULL, 'y')")
	c.compare(newSimpleRequest("SELECT * FROM e_list()"))
	c.compare(newSimpleRequest("CREATE TABLE e_children (state e_other REFERENCES e_states)"))
	c.compare(newSimpleRequest("ALTER TABLE e_trips ADD FOREIGN KEY (other) REFERENCES e_states"))
	compare := func(query string, typeNames []string, arguments ...string) {
		expected := c.runWithParameters(c.reference, query, typeNames, arguments)
		assert.Equal(c.t, expected, c.runWithParameters(c.subjects[c.region], query, typeNames, arguments), "%s %v %v", query, typeNames, arguments)
	}
	for _, use := range enumParameterUses {
		for _, test := range enumParameterTests {
			query := fmt.Sprintf("SELECT id FROM e_trips WHERE %s AND (%s) ORDER BY id", use, test)
			compare(query, nil, "requested", "completed")
			compare(query, []string{"e_state", "e_state"}, "requested", "completed")
		}
	}
	for _, label := range []string{"requested", "missing"} {
		for _, query := range []string{
			"SELECT $1", "SELECT $1 WHERE false", "SELECT $1, count(*) FROM e_trips WHERE state >= $1 GROUP BY 1", "SELECT $1 UNION SELECT state FROM e_trips ORDER BY 1",
			"SELECT id FROM e_trips WHERE other = $1", "SELECT id FROM e_trips WHERE label = $1", "SELECT to_jsonb($1), $1 || '!'",
			"SELECT state > $1 FROM e_trips GROUP BY state > $1 ORDER BY 1", "UPDATE e_trips SET label = $1 WHERE id = 2 RETURNING label",
			"UPDATE e_trips SET state = $1 WHERE id = 1 AND $1 < 'accepted' RETURNING state", "CALL e_store($1, ARRAY[$1])",
		} {
			compare(query, []string{"e_state"}, label)
		}
		compare("UPDATE e_trips SET state = $1 WHERE state = $2 AND $1 >= $2 RETURNING id", nil, label, "requested")
		compare("INSERT INTO e_states SELECT $1 ON CONFLICT DO NOTHING", nil, label)
		compare("CALL e_store($1, $2)", nil, label, "{accepted}")
		for _, query := range []string{
			"SELECT id FROM e_trips WHERE state = ANY($1) ORDER BY 1", "SELECT id FROM e_trips WHERE history <@ $1 AND $1 < '{accepted}' ORDER BY 1",
			"SELECT s, cardinality($1) FROM unnest($1::e_state[]) s ORDER BY 1", "UPDATE e_trips SET history = $1 WHERE id = 2 RETURNING history, ($1)[1]",
		} {
			compare(query, nil, "{"+label+",completed,NULL}")
			compare(query, []string{"e_state[]"}, "{"+label+",completed,NULL}")
			compare(query, []string{"e_other[]"}, "{completed}")
		}
	}
}

// runWithParameters returns the described types of query and its rows, or a SQLSTATE. It declares the types again to run query.
func (c *comparison) runWithParameters(server *client, query string, typeNames, arguments []string) string {
	ctx := c.t.Context()
	queryValue := func(query string) string {
		result := server.pg.ExecParams(ctx, query, nil, nil, nil, nil).Read()
		require.NoError(c.t, result.Err, query)
		return string(result.Rows[0][0])
	}
	oids := make([]uint32, len(typeNames))
	for i, name := range typeNames {
		_, err := fmt.Sscan(queryValue("SELECT '"+name+"'::regtype::oid"), &oids[i])
		require.NoError(c.t, err)
	}
	var parameters [][]byte
	for _, argument := range arguments {
		parameters = append(parameters, []byte(argument))
	}
	var result *pgconn.Result
	description, err := server.pg.Prepare(ctx, "", query, oids)
	if err == nil {
		result = server.pg.ExecParams(ctx, query, parameters, description.ParamOIDs, nil, nil).Read()
		err = result.Err
	}
	if failure, isSQL := errors.AsType[*pgconn.PgError](err); isSQL {
		return failure.Code
	}
	require.NoError(c.t, err, query)
	var describedNames []string
	for _, oid := range description.ParamOIDs {
		describedNames = append(describedNames, queryValue(fmt.Sprintf("SELECT format_type(%d, -1)", oid)))
	}
	return fmt.Sprintf("%v %s %s", describedNames, result.CommandTag, result.Rows)
}

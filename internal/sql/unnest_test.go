package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The harness replays each transaction without personal values, and fails if a canary is in its public form.
func TestUnnestOfPersonalParameter(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE people (home region, id bigint, name personal.text, score personal.float8, note text, PRIMARY KEY (home, id))")
	const insert = "INSERT INTO people SELECT * FROM unnest($1::text[], $2::bigint[], $3::text[], $4::float8[], $5::text[])"
	d.mustExecute(insert, "{eu,eu,us}", "{1,2,3}", "{canary-a,canary-b,NULL}", "{0.5}", "{x,y,z}")
	d.mustExecute("UPDATE people SET name = upper(batch.name) FROM unnest('{2}'::bigint[], '{canary-c}'::text[]) batch (id, name) WHERE people.id = batch.id")
	require.Contains(t, d.mustExecute("SELECT * FROM people ORDER BY id"), "eu | 1 | canary-a | 0.5 | x\n> eu | 2 | CANARY-C | NULL | y\n> us | 3 | NULL | NULL | z")
	require.Contains(t, d.mustExecute("SELECT id FROM people WHERE home = 'eu' AND name IN (SELECT unnest($1::text[]))", "{canary-a,canary-z}"), "> 1\nSELECT 1")

	require.Contains(t, d.executeScript(insert, "{us}", "{4}", "{canary-d}", "{}", "{}"), "ERROR 42501")
	require.Contains(t, d.executeScript("INSERT INTO people (home, id, name, note) SELECT 'eu', 5, n, n FROM unnest($1::text[]) n", "{canary-e}"), "ERROR 42501")
}

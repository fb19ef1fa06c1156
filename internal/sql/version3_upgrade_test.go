package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpgradeFromVersion3CollatesChecks(t *testing.T) {
	const definitions = "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'c' ORDER BY conname"
	d := newTestDatabaseAt(t, 4)
	d.mustReplayAsVersion3(`CREATE TABLE users (id int PRIMARY KEY CHECK (~id < 0), email text CHECK (email = lower(upper(email))),
		tags jsonb CHECK (tags ->> 'a' !~ '\w' AND tags ->> 'a' NOT ILIKE ALL (ARRAY['é'])), digest bytea CHECK (substring(digest FROM 1 FOR 1) <> '\x00'))`)
	const insert = `INSERT INTO users VALUES (1, 'joÃo', '{"a": "É"}', '\x01')`
	require.Contains(t, d.executeScript(insert), "ERROR 23514")

	require.Equal(t, "CALL", d.executeInternal(NewVersion3Upgrade(5)))
	require.EqualValues(t, 5, d.loadCatalog().ClusterVersion)
	d.mustExecute(insert)
	require.Contains(t, d.executeScript("UPDATE users SET email = 'A'"), "ERROR 23514")

	// Another node repeats the call.
	d.mustExecute("CREATE TABLE later (name text CHECK (name = lower(name)))")
	expected := d.mustExecute(definitions)
	require.Equal(t, "CALL", d.executeInternal(NewVersion3Upgrade(5)))
	require.Equal(t, expected, d.mustExecute(definitions))
	t.Log(expected)
}

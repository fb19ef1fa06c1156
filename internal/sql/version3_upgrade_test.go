package sql

import (
	"strings"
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

func TestUpgradeFromVersion3KeepsTheLogicOfChecks(t *testing.T) {
	for _, check := range []string{
		`(code ~ '^[a-z]+$' AND is_paid) IS NOT DISTINCT FROM is_sent`, `(NOT code = lower(code) OR is_paid) IN (is_sent, NULL)`, `(code ILIKE 'é' OR is_paid) = ANY (ARRAY[is_sent])`,
		`(NOT code ~ '\w') IS NULL OR is_sent`, `lower(code COLLATE "default") = code`, `((is_paid OR is_sent) IS NULL) = (upper(code || 'x') <> 'ÉX')`,
	} {
		d := newTestDatabaseAt(t, 4)
		d.mustReplayAsVersion3("CREATE TABLE orders (code text, is_paid boolean, is_sent boolean, CHECK (" + check + "))")
		listOutcomes := func(execute func(string) string) (outcomes []bool) {
			for _, code := range []string{"'a'", "'A'", "'É'", "'é'", "NULL"} {
				for _, flags := range []string{"true, true", "true, false", "false, true", "false, false", "NULL, false"} {
					outcomes = append(outcomes, strings.Contains(execute("INSERT INTO orders VALUES ("+code+", "+flags+")"), "23514"))
				}
			}
			return outcomes
		}
		expected := listOutcomes(d.replayErasureAsVersion3)
		require.Equal(t, "CALL", d.executeInternal(NewVersion3Upgrade(5)))
		require.Equal(t, expected, listOutcomes(func(text string) string { return d.executeScript(text) }), check)
	}
}

// A cluster that has run at version 4 cannot tell which rules have validated a check.
func TestUpdateMayKeepAValueThatVersion3Validated(t *testing.T) {
	d := newTestDatabaseAt(t, 4)
	d.mustReplayAsVersion3("CREATE TABLE users (id int PRIMARY KEY, email text CHECK (email = lower(email)), balance int CHECK (balance >= 0))")
	d.mustReplayAsVersion3("INSERT INTO users VALUES (1, 'joÃo', 0)")
	const save = "UPDATE users SET email = 'joÃo', balance = 1"
	require.Contains(t, d.sequenceScript(save), "ERROR 23514")
	d.raiseClusterVersion(5)
	d.mustExecute(save)
	d.mustExecute("INSERT INTO users VALUES (1, 'ana', 2) ON CONFLICT (id) DO UPDATE SET email = users.email, balance = 2")
	for _, statement := range []string{"UPDATE users SET email = 'joÕo'", "UPDATE users SET email = email, balance = -1", "INSERT INTO users VALUES (2, 'joÃo', 0)"} {
		require.Contains(t, d.executeScript(statement), "ERROR 23514", statement)
	}
}

func TestCascadeMayKeepAValueThatVersion3Validated(t *testing.T) {
	d := newTestDatabaseAt(t, 4)
	d.mustExecute("CREATE TABLE teams (id int PRIMARY KEY, code int UNIQUE)")
	d.mustExecute(`CREATE TABLE users (id int PRIMARY KEY, email text CHECK (email = lower(email)),
		team_code int CHECK (team_code < 10) REFERENCES teams (code) ON UPDATE CASCADE ON DELETE SET NULL)`)
	d.mustReplayAsVersion3("INSERT INTO teams VALUES (1, 1)")
	d.mustReplayAsVersion3("INSERT INTO users VALUES (1, 'joÃo', 1)")
	require.Contains(t, d.sequenceScript("UPDATE teams SET code = 2"), "ERROR 23514")
	d.raiseClusterVersion(5)
	d.mustExecute("UPDATE teams SET code = 2")
	require.Contains(t, d.executeScript("UPDATE teams SET code = 10"), "users_team_code_check")
	d.mustExecute("DELETE FROM teams")
	require.Contains(t, d.executeScript("SELECT email FROM users WHERE team_code IS NULL"), "joÃo")
}

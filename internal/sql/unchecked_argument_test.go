package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

const uncheckedSchema = "CREATE TABLE people (id bigint PRIMARY KEY, name personal.text, note text)"

// sequenceScript searches each program for the canary.
func TestArgumentsOfUncheckedRoutinesAreNotLogged(t *testing.T) {
	for _, c := range []struct{ body, script, expected string }{
		{"DELETE FROM people; UPDATE people SET name = p WHERE people.id = id", "CALL set_name(1, 'canary')", "42702"},
		{"DELETE FROM people; INSERT INTO people VALUES (p, p)", "CALL set_name(1, 'canary')", "42804"},
		{"DELETE FROM people; UPDATE people SET name = p::citext", "CALL set_name(1, 'canary')", "42704"},
		{"UPDATE people SET missing = true, name = p", "DELETE FROM people; CALL set_name(1, 'canary')", "42703"},
		{"IF id IS NULL THEN PERFORM missing FROM people WHERE name = p; END IF", "CALL set_name(1, 'canary'); DELETE FROM people", "42703"},
	} {
		t.Run(c.body, func(t *testing.T) {
			d := newTestDatabase(t)
			d.mustExecute(fmt.Sprintf("%s; CREATE PROCEDURE set_name(id bigint, p text) LANGUAGE plpgsql AS 'BEGIN %s; END'", uncheckedSchema, c.body))
			assert.Contains(t, d.sequenceScript(c.script), c.expected)
			assert.Contains(t, d.sequenceScript("DO $$ BEGIN CALL set_name(1, 'canary'); END $$"), c.expected)
		})
	}
}

func TestPersonalOutputArgumentsAreNotLogged(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute(uncheckedSchema + "; CREATE PROCEDURE get_name(OUT p personal.text, OUT age personal.int8) LANGUAGE plpgsql AS 'BEGIN DELETE FROM people; END'")
	for _, text := range []string{"CALL get_name('canary', NULL)", "CALL get_name(age => 42, p => lower('canary'))", "CALL get_name($1, 1.5)"} {
		assert.Contains(t, d.sequenceScript(text, "canary"), "> NULL | NULL")
	}
	assert.Contains(t, d.replayAsVersion2("CALL get_name('', 0)"), "> NULL | NULL")
}

func TestVersion2RunsUncheckedRoutines(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute(uncheckedSchema + `; CREATE PROCEDURE clear_people(id bigint) LANGUAGE plpgsql
		AS 'BEGIN DELETE FROM people; IF id IS NULL THEN PERFORM id FROM people; END IF; END'`)
	assert.Equal(t, "CALL", d.replayAsVersion2("CALL clear_people(1)"))
}

package sql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The expected results are those of PostgreSQL with an index scan. They depend on its plan, so difftest cannot check them.
func TestLockingLoopRaisesOnlyTheErrorsOfFetchedRows(t *testing.T) {
	const modifyRow = "UPDATE jobs SET n = n + 1 WHERE id = 15"
	for _, c := range []struct{ query, body, expected string }{
		{"SELECT id FROM (SELECT id FROM jobs WHERE 1 / (id - 50) < 2 ORDER BY id FOR UPDATE) due LIMIT 10", "NULL", "last row 10"},
		{"SELECT id, 1 / (id - 22) FROM jobs ORDER BY id LIMIT 20 FOR UPDATE", modifyRow, "last row 21"},
		{"SELECT id FROM jobs WHERE 1 / (id - 22) < 2 ORDER BY id LIMIT 20 FOR UPDATE", modifyRow, "last row 21"},
		{"SELECT id, 1 / (id - 21) FROM jobs ORDER BY id LIMIT 20 FOR UPDATE", modifyRow, "failed after row 20"},
		{"SELECT id, 1 / (id - 12) FROM jobs ORDER BY id LIMIT 20 FOR UPDATE", "EXIT WHEN r.id = 3", "last row 3"},
		{"SELECT id FROM jobs ORDER BY 1 / (id - 50) LIMIT 20 FOR UPDATE", "NULL", "failed after row 0"},
	} {
		assert.Contains(t, runLockingLoop(t, c.query, c.body), c.expected+"\n", c.query)
	}
}

func TestLockingLoopRepeatsNoNotice(t *testing.T) {
	for _, order := range []string{"id", "n, id"} {
		outcome := runLockingLoop(t, "SELECT id FROM jobs WHERE report_job(id) ORDER BY "+order+" LIMIT 20 FOR UPDATE", "DELETE FROM jobs WHERE id = 15")
		assert.Contains(t, outcome, "last row 21\n", order)
		assert.Equal(t, 1, strings.Count(outcome, "job 20\n"), order)
		assert.Equal(t, 1, strings.Count(outcome, "job 21\n"), order)
	}
}

// runLockingLoop returns the outcome of a loop over query, which reads a table of 90 jobs.
func runLockingLoop(t *testing.T, query, body string) string {
	d := newTestDatabase(t)
	d.mustExecute(`CREATE TABLE jobs (id int PRIMARY KEY, n int);
		CREATE FUNCTION report_job(p int) RETURNS bool LANGUAGE plpgsql STABLE AS $$ BEGIN RAISE NOTICE 'job %', p; RETURN true; END $$`)
	d.mustExecute("INSERT INTO jobs SELECT generate_series(1, 90), 0")
	return d.mustExecute(`DO $$ DECLARE r record; last_id int := 0; BEGIN
		FOR r IN ` + query + ` LOOP last_id := r.id; ` + body + `; END LOOP;
		RAISE NOTICE 'last row %', last_id;
		EXCEPTION WHEN division_by_zero THEN RAISE NOTICE 'failed after row %', last_id; END $$`)
}

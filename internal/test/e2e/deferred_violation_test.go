package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestDeferredViolationIsAnErrorOfCommit(t *testing.T) {
	t.Parallel()
	s := connect(t, devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}}), "eu")
	s.query("CREATE TABLE employees (id int PRIMARY KEY, manager_id int REFERENCES employees DEFERRABLE INITIALLY DEFERRED)")
	for statements, expectedTags := range map[string][]string{
		"INSERT INTO employees VALUES (1, 2)":                                                 {"INSERT 0 1"},
		"CREATE TABLE teams (); INSERT INTO employees VALUES (1, 2)":                          {"CREATE TABLE", "INSERT 0 1"},
		"INSERT INTO employees VALUES (1, 2); SET application_name = 'undone'":                {"INSERT 0 1", "SET"},
		"SET domicile.idempotency_key = 'key'; INSERT INTO employees VALUES (1, 2)":           {"SET", "INSERT 0 1"},
		"SAVEPOINT a; INSERT INTO employees VALUES (1, 2), (2, 3); SELECT WHERE random() > 1": {"SAVEPOINT", "INSERT 0 2", "SELECT 0"},
	} {
		tags, code := s.listCommandTags("BEGIN;" + statements + "; COMMIT; SELECT 1")
		require.Equal(t, "23503", code, statements)
		require.Equal(t, expectedTags, tags[1:], statements)
		s.requireRows("0|", "SELECT count(*), current_setting('application_name') FROM employees")
	}
	s.requireCode("23505", "BEGIN; INSERT INTO employees VALUES (1, 1), (1, 1); COMMIT")
	s.requireCode("25P02", "SELECT 1")
}

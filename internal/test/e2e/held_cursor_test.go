package e2e

import (
	"testing"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestCursorWithHoldOutlivesOnlyACommitAndHasNoPersonalValue(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	session := connect(t, cluster, "eu-a")
	session.query(`CREATE TABLE riders (id int PRIMARY KEY, phone personal.text); CREATE VIEW phones AS SELECT phone FROM riders;
		CREATE FUNCTION count_matches() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM riders WHERE phone = lower(phone)'`)
	session.query("INSERT INTO riders VALUES (1, 'canary-1'), (2, 'canary-2'), (3, 'canary-3')")

	session.query("BEGIN; DECLARE committed CURSOR WITH HOLD FOR SELECT id FROM riders ORDER BY id")
	session.requireRows("1", "FETCH committed")
	session.query("COMMIT")
	session.query("DELETE FROM riders WHERE id = 2")
	session.query("BEGIN; SAVEPOINT s; ROLLBACK TO s; DECLARE aborted CURSOR WITH HOLD FOR SELECT 1")
	session.query("ROLLBACK")
	session.requireCode("34000", "FETCH aborted")
	session.requireRows("2;3", "FETCH ALL committed")
	session.query("DISCARD ALL")
	session.requireCode("34000", "FETCH committed")

	for _, query := range []string{
		"SELECT phone FROM riders", "SELECT id FROM riders WHERE phone = 'canary-1'", "TABLE phones", "SELECT json_agg(r) FROM riders r",
		"SELECT domicile.resolve(domicile.ref(phone)) FROM riders", "SELECT count_matches()", "SELECT id FROM riders FOR UPDATE",
	} {
		session.requireCode("0A000", "DECLARE refused CURSOR WITH HOLD FOR "+query)
	}
}

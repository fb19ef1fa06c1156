package e2e

import (
	"testing"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestSetRoleDoesNotSelectALaterRoleOfTheSameName(t *testing.T) {
	t.Parallel()
	const (
		createRole  = "CREATE ROLE dispatcher; GRANT ALL ON shifts TO dispatcher"
		countShifts = "SELECT count(*) FROM shifts"
	)
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	admin, session := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
	admin.query(`CREATE TABLE shifts (id int PRIMARY KEY);
		CREATE PROCEDURE add_shift() LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(1); INSERT INTO shifts VALUES (1); END $$;` + createRole)
	admin.query("SELECT pg_advisory_lock(1)")
	session.query("SET ROLE dispatcher")
	session.query("CALL domicile.defer('add_shift')")
	session.requireRows("1", "SELECT count(*) FROM domicile.deferred_calls")

	admin.query("REVOKE ALL ON shifts FROM dispatcher; DROP ROLE dispatcher;" + createRole)
	session.continueSession(admin)
	session.requireCode("42501", countShifts)
	session.requireRows("dispatcher", "SHOW role")
	session.requireRows("0", "BEGIN; SET ROLE dispatcher;"+countShifts)
	session.query("ROLLBACK")
	session.requireCode("42501", countShifts)

	session.query("SET ROLE dispatcher")
	session.requireRows("0", "SELECT count(*) FROM domicile.deferred_calls")
	admin.query("SELECT pg_advisory_unlock(1)")
	waitUntil(t, "the deferred call has failed", func() bool { return admin.query("SELECT state FROM domicile.deferred_calls") == "failed" })
	session.requireRows("0", countShifts)
}

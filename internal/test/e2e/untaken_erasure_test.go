package e2e

import (
	"testing"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestUntakenBranchDoesNotDecideTheScopeOfAnErasure(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	eu, us := connect(t, cluster, "eu"), connect(t, cluster, "us")
	eu.query(`CREATE TABLE members (home region, id bigint, name personal.text, balance int, is_closed boolean, PRIMARY KEY (home, id));
		CREATE PROCEDURE close_member(member_id bigint) LANGUAGE plpgsql AS $$ BEGIN
			IF (SELECT balance FROM members WHERE home = 'eu' AND id = member_id) = 0 THEN CALL domicile.erase('members', 'eu', member_id);
			ELSE UPDATE members SET balance = balance + 1 WHERE home = 'us' AND id = 1; END IF; END $$;
		CREATE FUNCTION erase_member() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN CALL domicile.erase('members', NEW.home, NEW.id); RETURN NULL; END $$;
		CREATE TRIGGER erase_member AFTER UPDATE OF is_closed ON members FOR EACH ROW WHEN (NEW.is_closed) EXECUTE FUNCTION erase_member()`)
	eu.query("INSERT INTO members VALUES ('eu', 1, 'Ada', 0), ('eu', 2, 'Bea', 1), ('us', 1, NULL, 0)")
	const listMembers = "SELECT name, balance FROM members WHERE home = 'eu' OR name IS NULL ORDER BY home, id"

	t.Run("another home", func(t *testing.T) {
		eu, us := client{t, eu.Conn}, client{t, us.Conn}
		us.continueSession(eu)
		us.requireCode("0A000", "CALL close_member(1); CALL close_member(2)")
		us.query("CALL close_member(1)")
		us.query("CALL close_member(2)")
		eu.continueSession(us)
		eu.requireRows("NULL|0;Bea|1;NULL|1", listMembers)
	})
	t.Run("DDL", func(t *testing.T) {
		eu := client{t, eu.Conn}
		eu.query("ALTER TABLE members ADD tier int; UPDATE members SET is_closed = false, tier = 1 WHERE home = 'eu'")
		eu.requireCode("0A000", "ALTER TABLE members ADD rank int; UPDATE members SET is_closed = true WHERE home = 'eu'")

		// Only the commit reaches the erasure.
		eu.query("BEGIN; ALTER TABLE members ADD rank int; UPDATE members SET is_closed = balance > 1 WHERE home = 'eu' AND id = 2")
		connect(t, cluster, "eu").query("UPDATE members SET balance = 2 WHERE home = 'eu' AND id = 2")
		eu.requireCode("0A000", "COMMIT")
		eu.requireCode("42703", "SELECT rank FROM members")
		eu.requireRows("Bea|1", "SELECT name, tier FROM members WHERE home = 'eu' AND id = 2")
	})
}

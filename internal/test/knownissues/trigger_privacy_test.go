package knownissues

import "time"

func createRoutineBeforeItsTable(c *cluster) string {
	const literal = "literal-of-routine"
	_, err := c.openSession("eu").trySQL("SET check_function_bodies = off",
		"CREATE PROCEDURE rename_courier() LANGUAGE sql AS $$ UPDATE couriers SET name = '"+literal+"' WHERE home = 'eu' AND id = 1 $$",
		"CREATE TABLE couriers (home region, id int, name personal.text, PRIMARY KEY (home, id))")
	if err != nil && getServerError(err).Code != "42501" {
		return describeError(err)
	}
	if pollCondition(time.Minute, func() bool { return c.containsText(c.CaptureDirectory(), literal) }) {
		return "the literal crossed a border"
	}
	return ""
}

func upsertReferenceThroughReadingTrigger(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE passengers (home region, id int, name personal.text, PRIMARY KEY (home, id))", "INSERT INTO passengers VALUES ('eu', 1, 'Ada')")
	s.runSQL("CREATE FUNCTION normalize_name() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.name := lower(NEW.name); RETURN NEW; END $$",
		"CREATE TRIGGER normalize_name BEFORE INSERT ON passengers FOR EACH ROW EXECUTE FUNCTION normalize_name()")
	reference := s.runSQL("SELECT domicile.ref(name) FROM passengers WHERE home = 'eu' AND id = 1")
	_, err := s.trySQL("INSERT INTO passengers VALUES ('eu', 1, '" + reference + "') ON CONFLICT (home, id) DO UPDATE SET name = excluded.name")
	return describeError(err)
}

func migrateTableWithErasingTrigger(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(`CREATE TABLE members (home region, id bigint, name personal.text, is_closed boolean, PRIMARY KEY (home, id));
		CREATE FUNCTION erase_member() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN CALL domicile.erase('members', NEW.home, NEW.id); RETURN NULL; END $$;
		CREATE TRIGGER erase_member AFTER UPDATE ON members FOR EACH ROW WHEN (NEW.is_closed) EXECUTE FUNCTION erase_member()`)
	s.runSQL("INSERT INTO members (home, id) VALUES ('eu', 1)")
	_, err := s.trySQL("ALTER TABLE members ADD COLUMN tier int; UPDATE members SET tier = 1 WHERE home = 'eu'")
	return describeError(err)
}

func eraseBesideUntakenForeignBranch(c *cluster) string {
	eu, us := c.openSession("eu"), c.openSession("us")
	eu.runSQL(`CREATE TABLE patrons (home region, id bigint, name personal.text, balance bigint, PRIMARY KEY (home, id));
		CREATE PROCEDURE close_patron() LANGUAGE plpgsql AS $$ BEGIN
			IF (SELECT balance FROM patrons WHERE home = 'eu' AND id = 1) = 0 THEN CALL domicile.erase('patrons', 'eu', 1);
			ELSE UPDATE patrons SET balance = balance + 1 WHERE home = 'us' AND id = 1; END IF; END $$`)
	eu.runSQL("INSERT INTO patrons (home, id, balance) VALUES ('eu', 1, 0), ('us', 1, 0)")
	us.continueSession(eu)
	return us.probeSQL("CALL close_patron()", "0A000")
}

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

package knownissues

func setSequenceBehindOtherDraw(c *cluster) string {
	const draw = "SELECT nextval('blocks')"
	eu, us := c.openSession("eu"), c.openSession("us")
	eu.runSQL("CREATE SEQUENCE blocks")
	drawInUS := func() string {
		us.runSQL("SET domicile.session_token = '" + eu.runSQL("SHOW domicile.session_token") + "'")
		return us.runSQL(draw)
	}
	first := drawInUS()
	eu.runSQL(draw)
	c.openSession("eu").runSQL("SELECT max(nextval('blocks')) FROM generate_series(1, 1000)")
	eu.runSQL("SELECT setval('blocks', currval('blocks') + 100)")
	if drawInUS() == first {
		return "us drew its first value again"
	}
	return ""
}

func setSequenceAfterSavepoint(c *cluster) string {
	const draw = "SELECT nextval('batches')"
	eu, other, us := c.openSession("eu-a"), c.openSession("eu-b"), c.openSession("us")
	eu.runSQL("CREATE SEQUENCE batches")
	us.continueSession(eu)
	first := us.runSQL(draw)
	// Rapid draws make the gateway reserve more values than it uses.
	eu.runSQL("SELECT max(nextval('batches')) FROM generate_series(1, 100)")
	other.runSQL("SELECT max(nextval('batches')) FROM generate_series(1, 5000)")
	eu.runSQL("BEGIN; " + draw + "; SAVEPOINT a; SELECT setval('batches', currval('batches') + 100); COMMIT")
	if us.continueSession(eu); us.runSQL(draw) == first {
		return "us drew its first value again"
	}
	return ""
}

func readLastValueAfterFill(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE filled_seats (id int PRIMARY KEY); CREATE SEQUENCE seat_ids START 50")
	s.runSQL("INSERT INTO filled_seats VALUES (nextval('seat_ids'))")
	s.runSQL("ALTER TABLE filled_seats ADD number serial")
	if s.runSQL("SELECT lastval() = number FROM filled_seats") != "t" {
		return "lastval() misses the fill"
	}
	return ""
}

func dropUnvalidatedConstraint(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE unchecked_amounts (amount int PRIMARY KEY)")
	s.runSQL("INSERT INTO unchecked_amounts VALUES (-1)")
	if s.probeSQL(`ALTER TABLE unchecked_amounts ADD CONSTRAINT is_positive CHECK (amount > 0);
		ALTER TABLE unchecked_amounts DROP CONSTRAINT is_positive`, "23514") == "" {
		return "the violated constraint gave no error"
	}
	return ""
}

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

package knownissues

func addCheckOnWholeRow(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE complete_trips (id int PRIMARY KEY, fare int)", "INSERT INTO complete_trips VALUES (1, 900)")
	return s.probeSQL("ALTER TABLE complete_trips ADD CHECK (complete_trips IS NOT NULL)", "42703")
}

package knownissues

func eraseSuccessorOfUnregisteredOwner(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE riders (home region, id bigint, PRIMARY KEY (home, id));" + createCards)
	s.runSQL("INSERT INTO riders VALUES ('eu', 1)")
	c.runCommand("backup", "--name", "week", "--continuous")
	s.runSQL(declareCardOwner, "INSERT INTO cards VALUES ('eu', 7, 1, '"+canary+"')")
	c.waitUntil("the archive has the canary", func() bool { return c.isCanaryBackedUp("week") })
	s.runSQL("DELETE FROM cards WHERE home = 'eu'; DELETE FROM riders WHERE home = 'eu'", "INSERT INTO riders VALUES ('eu', 1)")
	if _, err := s.trySQL(eraseFirstRider); getServerError(err).Code == "55000" {
		return ""
	}
	if pollCondition(purgeDeadline, func() bool { return !c.isCanaryBackedUp("week") }) {
		return "the backup has lost the value of an earlier holder"
	}
	return ""
}

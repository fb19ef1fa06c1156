package knownissues

func eraseInSwappedTable(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	s.runSQL("CREATE TABLE users (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	s.runSQL("INSERT INTO users VALUES ('eu', 1, 'another person')")
	name := c.createBackup()
	s.runSQL("DROP TABLE riders; ALTER TABLE users RENAME TO riders")
	return probeBackupLoss(s, name, canary+"-01")
}

func eraseFormerOwnerAfterRedeclaration(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(createRiders + ";" + createCards)
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'Ada'); INSERT INTO cards VALUES ('eu', 7, 1, '" + canary + "-01')")
	c.createBackup()
	s.runSQL(declareCardOwner)
	s.runSQL("UPDATE cards SET rider_id = NULL, holder = '" + canary + "-guest' WHERE home = 'eu'")
	name := c.createBackup()
	s.runSQL("ALTER TABLE cards RENAME CONSTRAINT cards_data_subject TO cards_not_data_subject")
	s.runSQL("ALTER TABLE cards RENAME CONSTRAINT cards_not_data_subject TO cards_data_subject")
	return probeBackupLoss(s, name, canary+"-guest")
}

package knownissues

func eraseInSwappedTable(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	name := c.createBackup()
	s.runSQL("CREATE TABLE users (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	s.runSQL("INSERT INTO users VALUES ('eu', 1, 'another person')")
	s.runSQL("DROP TABLE riders; ALTER TABLE users RENAME TO riders")
	return probeBackupLoss(s, name, canary+"-01")
}
